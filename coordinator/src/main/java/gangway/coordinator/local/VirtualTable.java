package gangway.coordinator.local;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A table whose rows the coordinator computes for each scan. Immutable. */
public final class VirtualTable<T> {
    /** A column and the function that extracts its value from one element. */
    public record Column<T>(String name, DataType type, Function<T, @Nullable Object> extractor) {}

    private final String schemaName;
    private final String name;
    private final Function<ScanRequest, ? extends Iterable<T>> reader;
    private final ImmutableList<Column<T>> columns;

    /**
     * Creates a table without columns.
     *
     * @param reader returns one element per row that the request's identity may see; it may block
     */
    public VirtualTable(String schemaName, String name, Function<ScanRequest, ? extends Iterable<T>> reader) {
        this(schemaName, name, reader, ImmutableList.of());
    }

    private VirtualTable(
            String schemaName,
            String name,
            Function<ScanRequest, ? extends Iterable<T>> reader,
            ImmutableList<Column<T>> columns) {
        this.schemaName = schemaName;
        this.name = name;
        this.reader = reader;
        this.columns = columns;
    }

    /** Appends a column. {@code extractor} returns a boxed SQL value, or an {@code Integer} in place of a {@code Long}. */
    public VirtualTable<T> withColumn(String columnName, DataType type, Function<T, @Nullable Object> extractor) {
        return new VirtualTable<>(
                schemaName,
                name,
                reader,
                ImmutableList.<Column<T>>builder()
                        .addAll(columns)
                        .add(new Column<>(columnName, type, extractor))
                        .build());
    }

    public String getSchemaName() {
        return schemaName;
    }

    public String getName() {
        return name;
    }

    public ImmutableList<Column<T>> getColumns() {
        return columns;
    }

    /** Reads the columns at {@code columnIndexes}. The caller owns the batches. */
    public Iterator<Batch> readBatches(ScanRequest request, List<Integer> columnIndexes) {
        List<Column<T>> selectedColumns =
                columnIndexes.stream().map(columns::get).toList();
        Set<String> columnNames = Set.copyOf(Lists.transform(selectedColumns, Column::name));
        return Streams.stream(
                        Iterables.partition(reader.apply(request.withColumnNames(columnNames)), Batch.MAX_ROW_COUNT))
                .map(elements -> createBatch(elements, selectedColumns))
                .iterator();
    }

    public Batch createBatch(List<T> elements) {
        return createBatch(elements, columns);
    }

    private Batch createBatch(List<T> elements, List<Column<T>> selectedColumns) {
        Vector[] vectors = new Vector[selectedColumns.size()];
        for (int columnIndex = 0; columnIndex < vectors.length; columnIndex++) {
            Column<T> column = selectedColumns.get(columnIndex);
            VectorBuilder builder = new VectorBuilder(column.type());
            builder.reserveRows(elements.size());
            for (T element : elements) {
                Object value = column.extractor().apply(element);
                builder.appendValue(value instanceof Integer number ? Long.valueOf(number) : value);
            }
            vectors[columnIndex] = builder.build();
        }
        return new Batch(elements.size(), vectors);
    }
}
