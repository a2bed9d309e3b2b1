package gangway.plan.catalog;

import java.util.List;

/**
 * A view.
 *
 * @param querySql the text of its query, whose leading output columns are {@code columns}
 * @param searchPath the schemas in which the unqualified names of {@code querySql} are resolved
 * @param dependencies the relations that {@code querySql} names
 */
public record ViewDefinition(
        long id,
        QualifiedName name,
        List<ColumnDefinition> columns,
        String querySql,
        List<String> searchPath,
        List<QualifiedName> dependencies)
        implements Relation {}
