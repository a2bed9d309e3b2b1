package gangway.engine.join;

import static java.util.Objects.requireNonNull;

import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.Codes;
import gangway.columnar.DataType;
import gangway.columnar.Gatherer;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.columnar.simd.FlagLoops;
import gangway.engine.vector.Columns;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Assembles batches from columns of probe rows, columns of build rows, and the mark. Confined to one driver. */
final class JoinProjection {
    /** In place of a column index: the position of a pair's build row. */
    private static final int POSITION = -1;

    /** In place of a column index: 0 for every pair. */
    private static final int ZERO = -2;

    private static final LongVector ZEROS = new LongVector(new long[Batch.MAX_ROW_COUNT], null);

    private final int[] columns;
    private final int probeColumnCount;
    private final int markColumn;
    private final BuildPayload.Reader build;
    private final DataType[] types;
    private final Gatherer[] gatherers;
    private long[] positions = {};
    private int[] buildRowByProbeRow = {};
    private boolean[] isPadded = {};
    private final @Nullable VectorBuilder[] nullColumns;

    /** {@code columns} indexes the probe columns, followed by the build columns, followed by the mark. */
    JoinProjection(JoinLayout layout, JoinTable table, int[] columns) {
        build = table.payload.createReader();
        this.columns = columns;
        probeColumnCount = layout.probeTypes.size();
        markColumn = probeColumnCount + layout.buildTypes.size();
        List<DataType> inputTypes = Columns.concatenateTypes(layout.probeTypes, layout.buildTypes);
        types = new DataType[columns.length];
        gatherers = new Gatherer[columns.length];
        nullColumns = new VectorBuilder[columns.length];
        for (int index = 0; index < columns.length; index++) {
            types[index] = columns[index] < 0
                    ? DataType.BIGINT
                    : columns[index] == markColumn ? DataType.BOOLEAN : inputTypes.get(columns[index]);
            gatherers[index] = new Gatherer(types[index]);
        }
    }

    /** Returns the output columns of {@code layout}, after the replacement that {@link JoinLayout#replacedOutputs} describes. */
    static int[] replaceByPosition(JoinLayout layout) {
        int[] columns = layout.outputColumns.clone();
        for (int output : layout.replacedOutputs) {
            columns[output] = output == layout.replacedOutputs[0] ? POSITION : ZERO;
        }
        return columns;
    }

    Batch projectPairs(ProbeRows probeRows, int[] buildRows, int count) {
        build.loadRows(buildRows, count);
        Vector[] vectors = new Vector[columns.length];
        for (int index = 0; index < columns.length; index++) {
            vectors[index] = switch (columns[index]) {
                case POSITION -> {
                    positions = Buffers.ensureCapacity(positions, count);
                    Codes.widenCodes(buildRows, 0, count, positions);
                    yield new LongVector(positions, null);
                }
                case ZERO -> ZEROS;
                default ->
                    columns[index] < probeColumnCount
                            ? probeRows.gatherColumn(columns[index], gatherers[index], count)
                            : build.getColumn(columns[index] - probeColumnCount);
            };
        }
        return new Batch(count, vectors);
    }

    /** Returns all rows of the probe batch, each of which is in at most one of the pairs, with NULL build columns for the others. */
    Batch projectPaddedPairs(ProbeRows probeRows, int[] buildRows, int count) {
        Batch probe = probeRows.batch();
        int rowCount = probe.rowCount();
        buildRowByProbeRow = Buffers.ensureCapacity(buildRowByProbeRow, rowCount);
        isPadded = Buffers.ensureCapacity(isPadded, rowCount);
        Arrays.fill(buildRowByProbeRow, 0, rowCount, -1);
        int[] matchedRows = probeRows.indexes();
        for (int index = 0; index < count; index++) {
            buildRowByProbeRow[matchedRows[index]] = buildRows[index];
        }
        FlagLoops.flagEqual(buildRowByProbeRow, rowCount, -1, isPadded);
        FlagLoops.replaceFlagged(buildRowByProbeRow, isPadded, rowCount, buildRows[0], buildRowByProbeRow);
        build.loadRows(buildRowByProbeRow, rowCount);
        Vector[] vectors = new Vector[columns.length];
        for (int index = 0; index < columns.length; index++) {
            vectors[index] = columns[index] < probeColumnCount
                    ? probe.getColumn(columns[index])
                    : padColumn(build.getColumn(columns[index] - probeColumnCount), rowCount);
        }
        return new Batch(rowCount, vectors);
    }

    private Vector padColumn(Vector column, int rowCount) {
        boolean[] ownNulls = column.nulls();
        if (ownNulls == null) {
            return column.withNulls(isPadded);
        }
        boolean[] nulls = Arrays.copyOf(isPadded, rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            nulls[rowIndex] |= ownNulls[rowIndex];
        }
        return column.withNulls(nulls);
    }

    /** Pads the build columns with NULL. */
    Batch projectProbeRows(ProbeRows probeRows, @Nullable Vector marks, int count) {
        Vector[] vectors = new Vector[columns.length];
        for (int index = 0; index < columns.length; index++) {
            if (columns[index] < probeColumnCount) {
                vectors[index] = probeRows.gatherColumn(columns[index], gatherers[index], count);
            } else {
                vectors[index] = columns[index] == markColumn ? requireNonNull(marks) : getNullColumn(index, count);
            }
        }
        return new Batch(count, vectors);
    }

    /** Pads the probe columns with NULL. */
    Batch projectBuildRows(int[] buildRows, int count) {
        build.loadRows(buildRows, count);
        Vector[] vectors = new Vector[columns.length];
        for (int index = 0; index < columns.length; index++) {
            vectors[index] = columns[index] < probeColumnCount
                    ? getNullColumn(index, count)
                    : build.getColumn(columns[index] - probeColumnCount);
        }
        return new Batch(count, vectors);
    }

    private Vector getNullColumn(int index, int count) {
        VectorBuilder builder = nullColumns[index];
        if (builder == null) {
            builder = new VectorBuilder(types[index]);
            nullColumns[index] = builder;
        }
        while (builder.getRowCount() < count) {
            builder.appendNull();
        }
        return builder.build();
    }
}
