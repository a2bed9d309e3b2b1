package gangway.formats.file;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.SessionValues;
import gangway.formats.ColumnarConverter;
import gangway.formats.CopyColumn;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads some row groups of a Parquet file as a table's rows, on the calling thread, through the conversions of {@code gangway load}.
 * The local file needs only its first {@link #MAGIC_BYTES}, its footer and {@link #listRequiredRanges}. Not thread-safe.
 */
public final class ParquetImport implements AutoCloseable {
    public static final int MAGIC_BYTES = 4;

    private static final int TRAILER_BYTES = Integer.BYTES + MAGIC_BYTES;
    private static final int MAX_FOOTER_BYTES = 64 << 20;
    private static final long TARGET_BATCH_BYTES = 1 << 20;
    private static final long MAX_BATCH_BYTES = 8 << 20;

    /** A value is held as decoded, converted, encoded for the table's parser, and parsed. */
    private static final int COPY_COUNT = 4;

    /**
     * What all files of one statement share.
     *
     * @param columns those of the table that files may fill
     * @param unlistedColumnNames those of the table's other columns, which a file's column may match more closely
     */
    public record Target(
            String tableName,
            List<CopyColumn> columns,
            List<String> unlistedColumnNames,
            ParquetOptions options,
            SessionValues session) {}

    private final Target target;
    private final ParquetFile file;
    private final SourceFile source;
    private final List<CopyColumn> matchedColumns;
    private final LoadContext context;
    private ParquetFile.@Nullable Cursor cursor;
    private @Nullable ColumnarConverter converter;
    private PartitionedFile.Appender partitions = batch -> batch;

    /** Reads the footer, and selects the row groups whose midpoints are in {@code offsets}. Messages name the file as {@code url}. */
    public ParquetImport(Path path, String url, Range<Long> offsets, Target target) {
        this.target = target;
        context = new LoadContext(
                target.options().toFileOptions(target.session().timeZone()), _ -> {}, requireNonNull(path.getParent()));
        List<CopyColumn> tableColumns = new ArrayList<>(target.columns());
        target.unlistedColumnNames().forEach(name -> tableColumns.add(new CopyColumn(name, DataType.UNKNOWN, true)));
        Predicate<String> isInTable =
                name -> !Collections.disjoint(ColumnMatching.findMatches(name, tableColumns), target.columns());
        try {
            file = new ParquetFile(
                    path, url, offsets, target.options().skipsUnknownColumns() ? isInTable : _ -> true, context);
            if (file.getColumns().isEmpty()) {
                throw new LoadException("%s has none of the table's columns".formatted(url));
            }
            source = PartitionedFile.addPartitions(file, tableColumns, isInTable, context);
            matchedColumns = ColumnMatching.findTargets(source, tableColumns);
            for (CopyColumn column : matchedColumns) {
                if (!target.columns().contains(column)) {
                    throw new LoadException(
                            "%s has the column \"%s\", which the column list omits".formatted(url, column.name()),
                            /* isUnknownColumn= */ true);
                }
            }
            for (CopyColumn column : target.columns()) {
                if (target.options().requiresAllColumns() && !matchedColumns.contains(column)) {
                    throw new LoadException("%s has no column \"%s\"".formatted(url, column.name()));
                }
            }
        } catch (IOException exception) {
            throw convertError(exception);
        }
    }

    /** Returns the length of the footer with its trailer, given the end of a file. */
    public static long getFooterLength(String url, ByteBuffer tail) {
        long length = tail.limit() < TRAILER_BYTES
                ? -1
                : tail.duplicate().order(ByteOrder.LITTLE_ENDIAN).getInt(tail.limit() - TRAILER_BYTES);
        if (length < 0 || length > MAX_FOOTER_BYTES) {
            throw new SqlException(
                    SqlState.BAD_COPY_FILE_FORMAT,
                    "cannot read Parquet file %s: its footer is damaged, or exceeds %s bytes"
                            .formatted(url, MAX_FOOTER_BYTES));
        }
        return length + TRAILER_BYTES;
    }

    public Set<Range<Long>> listRequiredRanges() {
        return file.getRowGroups().requiredBytes().asRanges();
    }

    /** Returns whether a reader first rewrites the file beside it. */
    public boolean needsLocalCopy() {
        return file.hasPaddedPages() && file.getRowGroups().rowCount() > 0;
    }

    /** Returns the table's column for each column of the batches. */
    public List<CopyColumn> getMatchedColumns() {
        return matchedColumns;
    }

    /** Returns the approximate heap of a reader, apart from its text values. */
    public long estimateReaderBytes() {
        return 2 * file.getRowGroups().pageBytes()
                + (long) COPY_COUNT * Long.BYTES * chooseBatchRowCount() * matchedColumns.size();
    }

    private int chooseBatchRowCount() {
        return Math.clamp(TARGET_BATCH_BYTES / Math.max(1, file.getRowGroups().maxRowBytes()), 1, Batch.MAX_ROW_COUNT);
    }

    /**
     * Returns the next rows, or null at the end. Before it expands values, it passes their sizes to {@code reserveBytes}, which
     * holds until the next call.
     */
    public @Nullable Batch readBatch(LongConsumer reserveBytes) {
        if (file.getRowGroups().rowCount() == 0) {
            return null;
        }
        try {
            if (cursor == null || converter == null) {
                cursor = file.openCursor(
                        matchedColumns.subList(0, file.getColumns().size()),
                        /* threadCount= */ 0,
                        chooseBatchRowCount(),
                        MAX_BATCH_BYTES);
                converter = new ColumnarConverter(
                        target.tableName(), source.getBatchTypes(matchedColumns), matchedColumns, target.session());
                if (source instanceof PartitionedFile partitioned) {
                    partitions = partitioned.createAppender(matchedColumns);
                }
            }
            context.setValueReserver(byteCount -> reserveBytes.accept(COPY_COUNT * byteCount));
            Batch batch = cursor.readBatch();
            return batch == null
                    ? null
                    : converter.convertBatch(
                            partitions.appendPartitions(batch),
                            rowNumber -> "%s, row %s"
                                    .formatted(
                                            file.getName(), file.getRowGroups().precedingRowCount() + rowNumber));
        } catch (IOException exception) {
            throw convertError(exception);
        }
    }

    /** A value's error keeps its SQLSTATE, and the options get their names in {@code COPY}. */
    private static SqlException convertError(IOException exception) {
        SqlException cause = exception.getCause() instanceof SqlException error ? error : null;
        if (cause != null && cause.getState() == SqlState.OUT_OF_MEMORY) {
            return cause;
        }
        String message = String.valueOf(exception.getMessage())
                .replace("--decimal-mark", "DECIMAL_MARK")
                .replace("--date-order", "DATE_ORDER")
                .replace("--time-zone", "the setting TimeZone")
                .replace("--null", "the option NULL");
        SqlError error = new SqlError(cause == null ? SqlState.BAD_COPY_FILE_FORMAT : cause.getState(), message);
        return new SqlException(
                exception instanceof LoadException failure && failure.isUnknownColumn()
                        ? error.withHint("Add the option SKIP_UNKNOWN_COLUMNS to load the other columns.")
                        : error,
                exception);
    }

    @Override
    public void close() throws IOException {
        if (cursor != null) {
            cursor.close();
        }
    }
}
