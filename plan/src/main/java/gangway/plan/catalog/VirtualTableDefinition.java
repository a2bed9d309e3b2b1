package gangway.plan.catalog;

import java.util.List;

/** A table whose rows the coordinator computes, such as {@code gangway.tickets} or {@code pg_catalog.pg_class}. */
public record VirtualTableDefinition(QualifiedName name, List<ColumnDefinition> columns) implements Relation {}
