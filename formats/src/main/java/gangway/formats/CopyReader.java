package gangway.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import gangway.columnar.Batch;
import gangway.columnar.SqlException;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.expression.SessionValues;
import gangway.expression.text.TextCodec;
import gangway.expression.text.Utf8Text;
import gangway.expression.value.ValueErrors;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Parses a {@code COPY FROM} stream into batches, in input order. Errors name the line and column. Not thread-safe. */
public final class CopyReader {
    /** A batch is emitted early when its records exceed this length. */
    private static final int MAX_BATCH_BYTES = 4 << 20;

    private static final int MAX_QUOTED_LENGTH = 100;

    /** The rows of consecutive whole records, and the number of lines that they occupy. */
    record ParsedRecords(List<Batch> batches, long lineCount) {}

    private final String tableName;
    private final List<CopyColumn> columns;
    private final CopyOptions options;
    private final SessionValues session;
    private final Consumer<Batch> consumer;
    private final RecordScanner scanner;
    private final TextCodec[] codecs;
    private final VectorBuilder[] builders;
    private final boolean[] forcesNotNull;
    private final boolean[] forcesNull;
    private boolean reusesBuffers = true;
    private boolean expectsHeader;
    /** Whether the last record was {@code \.}, whose meaning depends on whether another record follows. */
    private boolean hasPendingMarker;

    private int batchRowCount;
    private int batchBytes;
    private long totalRowCount;
    private long skippedRowCount;

    /** Creates a reader that passes borrowed batches of at most {@link Batch#MAX_ROW_COUNT} rows to {@code consumer}. */
    public CopyReader(
            String tableName,
            List<CopyColumn> columns,
            CopyOptions options,
            SessionValues session,
            Consumer<Batch> consumer) {
        this.tableName = tableName;
        this.columns = List.copyOf(columns);
        this.options = options;
        this.session = session;
        this.consumer = consumer;
        scanner = RecordScanner.create(options);
        codecs = columns.stream()
                .map(column -> TextCodec.forType(column.type(), session))
                .toArray(TextCodec[]::new);
        builders =
                columns.stream().map(column -> new VectorBuilder(column.type())).toArray(VectorBuilder[]::new);
        forcesNotNull = options.getColumnFlags("force_not_null", columns);
        forcesNull = options.getColumnFlags("force_null", columns);
        expectsHeader = options.hasHeader;
    }

    /** Consumes the next chunk, which may end anywhere. */
    public void readChunk(byte[] bytes, int offset, int length) {
        scanner.appendChunk(options.encoding.convertToUtf8(ByteBuffer.wrap(bytes, offset, length)));
        readRecords();
    }

    /** Ends the input, emits the last batch, and returns the total row count. */
    long finish() {
        scanner.endInput();
        readRecords();
        emitBatch();
        return totalRowCount;
    }

    /** Returns the number of rows that {@code ON_ERROR ignore} has skipped, which the client must be told. */
    public long getSkippedRowCount() {
        return skippedRowCount;
    }

    /** Makes the consumer the owner of each batch. */
    void emitOwnedBatches() {
        reusesBuffers = false;
    }

    boolean isBinary() {
        return options.isBinary();
    }

    /** Returns whether the input so far has no effect on how the next byte is read. */
    boolean isBetweenRecords() {
        return !expectsHeader && !hasPendingMarker && scanner.recordStart == scanner.limit && scanner.isPastPreamble();
    }

    /**
     * Parses {@code bytes} as this reader would {@linkplain #isBetweenRecords between records}. Returns nothing unless
     * they are whole, valid records. Thread-safe.
     */
    Optional<ParsedRecords> tryParseRecords(byte[] bytes) {
        List<Batch> batches = new ArrayList<>();
        CopyReader reader = new CopyReader(tableName, columns, options, session, batches::add);
        reader.reusesBuffers = false;
        reader.expectsHeader = false;
        reader.scanner.skipPreamble();
        reader.reserveRows(bytes.length);
        try {
            reader.readChunk(bytes, 0, bytes.length);
        } catch (SqlException _) {
            return Optional.empty();
        }
        reader.emitBatch();
        return reader.isBetweenRecords() && reader.skippedRowCount == 0
                ? Optional.of(new ParsedRecords(batches, reader.scanner.lineNumber - 1))
                : Optional.empty();
    }

    /** Consumes {@code records} in place of their bytes. */
    void acceptRecords(ParsedRecords records) {
        emitBatch();
        for (Batch batch : records.batches()) {
            consumer.accept(batch);
            totalRowCount += batch.rowCount();
        }
        scanner.lineNumber += records.lineCount();
    }

    /** Sizes the builders for the next batch of {@code byteCount} bytes of records. A page states its own size. */
    private void reserveRows(int byteCount) {
        if (options.format != CopyOptions.Format.COLUMNAR && !options.isStored() && skippedRowCount == 0) {
            for (VectorBuilder builder : builders) {
                builder.reserveRows(Math.min(Batch.MAX_ROW_COUNT, byteCount / builders.length));
            }
        }
    }

    private void readRecords() {
        while (scanRecord()) {
            if (scanner.isEmptyLine
                    && (options.format == CopyOptions.Format.CSV ? builders.length > 1 : hasPendingMarker)) {
                continue;
            }
            if (hasPendingMarker) {
                readMarkerAsData();
            }
            hasPendingMarker = scanner.isEndMarker;
            if (hasPendingMarker) {
                continue;
            }
            if (expectsHeader) {
                readHeader();
            } else if (options.isStored()) {
                readStoredPage();
            } else {
                readRow();
            }
        }
    }

    private boolean scanRecord() {
        try {
            return scanner.scanRecord();
        } catch (SqlException exception) {
            throw addContext(exception, "");
        }
    }

    private void readMarkerAsData() {
        if (options.format != CopyOptions.Format.CSV || builders.length != 1) {
            throw createFormatError("data after the end-of-copy marker");
        }
        codecs[0].parseInto(DelimitedScanner.END_MARKER, 0, DelimitedScanner.END_MARKER.length, builders[0]);
        countRow();
    }

    private void readHeader() {
        expectsHeader = false;
        if (!options.matchesHeader) {
            return;
        }
        if (scanner.getFieldCount() != builders.length) {
            throw createFormatError("wrong number of fields in header line: got %s, expected %s"
                    .formatted(scanner.getFieldCount(), builders.length));
        }
        for (int index = 0; index < builders.length; index++) {
            String expectedName = columns.get(index).name();
            if (!getFieldText(index).equals(expectedName)) {
                throw createFormatError("column name mismatch in header line field %s: got \"%s\", expected \"%s\""
                        .formatted(index + 1, getFieldText(index), expectedName));
            }
        }
    }

    private void readRow() {
        int fieldCount = builders.length == 0 && scanner.isEmptyLine ? 0 : scanner.getFieldCount();
        if (fieldCount != builders.length) {
            // As in PostgreSQL, an invalid value precedes a missing one, so ON_ERROR can skip a footer.
            if (fieldCount < builders.length && options.rejectLimit > 0 && !tryReadFields(fieldCount)) {
                return;
            }
            throw createFormatError(
                    fieldCount > builders.length
                            ? "extra data after last expected column"
                            : "missing data for column \"%s\""
                                    .formatted(columns.get(fieldCount).name()));
        }
        if (options.format == CopyOptions.Format.COLUMNAR && fieldCount > 0) {
            readPage();
            return;
        }
        if (tryReadFields(fieldCount)) {
            countRow();
        }
    }

    /** Returns false if {@code ON_ERROR} skips the row. */
    private boolean tryReadFields(int fieldCount) {
        for (int index = 0; index < fieldCount; index++) {
            try {
                readField(index);
            } catch (SqlException exception) {
                rejectRow(index, exception);
                return false;
            }
        }
        return true;
    }

    private void readField(int index) {
        byte[] bytes = scanner.getBytes();
        int start = scanner.getStart(index);
        int end = scanner.getEnd(index);
        byte[] nullText = options.nullText;
        if (scanner.isNull(index) && forcesNotNull[index]) {
            codecs[index].parseInto(nullText, 0, nullText.length, builders[index]);
        } else if (scanner.isNull(index)
                || (forcesNull[index] && Arrays.equals(bytes, start, end, nullText, 0, nullText.length))) {
            appendNull(index);
        } else if (options.isBinary()) {
            BinaryCodec.decodeInto(bytes, start, end, codecs[index], builders[index]);
        } else {
            codecs[index].parseInto(bytes, start, end, builders[index]);
        }
    }

    /** Reads a record of the columnar format as one batch. Each of its rows counts as a line. */
    private void readPage() {
        for (int index = 0; index < builders.length; index++) {
            try {
                readPageColumn(index);
            } catch (SqlException exception) {
                scanner.lineNumber += builders[index].getRowCount();
                throw addContext(exception, ", column " + columns.get(index).name());
            }
        }
        scanner.lineNumber += batchRowCount - 1;
        emitBatch();
    }

    private void readStoredPage() {
        Batch batch = StoredPages.readPage(scanner, columns);
        consumer.accept(batch);
        totalRowCount += batch.rowCount();
        scanner.lineNumber += batch.rowCount() - 1;
    }

    private void readPageColumn(int index) {
        int start = scanner.isNull(index) ? scanner.getEnd(index) : scanner.getStart(index);
        ColumnarField field =
                new ColumnarField(scanner.getBytes(), start, scanner.getEnd(index), codecs[index], builders[index]);
        if (index > 0 && field.getRowCount() != batchRowCount) {
            throw RecordScanner.createFormatError(
                    "column has %s rows, but its page has %s".formatted(field.getRowCount(), batchRowCount));
        }
        batchRowCount = field.getRowCount();
        builders[index].reserveRows(batchRowCount);
        if (field.tryAppendAll(columns.get(index).isNullable())) {
            return;
        }
        for (int rowIndex = 0; rowIndex < field.getRowCount(); rowIndex++) {
            if (field.isNull(rowIndex)) {
                appendNull(index);
            } else {
                field.appendValue(rowIndex);
            }
        }
    }

    private void appendNull(int index) {
        if (!columns.get(index).isNullable()) {
            throw ValueErrors.createNotNullViolation(
                    tableName, columns.get(index).name());
        }
        builders[index].appendNull();
    }

    private void rejectRow(int columnIndex, SqlException exception) {
        if (skippedRowCount >= options.rejectLimit
                || !exception.getState().getCode().startsWith("22")) {
            String value = scanner.isNull(columnIndex) || options.isBinary()
                    ? ""
                    : ": \"" + Ascii.truncate(getFieldText(columnIndex), MAX_QUOTED_LENGTH, "...") + "\"";
            throw addContext(exception, ", column " + columns.get(columnIndex).name() + value);
        }
        skippedRowCount++;
        // Ending the batch here discards the values that the row has already appended.
        emitBatch();
    }

    private void countRow() {
        batchRowCount++;
        batchBytes += scanner.getRecordLength();
        if (batchRowCount == Batch.MAX_ROW_COUNT || batchBytes > MAX_BATCH_BYTES) {
            emitBatch();
        }
    }

    void emitBatch() {
        if (batchRowCount > 0) {
            consumer.accept(new Batch(
                    batchRowCount,
                    Arrays.stream(builders).map(VectorBuilder::build).toArray(Vector[]::new)));
        }
        if (reusesBuffers) {
            Arrays.asList(builders).forEach(VectorBuilder::clear);
        } else {
            Arrays.setAll(
                    builders, index -> new VectorBuilder(columns.get(index).type()));
            reserveRows(scanner.limit - scanner.position);
        }
        totalRowCount += batchRowCount;
        batchRowCount = 0;
        batchBytes = 0;
    }

    private String getFieldText(int index) {
        return scanner.isNull(index)
                ? new String(options.nullText, UTF_8)
                : Utf8Text.decode(scanner.getBytes(), scanner.getStart(index), scanner.getEnd(index));
    }

    private SqlException createFormatError(String message) {
        return addContext(RecordScanner.createFormatError(message), "");
    }

    private SqlException addContext(SqlException exception, String suffix) {
        return new SqlException(
                exception
                        .getError()
                        .withContext("COPY %s, line %s%s".formatted(tableName, scanner.getLineNumber(), suffix)),
                exception);
    }
}
