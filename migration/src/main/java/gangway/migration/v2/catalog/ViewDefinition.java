package gangway.migration.v2.catalog;

import gangway.plan.catalog.QualifiedName;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * A view. It reads the relations that its names had when it was created, whatever they are called now.
 *
 * @param querySql the text of its query, whose leading output columns are {@code columns}
 * @param searchPath the schemas in which the unqualified names of {@code querySql} are resolved
 * @param dependencies the current names of the relations that {@code querySql} reads
 * @param originalNames for each of {@code dependencies}, its name when the view was created
 * @param originalColumnNames for each of {@code dependencies}, its column names by id when the view was created; empty
 *     if the view reads the current columns
 */
public record ViewDefinition(
        long id,
        QualifiedName name,
        List<ColumnDefinition> columns,
        String querySql,
        List<String> searchPath,
        List<QualifiedName> dependencies,
        List<QualifiedName> originalNames,
        List<Map<Integer, String>> originalColumnNames) {

    /** Returns this view after a relation, which may be the view itself, is renamed. */
    public ViewDefinition applyRename(QualifiedName oldName, QualifiedName newName) {
        UnaryOperator<QualifiedName> rename = candidate -> candidate.equals(oldName) ? newName : candidate;
        return new ViewDefinition(
                id,
                rename.apply(name),
                columns,
                querySql,
                searchPath,
                dependencies.stream().map(rename).toList(),
                originalNames,
                originalColumnNames);
    }
}
