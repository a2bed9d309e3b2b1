package gangway.coordinator.ddl;

import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.Privilege;
import gangway.control.catalog.View;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.SessionState;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.ViewDefinition;
import gangway.sql.analysis.StoredTexts;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decides which {@code regclass} literals of a view become dependencies, through which they follow renames. */
final class RegclassDependencies {
    private static final Pattern REGCLASS_USE =
            Pattern.compile("regclass|pg_(relation|table|total_relation)_size", Pattern.CASE_INSENSITIVE);

    private RegclassDependencies() {}

    /** Returns {@code view} with dependencies on {@code readRelations}, and on those of {@code namedRelations} that can have one. */
    static ViewDefinition setDependencies(
            ViewDefinition view, List<Relation> readRelations, List<Relation> namedRelations, CatalogView catalog) {
        Map<QualifiedName, Map<Integer, String>> columnNamesByDependency = new LinkedHashMap<>();
        readRelations.forEach(
                relation -> columnNamesByDependency.put(relation.name(), ViewDefinition.getColumnNames(relation)));
        namedRelations.stream()
                .filter(relation -> canDependOn(view.name(), relation, catalog)
                        && catalog.getAccess()
                                .hasSchemaPrivilege(relation.name().schema(), Privilege.USAGE))
                .forEach(relation -> columnNamesByDependency.putIfAbsent(
                        relation.name(),
                        catalog.getAccess().hasPrivilege(relation, Privilege.SELECT)
                                ? ViewDefinition.UNREAD_COLUMN_NAMES
                                : ViewDefinition.WEAK_COLUMN_NAMES));
        return view.withDependencies(columnNamesByDependency);
    }

    /** Before {@code names} are renamed, adds a weak dependency for each literal that has none, as before release 0.5.0. */
    static void bindLiterals(SessionState session, Set<QualifiedName> names) {
        for (View stored : session.getTransaction().getCatalog().views().values()) {
            ViewDefinition view = stored.definition();
            if (REGCLASS_USE.matcher(view.querySql()).find()
                    && view.originalColumnNames().size() == view.dependencies().size()
                    && !CatalogView.isTemporarySchema(view.name().schema())) {
                ViewDefinition bound = addDependencies(view, names, session.getCatalogView());
                if (!bound.equals(view)) {
                    session.getTransaction().addChange(new CatalogChange.AlterView(bound));
                }
            }
        }
    }

    private static ViewDefinition addDependencies(ViewDefinition view, Set<QualifiedName> names, CatalogView catalog) {
        ViewDefinition bound = view;
        for (Relation relation : StoredTexts.listRegclassRelations(view, catalog::findRelation)) {
            if (names.contains(relation.name())
                    && !bound.dependencies().contains(relation.name())
                    && canBindLiteral(view, relation, catalog)) {
                bound = bound.addWeakDependency(relation.name());
            }
        }
        return bound;
    }

    /** Altering {@code view} can fail the rename, by a conflict or by its size, so its owner needs a privilege. */
    private static boolean canBindLiteral(ViewDefinition view, Relation relation, CatalogView catalog) {
        return canDependOn(view.name(), relation, catalog)
                && catalog.getAccess().createOwnerAccess(view).hasPrivilege(relation, Privilege.SELECT);
    }

    /** A literal that names {@code relation} must not form a cycle or outlive a session. */
    static boolean canDependOn(QualifiedName viewName, Relation relation, CatalogView catalog) {
        String schema = relation.name().schema();
        ViewDefinition query = findQuery(relation, catalog);
        return (query == null
                        ? relation instanceof TableDefinition
                        : !query.name().equals(viewName) && !dependsOn(catalog, query, viewName, new HashSet<>()))
                && (schema.equals(viewName.schema()) || !CatalogView.isTemporarySchema(schema));
    }

    static boolean dependsOn(
            CatalogView catalog, ViewDefinition dependent, QualifiedName target, Set<QualifiedName> visitedNames) {
        return dependent.dependencies().stream().filter(visitedNames::add).anyMatch(name -> {
            ViewDefinition inner = findQuery(catalog.findRelation(name), catalog);
            return name.equals(target) || (inner != null && dependsOn(catalog, inner, target, visitedNames));
        });
    }

    /** Returns the definition of a view, a function or a materialized view, and null for anything else. */
    private static @Nullable ViewDefinition findQuery(@Nullable Relation relation, CatalogView catalog) {
        return switch (relation) {
            case ViewDefinition view -> view;
            case TableDefinition table -> catalog.getCatalog().findMaterializedQuery(table);
            case null, default -> null;
        };
    }
}
