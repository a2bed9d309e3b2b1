package gangway.cli.load;

import dev.hardwood.InputFile;
import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.ColumnSchema;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import gangway.formats.CopyColumn;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.logging.Level;
import java.util.logging.Logger;

/** A Parquet file with a flat schema. */
final class ParquetFile implements SourceFile {
    /** The field keeps the logger, and with it the level, from being collected. */
    private static final Logger HARDWOOD_LOGGER = Logger.getLogger("dev.hardwood");

    static {
        HARDWOOD_LOGGER.setLevel(Level.WARNING);
    }

    private final Path path;
    private final List<ParquetColumn> columns = new ArrayList<>();
    private final long rowCount;

    ParquetFile(Path path) throws IOException {
        this.path = path;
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

    /** The batches have the file's own types, and the server converts them to the table's. */
    @Override
    public List<DataType> getBatchTypes(List<CopyColumn> targets) {
        return columns.stream().map(column -> column.type).toList();
    }

    @Override
    public void readBatches(List<CopyColumn> targets, BatchSink sink) throws IOException {
        for (int index = 0; index < targets.size(); index++) {
            requireLossless(columns.get(index), targets.get(index).type());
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
                    vectors[index] = columns.get(index).convertBatch(readers.getColumnReader(index), path, readCount);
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
        return new LoadException("cannot read Parquet file %s: %s".formatted(path, cause.getMessage()), cause);
    }
}
