package gangway.cli.load;

import com.google.common.base.Throwables;
import com.google.common.collect.Streams;
import dev.hardwood.InputFile;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.ColumnSchema;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import gangway.expression.value.ValueErrors;
import gangway.formats.CopyColumn;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A Parquet file with a flat schema. */
final class ParquetFile implements SourceFile {
    /** The field keeps the logger, and with it the level, from being collected. */
    private static final Logger HARDWOOD_LOGGER = Logger.getLogger("dev.hardwood");

    static {
        HARDWOOD_LOGGER.setLevel(Level.WARNING);
    }

    private final Path path;
    private final FileOptions options;
    private final List<ParquetColumn> columns = new ArrayList<>();
    private final long rowCount;

    ParquetFile(Path path, FileOptions options) throws IOException {
        this.path = path;
        this.options = options;
        try (ParquetFileReader reader = ParquetFileReader.open(InputFile.of(path))) {
            if (!reader.getFileSchema().isFlatSchema()) {
                throw new LoadException("list, map and struct columns are not supported");
            }
            for (ColumnSchema schema : reader.getFileSchema().getColumns()) {
                columns.add(new ParquetColumn(schema));
            }
            rowCount = reader.getFileMetaData().numRows();
        } catch (IOException | RuntimeException exception) {
            throw createReadError(exception);
        }
    }

    @Override
    public Path getPath() {
        return path;
    }

    @Override
    public boolean hasColumnNames() {
        return true;
    }

    @Override
    public List<CopyColumn> getColumns() {
        return columns.stream()
                .map(column -> new CopyColumn(column.name, column.type, true))
                .toList();
    }

    /** A column without a {@link #createConverter converter} keeps the file's type, and the server converts it. */
    @Override
    public List<DataType> getBatchTypes(List<CopyColumn> targets) {
        return Streams.zip(
                        columns.stream(),
                        targets.stream(),
                        (column, target) -> createConverter(column, target) == null ? column.type : target.type())
                .toList();
    }

    @Override
    public void readBatches(List<CopyColumn> targets, BatchSink sink) throws IOException {
        List<@Nullable FieldConverter> converters = new ArrayList<>();
        for (int index = 0; index < targets.size(); index++) {
            requireLossless(columns.get(index), targets.get(index).type());
            converters.add(createConverter(columns.get(index), targets.get(index)));
        }
        LoadProgress progress = new LoadProgress("Loading", path);
        long readCount = 0;
        try (ParquetFileReader reader = ParquetFileReader.open(InputFile.of(path));
                ColumnReaders readers = reader.buildColumnReaders(ColumnProjection.all())
                        .batchSize(8 * Batch.MAX_ROW_COUNT)
                        .build()) {
            while (readers.nextBatch()) {
                Vector[] vectors = new Vector[columns.size()];
                for (int index = 0; index < vectors.length; index++) {
                    vectors[index] = readVector(
                            columns.get(index), readers.getColumnReader(index), converters.get(index), readCount);
                }
                sink.acceptBatch(new Batch(readers.getRecordCount(), vectors));
                readCount += readers.getRecordCount();
                progress.reportProgress(readCount, rowCount);
            }
        } catch (RuntimeException exception) { // Hardwood reports corrupt pages with unchecked exceptions.
            throw createReadError(exception);
        }
        if (readCount != rowCount) {
            throw new LoadException(
                    "%s is corrupt: it has %s rows, but its footer states %s".formatted(path, readCount, rowCount));
        }
    }

    private Vector readVector(
            ParquetColumn column, ColumnReader reader, @Nullable FieldConverter converter, long precedingRowCount)
            throws LoadException {
        IntFunction<String> locator = rowIndex -> path + ", row " + (precedingRowCount + rowIndex + 1);
        Vector vector = column.convertBatch(reader, locator);
        return converter == null
                ? vector
                : converter.convertVector(column.type, vector, reader.getRecordCount(), locator);
    }

    /** Returns null unless the server's conversion could round a value, drop a time of day or guess a date order. */
    private @Nullable FieldConverter createConverter(ParquetColumn column, CopyColumn target) {
        Convention convention = switch (column.type.kind()) {
            case REAL, DOUBLE ->
                FieldConverter.getMaxScale(target.type()) == Integer.MAX_VALUE ? null : DecimalMark.POINT;
            case TEXT ->
                switch (target.type().kind()) {
                    case SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE ->
                        options.decimalMark != null ? options.decimalMark : ParquetFile::normalizeNumberWithoutComma;
                    case DATE, TIMESTAMP, TIMESTAMPTZ ->
                        options.dateOrder != null ? options.dateOrder : ParquetFile::normalizeUnambiguousDate;
                    default -> null;
                };
            default -> null;
        };
        return convention == null ? null : new FieldConverter(target, convention, /* isVerbatim= */ false, options);
    }

    private static @Nullable String normalizeNumberWithoutComma(String text) {
        if (text.contains(",")) {
            throw ValueErrors.createInvalidParameter("this number needs --decimal-mark");
        }
        return DecimalMark.POINT.normalizeText(text);
    }

    private static @Nullable String normalizeUnambiguousDate(String text) {
        String reading = DateOrder.YMD.normalizeText(text);
        if (!Arrays.stream(DateOrder.values()).allMatch(order -> Objects.equals(order.normalizeText(text), reading))) {
            throw ValueErrors.createInvalidParameter("this date needs --date-order");
        }
        return reading;
    }

    private void requireLossless(ParquetColumn column, DataType target) throws LoadException {
        boolean isLossy = switch (column.type.kind()) {
            case NUMERIC -> column.type.scale() > FieldConverter.getMaxScale(target);
            case TIMESTAMP, TIMESTAMPTZ -> target.kind() == TypeKind.DATE || target.kind() == TypeKind.TIME;
            case BYTEA -> target.kind() != TypeKind.BYTEA;
            default -> false;
        };
        if (isLossy) {
            throw new LoadException("%s: column \"%s\" has type %s, which the table's type %s cannot hold exactly"
                    .formatted(path, column.name, column.type, target));
        }
    }

    private LoadException createReadError(Exception cause) {
        return new LoadException(
                "cannot read Parquet file %s: %s"
                        .formatted(
                                path,
                                Throwables.getCausalChain(cause).stream()
                                        .map(Throwable::getMessage)
                                        .distinct()
                                        .collect(Collectors.joining(": "))),
                cause);
    }
}
