package gangway.coordinator.local;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import gangway.columnar.Batch;
import gangway.control.catalog.Catalog;
import gangway.coordinator.cluster.Blocking;
import gangway.expression.EvaluationContext;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.VirtualTableDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** All virtual tables of a coordinator. Immutable. */
public final class VirtualTables {
    private final Map<QualifiedName, VirtualTable<?>> tables = new HashMap<>();
    private final Map<QualifiedName, VirtualTableDefinition> definitions = new LinkedHashMap<>();
    private final ImmutableSet<String> schemaNames;

    public VirtualTables(Iterable<VirtualTable<?>> allTables) {
        for (VirtualTable<?> table : allTables) {
            QualifiedName name = new QualifiedName(table.getSchemaName(), table.getName());
            List<ColumnDefinition> columns = new ArrayList<>();
            table.getColumns()
                    .forEach(column ->
                            columns.add(new ColumnDefinition(columns.size(), column.name(), column.type(), true)));
            checkArgument(tables.put(name, table) == null, "virtual table %s is defined twice", name);
            definitions.put(name, new VirtualTableDefinition(name, List.copyOf(columns)));
        }
        schemaNames = definitions.keySet().stream().map(QualifiedName::schema).collect(ImmutableSet.toImmutableSet());
    }

    public ImmutableSet<String> getSchemaNames() {
        return schemaNames;
    }

    public List<VirtualTableDefinition> getDefinitions() {
        return List.copyOf(definitions.values());
    }

    public @Nullable VirtualTableDefinition findDefinition(QualifiedName name) {
        return definitions.get(name);
    }

    /** Looks up a virtual table, and then a stored relation. Those of the query history share a schema with virtual tables. */
    public @Nullable Relation findRelation(QualifiedName name, Catalog catalog) {
        Relation definition = schemaNames.contains(name.schema()) ? definitions.get(name) : null;
        return definition != null ? definition : catalog.findRelation(name);
    }

    /** Returns every row and column of {@code table} as boxed values. */
    public List<List<@Nullable Object>> readRows(
            VirtualTableDefinition table, ScanRequest request, EvaluationContext context) {
        List<List<@Nullable Object>> rows = new ArrayList<>();
        readBatches(table, IntStream.range(0, table.columns().size()).boxed().toList(), request, context)
                .forEachRemaining(batch -> rows.addAll(batch.toRows(table.getColumnTypes())));
        return rows;
    }

    /** A cancellation of {@code context} ends the table's waits for other nodes. */
    Iterator<Batch> readBatches(
            VirtualTableDefinition table, List<Integer> columnIndexes, ScanRequest request, EvaluationContext context) {
        return Blocking.callCancelable(
                context::checkpoint,
                () -> requireNonNull(tables.get(table.name())).readBatches(request, columnIndexes));
    }
}
