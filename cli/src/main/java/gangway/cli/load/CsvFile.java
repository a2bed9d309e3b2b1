package gangway.cli.load;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.Vector;
import gangway.expression.kernel.Casts;
import gangway.formats.CopyColumn;
import gangway.formats.RecordScanner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A CSV file. Construction reads it once, to learn each column's type and conventions from all of its values. */
final class CsvFile implements SourceFile {
    private static final Pattern SUMMARY_LABEL = Pattern.compile("(?i)\"\\s*(grand |sub-?)?(totals?|sum):?\\s*\"");
    private static final int MAX_BATCH_BYTES = 1 << 20;

    private interface RowVisitor {
        void visitRow(CsvRecords records) throws IOException;
    }

    private final Path path;
    private final FileOptions options;
    private final CsvLayout layout;
    private final List<ColumnProfile> profiles;
    private final List<CopyColumn> columns = new ArrayList<>();
    /** The field index of each of {@link #columns}. A field with neither a name nor a value is no column. */
    private final int[] fieldIndexes;

    private int batchRowCount;
    private int batchBytes;

    CsvFile(Path path, FileOptions options) throws IOException {
        this.path = path;
        this.options = options;
        layout = CsvLayout.detectLayout(path, options);
        List<String> header = layout.firstRow().fields();
        profiles = Stream.generate(ColumnProfile::new).limit(header.size()).toList();
        visitRows("Analyzing", this::profileRow);
        fieldIndexes = IntStream.range(0, header.size())
                .filter(index -> options.hasNoHeader
                        || !header.get(index).isBlank()
                        || !inferType(index).equals(DataType.UNKNOWN))
                .toArray();
        for (int index : fieldIndexes) {
            String name = options.hasNoHeader ? "" : SourceFile.normalizeName(header.get(index));
            columns.add(new CopyColumn(name.isEmpty() ? "column_" + (index + 1) : name, inferType(index), true));
        }
    }

    @Override
    public Path getPath() {
        return path;
    }

    @Override
    public boolean hasColumnNames() {
        return !options.hasNoHeader;
    }

    @Override
    public List<CopyColumn> getColumns() {
        return List.copyOf(columns);
    }

    @Override
    public List<DataType> getBatchTypes(List<CopyColumn> targets) {
        return targets.stream().map(CopyColumn::type).toList();
    }

    @Override
    public void readBatches(List<CopyColumn> targets, BatchSink sink) throws IOException {
        List<FieldConverter> converters = new ArrayList<>();
        for (CopyColumn target : targets) {
            try {
                converters.add(createConverter(target, profiles.get(fieldIndexes[converters.size()])));
            } catch (LoadException | SqlException exception) {
                throw new LoadException(
                        "%s, column \"%s\": %s".formatted(path, target.name(), exception.getMessage()), exception);
            }
        }
        visitRows("Loading", records -> {
            for (int index = 0; index < fieldIndexes.length; index++) {
                converters.get(index).appendField(records, fieldIndexes[index]);
            }
            batchBytes += records.getScanner().getRecordLength();
            if (++batchRowCount == Batch.MAX_ROW_COUNT || batchBytes > MAX_BATCH_BYTES) {
                emitBatch(converters, sink);
            }
        });
        emitBatch(converters, sink);
    }

    private void emitBatch(List<FieldConverter> converters, BatchSink sink) throws IOException {
        sink.acceptBatch(new Batch(
                batchRowCount,
                converters.stream()
                        .map(converter -> converter.getBuilder().build())
                        .toArray(Vector[]::new)));
        converters.forEach(converter -> converter.getBuilder().clear());
        batchRowCount = 0;
        batchBytes = 0;
    }

    /** Visits the data rows. A repetition of a header of several columns, as in concatenated files, is not one. */
    private void visitRows(String verb, RowVisitor visitor) throws IOException {
        List<String> header = layout.firstRow().fields();
        try (CsvRecords records = new CsvRecords(path, layout.delimiter(), options, verb)) {
            RecordScanner scanner = records.getScanner();
            while (records.readRecord()) {
                boolean isHeader = hasColumnNames()
                        && (header.size() > 1
                                || scanner.getLineNumber() == layout.firstRow().number())
                        && records.getField(0).equals(header.getFirst())
                        && records.getFields().equals(header);
                if (isHeader || scanner.getLineNumber() < layout.firstRow().number()) {
                    continue;
                }
                if (scanner.getFieldCount() < header.size() || records.hasValueFrom(header.size())) {
                    throw new LoadException("%s has %s fields, but line %s has %s"
                            .formatted(
                                    records.getLocation(),
                                    scanner.getFieldCount(),
                                    layout.firstRow().number(),
                                    header.size()));
                }
                visitor.visitRow(records);
            }
        }
    }

    private void profileRow(CsvRecords records) {
        RecordScanner scanner = records.getScanner();
        for (int index = 0; index < profiles.size(); index++) {
            ColumnProfile profile = profiles.get(index);
            if (profile.needsValues() && !records.isMissing(index)) {
                profile.observeValue(
                        scanner.getBytes(), scanner.getStart(index), scanner.getEnd(index), scanner.getLineNumber());
            }
        }
    }

    private DataType inferType(int fieldIndex) {
        ColumnProfile profile = profiles.get(fieldIndex);
        Set<DecimalMark> candidates = profile.decimalMarks.getCandidates(getPreferredMarks());
        return profile.inferType(Objects.requireNonNullElse(
                options.decimalMark, candidates.contains(DecimalMark.POINT) ? DecimalMark.POINT : DecimalMark.COMMA));
    }

    private FieldConverter createConverter(CopyColumn target, ColumnProfile profile) throws LoadException {
        DataType type = target.type();
        if (Casts.isString(type.kind())) {
            Optional<String> summaryLabel = profile.findTextReason().filter(SUMMARY_LABEL.asPredicate());
            if (summaryLabel.isPresent()) {
                throw new LoadException(summaryLabel.get() + ", which marks a summary row; remove that row");
            }
            profile.findTextReason()
                    .ifPresent(reason -> System.err.printf(
                            "%s: column \"%s\" is loaded as text; %s%n", path, target.name(), reason));
            return new FieldConverter(target, null, !layout.isPadded(), options);
        }
        Convention convention = switch (type.kind()) {
            case SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE ->
                options.decimalMark != null ? options.decimalMark : chooseDecimalMark(profile);
            case DATE, TIMESTAMP, TIMESTAMPTZ ->
                options.dateOrder != null
                        ? options.dateOrder
                        : profile.dateOrders.chooseConvention(
                                findSharedConventions(DateOrder.class, other -> other.dateOrders), "--date-order");
            default -> null;
        };
        return new FieldConverter(
                target, convention, !DecimalMark.COMMA.equals(convention) && profile.isCanonicalFor(type), options);
    }

    /** 1.234 is read as SQL reads it, unless a semicolon delimiter or another column suggests a decimal comma. */
    private DecimalMark chooseDecimalMark(ColumnProfile profile) throws LoadException {
        Set<DecimalMark> preferred = getPreferredMarks();
        boolean isSqlSpelling =
                layout.delimiter() != ';' && preferred.contains(DecimalMark.POINT) && !profile.hasComma();
        return profile.decimalMarks.chooseConvention(
                isSqlSpelling ? Set.of(DecimalMark.POINT) : preferred, "--decimal-mark");
    }

    private Set<DecimalMark> getPreferredMarks() {
        return findSharedConventions(DecimalMark.class, profile -> profile.decimalMarks);
    }

    /** Returns the conventions that fit all columns other than text. */
    private <C extends Enum<C> & Convention> Set<C> findSharedConventions(
            Class<C> conventionClass, Function<ColumnProfile, ConventionEvidence<C>> evidence) {
        Set<C> shared = EnumSet.allOf(conventionClass);
        profiles.stream()
                .filter(ColumnProfile::needsValues)
                .map(evidence)
                .forEach(column -> shared.removeIf(convention -> !column.isPossible(convention)));
        return shared;
    }
}
