package gangway.formats.file;

import com.google.common.collect.Range;
import com.google.common.collect.Streams;
import com.google.common.collect.Table;
import com.google.common.io.Closer;
import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowGroupPredicate;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.schema.SchemaNode;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.TypeKind;
import gangway.columnar.TypeKind.Representation;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.expression.kernel.Casts;
import gangway.expression.value.Integers;
import gangway.formats.CopyColumn;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A Parquet file, or some of its row groups. */
final class ParquetFile implements SourceFile {
    /** The field keeps the logger, and with it the level, from being collected. */
    private static final Logger HARDWOOD_LOGGER = Logger.getLogger("dev.hardwood");

    private static final Logger THRIFT_LOGGER = Logger.getLogger("dev.hardwood.internal.thrift.ThriftCompactReader");

    static {
        HARDWOOD_LOGGER.setLevel(Level.WARNING);
        // Each chunk that fastparquet has appended has these lists without an element type. The loader does not use
        // them.
        THRIFT_LOGGER.setFilter(
                record -> !record.getMessage().matches(".*ColumnMetaData\\.(key_value_metadata|encoding_stats).*"));
    }

    private static final long MAX_LOAD_BATCH_BYTES = 128 << 20;

    private final Path path;
    private final String name;
    private final LoadContext context;
    private final List<ParquetField> fields = new ArrayList<>();
    private final boolean hasSkippedFields;
    private final long fileRowCount;
    private final RowGroupRange rowGroups;
    private final boolean hasPaddedPages;
    private final PandasMetadata.@Nullable RangeIndex rangeIndex;

    /**
     * Reads the footer.
     *
     * @param offsets selects the row groups. Those that fastparquet has written are read together, by the range that starts the file.
     * @param isLoaded selects the columns by name
     */
    ParquetFile(Path path, String name, Range<Long> offsets, Predicate<String> isLoaded, LoadContext context)
            throws IOException {
        this.path = path;
        this.name = name;
        this.context = context;
        boolean isFromFastparquet = FastparquetFiles.isFromFastparquet(path);
        try (HardwoodContext decoders = HardwoodContext.create(/* threads= */ 0);
                ParquetFileReader reader = isFromFastparquet
                        ? FastparquetFiles.openFooter(path, decoders)
                        : ParquetFileReader.open(InputFile.of(path), decoders)) {
            FileSchema fileSchema = reader.getFileSchema();
            Map<String, String> fileMetadata = reader.getFileMetaData().keyValueMetadata();
            LakeTables.requirePlainFooter(fileMetadata);
            List<RowGroup> allRowGroups = reader.getFileMetaData().rowGroups();
            for (RowGroup rowGroup : allRowGroups) {
                if (rowGroup.numRows() != 0
                        && !rowGroup.columns().isEmpty()
                        && RowGroupRange.getMidpoint(rowGroup) < 0) {
                    throw new LoadException("the footer is damaged: a row group has a negative offset or size");
                }
                if (rowGroup.columns().size() != fileSchema.getColumnCount()) {
                    throw new LoadException("the footer is damaged: a row group has %s columns, but the schema has %s"
                            .formatted(rowGroup.columns().size(), fileSchema.getColumnCount()));
                }
            }
            addFields(fileSchema, fileMetadata, isLoaded, isFromFastparquet);
            hasSkippedFields =
                    fields.size() < fileSchema.getRootNode().children().size();
            boolean hasTwoWriters =
                    !isFromFastparquet && !allRowGroups.isEmpty() && FastparquetFiles.hasAppendedRowGroups(path);
            if (hasTwoWriters) {
                FastparquetFiles.requireAppendableTypes(fileSchema);
            }
            hasPaddedPages = isFromFastparquet || hasTwoWriters;
            rangeIndex = PandasMetadata.requireStoredValues(
                    fileMetadata,
                    fields.stream()
                            .flatMap(field -> Stream.ofNullable(field.findSimpleColumn()))
                            .toList(),
                    isFromFastparquet);
            fileRowCount = reader.getFileMetaData().numRows();
            rowGroups = hasPaddedPages
                    ? RowGroupRange.select(offsets.contains(0L) ? allRowGroups : List.of(), RowGroupRange.WHOLE_FILE)
                    : RowGroupRange.select(allRowGroups, offsets);
            long groupRowCount =
                    allRowGroups.stream().mapToLong(RowGroup::numRows).sum();
            if (groupRowCount != fileRowCount) {
                throw createCountError(groupRowCount, fileRowCount);
            }
        } catch (IOException | RuntimeException exception) {
            throw createReadError(exception);
        }
    }

    private void addFields(
            FileSchema fileSchema,
            Map<String, String> fileMetadata,
            Predicate<String> isLoaded,
            boolean isFromFastparquet)
            throws LoadException {
        Table<String, Integer, TimeUnit> durationUnits = ArrowDurations.findUnits(fileMetadata);
        for (SchemaNode node : fileSchema.getRootNode().children()) {
            if (!isLoaded.test(node.name())) {
                continue;
            }
            NestedValues.requireSupported(node, node.name());
            List<ParquetColumn> leaves = new ArrayList<>();
            for (ColumnSchema schema : ParquetField.listLeaves(node)) {
                // fastparquet labels durations, and nothing else, as times of day.
                boolean isDuration = isFromFastparquet && schema.logicalType() instanceof LogicalType.TimeType;
                leaves.add(new ParquetColumn(
                        schema,
                        isDuration ? TimeUnit.MICROSECONDS : durationUnits.get(node.name(), leaves.size()),
                        WriterCalendar.forColumn(schema, fileSchema.getName(), fileMetadata),
                        context));
            }
            fields.add(new ParquetField(node, leaves));
        }
    }

    @Override
    public String getName() {
        return name;
    }

    RowGroupRange getRowGroups() {
        return rowGroups;
    }

    boolean hasPaddedPages() {
        return hasPaddedPages;
    }

    @Override
    public boolean hasColumnNames() {
        return true;
    }

    @Override
    public List<CopyColumn> getColumns() {
        return fields.stream()
                .map(field -> new CopyColumn(field.getName(), field.getType(), true))
                .toList();
    }

    /** A column without a {@link #createConverter converter} keeps the file's type, and the server converts it. */
    @Override
    public List<DataType> getBatchTypes(List<CopyColumn> targets) {
        return Streams.zip(
                        fields.stream(),
                        targets.stream(),
                        (field, target) -> createConverter(field, target) == null
                                ? field.getTypeFor(target.type())
                                : target.type())
                .toList();
    }

    @Override
    public void readBatches(List<CopyColumn> targets, BatchSink sink) throws IOException {
        LoadProgress progress = new LoadProgress("Loading", path, context);
        try (Cursor cursor = openCursor(
                targets, Runtime.getRuntime().availableProcessors(), 8 * Batch.MAX_ROW_COUNT, MAX_LOAD_BATCH_BYTES)) {
            for (Batch batch = cursor.readBatch(); batch != null; batch = cursor.readBatch()) {
                sink.acceptBatch(batch);
                progress.reportProgress(cursor.readCount, rowGroups.rowCount());
            }
        }
    }

    /** With a {@code threadCount} of 0, the cursor decodes on the calling thread. */
    Cursor openCursor(List<CopyColumn> targets, int threadCount, int batchRowCount, long maxBatchBytes)
            throws IOException {
        List<@Nullable FieldConverter> converters = new ArrayList<>();
        for (int index = 0; index < targets.size(); index++) {
            requireConvertible(fields.get(index), targets.get(index).type());
            converters.add(createConverter(fields.get(index), targets.get(index)));
        }
        Closer resources = Closer.create();
        try {
            HardwoodContext decoders = ParquetCodecs.createContext(threadCount);
            resources.register(decoders::close);
            ParquetFileReader reader = resources.register(
                    hasPaddedPages
                            ? FastparquetFiles.openUnpaddedCopy(path, context.temporaryDirectory, decoders)
                            : ParquetFileReader.open(InputFile.of(path), decoders));
            BoundedColumnReaders readers =
                    new BoundedColumnReaders(rowCount -> openReaders(reader, rowCount), batchRowCount, maxBatchBytes);
            return new Cursor(targets, converters, resources.register(readers), resources);
        } catch (IOException | RuntimeException exception) {
            resources.close();
            throw createReadError(exception);
        }
    }

    private ColumnReaders openReaders(ParquetFileReader reader, int batchRowCount) throws IOException {
        ParquetFileReader.ColumnReadersBuilder builder = reader.buildColumnReaders(
                        hasSkippedFields
                                ? ColumnProjection.columns(fields.stream()
                                        .map(ParquetField::getName)
                                        .toArray(String[]::new))
                                : ColumnProjection.all())
                .batchSize(batchRowCount);
        Range<Long> offsets = rowGroups.offsets();
        if (!offsets.equals(RowGroupRange.WHOLE_FILE)) {
            builder.filter(RowGroupPredicate.byteRange(offsets.lowerEndpoint(), offsets.upperEndpoint()));
        }
        return builder.build();
    }

    /** Reads the selected row groups in the types of {@link #getBatchTypes}. */
    final class Cursor implements Closeable {
        private final List<CopyColumn> targets;
        private final List<@Nullable FieldConverter> converters;
        private final BoundedColumnReaders readers;
        private final Closer resources;
        private long readCount;

        private Cursor(
                List<CopyColumn> targets,
                List<@Nullable FieldConverter> converters,
                BoundedColumnReaders readers,
                Closer resources) {
            this.targets = targets;
            this.converters = converters;
            this.readers = readers;
            this.resources = resources;
        }

        /** Returns a borrowed batch, or null at the end. */
        @Nullable
        Batch readBatch() throws LoadException {
            try {
                int rowCount = readers.advanceBatch();
                if (rowCount < 0) {
                    if (readCount != rowGroups.rowCount()) {
                        throw createReadError(createCountError(readCount, rowGroups.rowCount()));
                    }
                    return null;
                }
                Vector[] vectors = new Vector[fields.size()];
                for (int index = 0; index < vectors.length; index++) {
                    vectors[index] = readVector(index, rowCount);
                }
                readCount += rowCount;
                return new Batch(rowCount, vectors);
            } catch (LoadException exception) {
                throw exception;
            } catch (IOException
                    | RuntimeException exception) { // Hardwood reports corrupt pages with unchecked exceptions.
                throw createReadError(exception);
            }
        }

        private Vector readVector(int fieldIndex, int rowCount) throws LoadException {
            ParquetField field = fields.get(fieldIndex);
            CopyColumn target = targets.get(fieldIndex);
            long precedingRowCount = rowGroups.precedingRowCount() + readCount;
            IntFunction<String> locator = rowIndex -> name + ", row " + (precedingRowCount + rowIndex + 1);
            DataType type = field.getTypeFor(target.type());
            Vector vector = field.convertBatch(target.type(), readers::getReader, locator);
            if (rangeIndex != null
                    && rangeIndex.name().equals(field.getName())
                    && rangeIndex.hasRowCount(fileRowCount)) {
                for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                    rangeIndex.requireValue(
                            name, precedingRowCount + rowIndex, Values.getValue(type, vector, rowIndex));
                }
            }
            FieldConverter converter = converters.get(fieldIndex);
            if (converter != null) {
                return converter.convertVector(type, vector, rowCount, locator);
            }
            recordPlainNumbers(target, vector, rowCount);
            return vector;
        }

        @Override
        public void close() throws IOException {
            resources.close();
        }
    }

    /** Applies the check of units that a converter would apply to each value. */
    private void recordPlainNumbers(CopyColumn target, Vector vector, int batchRowCount) throws LoadException {
        boolean isNumber = isExactNumber(target.type()) || target.type().getRepresentation() == Representation.DOUBLE;
        if (isNumber && !IntStream.range(0, batchRowCount).allMatch(vector::isNull)) {
            try {
                context.requireSingleUnit(target.name(), "");
            } catch (SqlException exception) {
                throw new LoadException(
                        "%s, column \"%s\": %s".formatted(name, target.name(), exception.getMessage()), exception);
            }
        }
    }

    /** Returns null if the server's conversion keeps every value that it accepts. */
    private @Nullable FieldConverter createConverter(ParquetField field, CopyColumn target) {
        DataType type = target.type();
        DataType source = field.getTypeFor(type);
        boolean isExactWidening =
                isExactNumber(source) && isExactNumber(type) && source.scale() <= FieldConverter.getMaxScale(type);
        // The server would write a large whole number with an exponent.
        boolean isFloatAsText = source.getRepresentation() == Representation.DOUBLE && Casts.isString(type.kind());
        // A converter would read a JSON null in a list as a spelling of NULL.
        boolean isJsonList = source.elementType() != null
                && source.elementType().getRepresentation() == Representation.TEXT
                && type.elementType() != null
                && (type.elementType().kind() == TypeKind.JSON
                        || type.elementType().kind() == TypeKind.JSONB);
        if (source.equals(type)
                || isJsonList
                || isExactWidening
                || (type.getRepresentation() == Representation.TEXT && !isFloatAsText)) {
            return null;
        }
        return FieldConverter.createForValues(source, target, context);
    }

    private static boolean isExactNumber(DataType type) {
        return type.kind() == TypeKind.NUMERIC || Integers.isInteger(type.kind());
    }

    private void requireConvertible(ParquetField field, DataType target) throws LoadException {
        if (field.getType().kind() == TypeKind.BYTEA && target.kind() != TypeKind.BYTEA) {
            throw new LoadException("%s: column \"%s\" has type %s, which the table's type %s cannot hold exactly"
                    .formatted(name, field.getName(), field.getType(), target));
        }
    }

    private static LoadException createCountError(long rowCount, long statedCount) {
        return new LoadException(
                "it is corrupt: it has %s rows, but its footer states %s".formatted(rowCount, statedCount));
    }

    private LoadException createReadError(Exception cause) {
        return new LoadException("cannot read Parquet file %s: %s".formatted(name, cause.getMessage()), cause);
    }
}
