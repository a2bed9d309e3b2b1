package gangway.coordinator.administration;

import static gangway.coordinator.security.DefaultPrivileges.SCHEMA_PRIVILEGES;
import static gangway.coordinator.security.DefaultPrivileges.TABLE_PRIVILEGES;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.AttributeChange;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.Location;
import gangway.control.catalog.Privilege;
import gangway.coordinator.ddl.FunctionStatements;
import gangway.coordinator.state.CatalogView;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.ViewDefinition;
import gangway.sql.syntax.AdministrationStatement;
import gangway.sql.syntax.AdministrationStatement.AlterDefaultPrivileges;
import gangway.sql.syntax.AdministrationStatement.ChangePrivileges;
import gangway.sql.syntax.AdministrationStatement.PrivilegeTarget;
import gangway.sql.syntax.ObjectName;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Authorizes and translates {@code GRANT} and {@code REVOKE} of privileges. */
final class PrivilegeChanges {
    private final CatalogView view;
    private final ChangePrivileges statement;
    private final List<CatalogChange> changes = new ArrayList<>();

    private PrivilegeChanges(CatalogView view, ChangePrivileges statement) {
        this.view = view;
        this.statement = statement;
    }

    static List<CatalogChange> planChanges(CatalogView view, ChangePrivileges statement) {
        PrivilegeChanges planner = new PrivilegeChanges(view, statement);
        for (AdministrationStatement.Grantee named : statement.grantees()) {
            for (String grantee : RoleChanges.resolveGrantee(
                    view.getCatalog(), named, statement.isGrant(), /* prefersTeam= */ true)) {
                statement.objects().forEach(name -> planner.addObject(name, grantee));
                statement
                        .functions()
                        .forEach(name -> planner.addRelation(
                                FunctionStatements.requireFunction(view, name),
                                grantee,
                                planner.createChange(grantee)));
            }
        }
        return planner.changes.stream().distinct().toList();
    }

    static List<CatalogChange> planDefaultChanges(CatalogView view, AlterDefaultPrivileges statement) {
        String team =
                requireNonNullElse(statement.team(), view.getAccess().identity().team());
        view.getAccess().requireMembership(team);
        List<CatalogChange> changes = planChanges(view, statement.change());
        for (ObjectName schema : statement.change().objects()) {
            String owner = requireNonNull(view.getCatalog().schemas().get(schema.getName()))
                    .owner();
            if (!owner.equals(team)) {
                throw new SqlException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "team \"%s\" cannot have default privileges in schema \"%s\", which it does not own"
                                .formatted(team, schema.getName()),
                        "For the owner's tables, add FOR ROLE \"%s\".".formatted(owner));
            }
        }
        return changes;
    }

    private AttributeChange createChange(String grantee) {
        boolean affectsOwner = statement.target() != PrivilegeTarget.FUTURE_TABLES_IN_SCHEMA;
        return statement.isGrant()
                ? new AttributeChange.GrantPrivileges(grantee, parsePrivileges(), affectsOwner)
                : new AttributeChange.RevokePrivileges(grantee, parsePrivileges(), affectsOwner);
    }

    private void addObject(ObjectName name, String grantee) {
        AttributeChange change = createChange(grantee);
        switch (statement.target()) {
            case TABLE -> addRelation(view.requireRelation(name), grantee, change);
            case SCHEMA, FUTURE_TABLES_IN_SCHEMA -> {
                view.requireSchema(name.getName());
                view.getAccess().requireSchemaOwner(name.getName());
                changes.add(new CatalogChange.AlterSchemaAttributes(name.getName(), change));
                addImpliedUsage(name.getName(), grantee);
            }
            case LOCATION -> {
                view.getAccess().requireAdministrator("change privileges on a location");
                Location location = view.getCatalog().external().requireLocation(String.join(".", name.parts()));
                changes.add(new CatalogChange.AlterLocationAttributes(
                        location.name(), location.url(), location.profile(), change));
            }
            case ALL_TABLES_IN_SCHEMA, FUNCTIONS -> {
                view.requireSchema(name.getName());
                view.getCatalog().getRelationIdsInSchema(name.getName()).keySet().stream()
                        .map(relationName -> requireNonNull(view.getCatalog().findRelation(relationName)))
                        .filter(relation -> ViewDefinition.isFunction(relation)
                                == (statement.target() == PrivilegeTarget.FUNCTIONS))
                        .forEach(relation -> addRelation(relation, grantee, change));
            }
        }
    }

    private void addRelation(Relation relation, String grantee, AttributeChange change) {
        view.getAccess().requireOwner(relation);
        changes.add(new CatalogChange.AlterRelationAttributes(view.getRelationId(relation), change));
        addImpliedUsage(relation.name().schema(), grantee);
    }

    /** A table grant from the schema's owner includes {@code USAGE}, without which it would have no effect. */
    private void addImpliedUsage(String schema, String grantee) {
        if (statement.isGrant()
                && statement.target() != PrivilegeTarget.SCHEMA
                && view.getAccess().isSchemaOwner(schema)) {
            changes.add(new CatalogChange.AlterSchemaAttributes(
                    schema,
                    new AttributeChange.GrantPrivileges(grantee, Set.of(Privilege.USAGE), /* affectsOwner= */ true)));
        }
    }

    private Set<Privilege> parsePrivileges() {
        String objectKind = switch (statement.target()) {
            case SCHEMA -> "schema";
            case LOCATION -> "location";
            case FUNCTIONS -> "function";
            default -> "table";
        };
        Set<Privilege> applicablePrivileges = switch (statement.target()) {
            case SCHEMA -> SCHEMA_PRIVILEGES;
            case LOCATION -> EnumSet.of(Privilege.READ, Privilege.WRITE);
            case FUNCTIONS -> Set.of(Privilege.SELECT);
            default -> TABLE_PRIVILEGES;
        };
        Set<Privilege> privileges = EnumSet.noneOf(Privilege.class);
        for (String keyword : statement.privileges()) {
            Set<Privilege> matches = Sets.filter(
                    applicablePrivileges,
                    privilege -> (keyword.equals("all") && !(statement.isGrant() && privilege == Privilege.HISTORY))
                            || Ascii.equalsIgnoreCase(
                                    keyword,
                                    statement.target() == PrivilegeTarget.FUNCTIONS ? "execute" : privilege.name()));
            if (matches.isEmpty()) {
                throw SqlException.createUnsupported(
                        "privilege %s on a %s".formatted(Ascii.toUpperCase(keyword), objectKind));
            }
            privileges.addAll(matches);
        }
        return privileges;
    }
}
