package gangway.coordinator.administration;

import static java.util.Objects.requireNonNullElse;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.TeamOptions;
import gangway.control.catalog.User;
import gangway.coordinator.security.AccessControl;
import gangway.coordinator.security.Authenticator;
import gangway.coordinator.security.ScramVerifier;
import gangway.planner.syntax.AdministrationStatement;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Authorizes and translates the statements about users. A password leaves this class only as a SCRAM verifier. */
final class UserChanges {
    private final AccessControl access;
    private final Authenticator authenticator;

    UserChanges(AccessControl access, Authenticator authenticator) {
        this.access = access;
        this.authenticator = authenticator;
    }

    /** A user without a {@code TEAM} clause belongs to the team of the same name, which is created if necessary. */
    List<CatalogChange> createUser(AdministrationStatement.CreateUser statement, long userId) {
        access.requireAdministrator("create a user");
        String name = statement.name();
        TeamChanges.checkName(name);
        if (name.equals(Authenticator.ADMINISTRATOR_NAME)) {
            throw new SqlException(SqlState.DUPLICATE_OBJECT, "user \"%s\" already exists".formatted(name));
        }
        CatalogChange creation = new CatalogChange.CreateUser(
                applyAttributes(new User(name, null, List.of(name), false, userId), statement.attributes()));
        return statement.attributes().teams().isEmpty()
                ? List.of(new CatalogChange.CreateTeam(name, TeamOptions.NONE, true), creation)
                : List.of(creation);
    }

    CatalogChange alterUser(AdministrationStatement.AlterUser statement) {
        AdministrationStatement.UserAttributes attributes = statement.attributes();
        boolean changesOnlyOwnPassword =
                statement.name().equals(access.identity().userName())
                        && attributes.teams().isEmpty()
                        && attributes.isAdministrator() == null;
        if (!changesOnlyOwnPassword) {
            access.requireAdministrator("alter a user");
        }
        User user = applyAttributes(requireUser(statement.name()), attributes);
        if (!user.isAdministrator()) {
            protectAdministrator(user.name());
        }
        return changesOnlyOwnPassword
                        && access.catalog().users().containsKey(user.name())
                        && user.passwordVerifier() != null
                ? new CatalogChange.SetPassword(user.name(), user.passwordVerifier())
                : storeUser(user);
    }

    static CatalogChange dropUser(String name) {
        protectAdministrator(name);
        return new CatalogChange.DropUser(name);
    }

    List<CatalogChange> changeMembership(AdministrationStatement.ChangeMembership statement) {
        access.requireAdministrator("change the members of a team");
        statement.teams().forEach(access::requireTeamExists);
        List<CatalogChange> changes = new ArrayList<>();
        for (String name : new LinkedHashSet<>(statement.users())) {
            User user = requireUser(name);
            Set<String> teams = new LinkedHashSet<>(user.teams());
            statement.teams().forEach(statement.isGrant() ? teams::add : teams::remove);
            if (teams.isEmpty()) {
                throw new SqlException(
                        SqlState.OBJECT_IN_USE, "user \"%s\" must belong to at least one team".formatted(name));
            }
            changes.add(storeUser(
                    new User(name, user.passwordVerifier(), List.copyOf(teams), user.isAdministrator(), user.id())));
        }
        return changes;
    }

    private User requireUser(String name) {
        User user = authenticator.findUser(access.catalog(), name);
        if (user == null || !access.catalog().teams().containsKey(user.teams().getFirst())) {
            throw new SqlException(SqlState.UNDEFINED_OBJECT, "user \"%s\" does not exist".formatted(name));
        }
        return user;
    }

    /** A user that exists without {@code CREATE USER} enters the catalog with its first change. */
    private CatalogChange storeUser(User user) {
        return access.catalog().users().containsKey(user.name())
                ? new CatalogChange.AlterUser(user)
                : new CatalogChange.CreateUser(user);
    }

    private static User applyAttributes(User user, AdministrationStatement.UserAttributes attributes) {
        String password = attributes.password();
        if (password != null && password.isEmpty()) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "password must not be empty");
        }
        return new User(
                user.name(),
                password == null
                        ? user.passwordVerifier()
                        : ScramVerifier.fromPassword(password).formatText(),
                attributes.teams().isEmpty() ? user.teams() : attributes.teams(),
                requireNonNullElse(attributes.isAdministrator(), user.isAdministrator()),
                user.id());
    }

    private static void protectAdministrator(String name) {
        if (name.equals(Authenticator.ADMINISTRATOR_NAME)) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_PRIVILEGE, "user \"%s\" must remain an administrator".formatted(name));
        }
    }
}
