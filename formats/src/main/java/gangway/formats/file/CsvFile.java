package gangway.formats.file;

import com.google.common.base.Ascii;
import com.google.common.collect.Range;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.Vector;
import gangway.expression.kernel.Casts;
import gangway.formats.CopyColumn;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A CSV file. Construction reads it once, to learn each column's type and conventions from all of its values. */
final class CsvFile implements SourceFile {
    /** What psql and sqlcmd print after a result. */
    private static final Pattern ROW_COUNT_FOOTER = Pattern.compile("\\(\\d+ row(s|\\(s\\))?( affected)?\\)");

    /** What SQL*Plus prints after a result and an empty line. */
    private static final Pattern SQLPLUS_FOOTER = Pattern.compile("(\\d{1,18}) rows? selected\\.");

    private static final int MAX_BATCH_BYTES = 1 << 20;

    private interface RowVisitor {
        void visitRow(CsvRecords records) throws IOException;
    }

    private record RowWidth(long lineNumber, int fieldCount) {}

    private final Path path;
    private final LoadContext context;
    private final FileOptions options;
    private final CsvLayout layout;
    private final List<ColumnProfile> profiles;
    private final QuotingEvidence quoting = new QuotingEvidence();
    private final SummaryRows summaryRows = new SummaryRows();
    private final List<CopyColumn> columns = new ArrayList<>();
    /** The field index of each of {@link #columns}. A field with neither a name nor a value is no column. */
    private final int[] fieldIndexes;

    /** Whether a column name starts with a digit. */
    private final boolean hasNumberedName;

    private final boolean isPadded;

    private CsvLayout.@Nullable Line firstDataRow;
    private @Nullable RowWidth firstWidth;

    /** Whether a row shows that the extra fields of all rows result from final delimiters, and not from delimiters in values. */
    private boolean hasUnshiftedRow;

    private int batchRowCount;
    private int batchBytes;

    CsvFile(Path path, LoadContext context) throws IOException {
        this.path = path;
        this.context = context;
        options = context.options;
        layout = CsvLayout.detectLayout(path, context);
        isPadded = layout.isPadded();
        List<String> header = layout.firstRow().fields();
        hasNumberedName = header.stream().anyMatch(name -> name.matches("\\s*\\d.*"));
        profiles = Stream.generate(ColumnProfile::new).limit(header.size()).toList();
        visitRows("Analyzing", this::profileBlankRow, this::profileRow);
        summaryRows.requireLastDataRow();
        if (firstDataRow != null) {
            SummaryRows.requireFirstDataRow(path + ", line " + firstDataRow.number(), firstDataRow.fields(), profiles);
        }
        fieldIndexes = IntStream.range(0, header.size())
                .filter(index -> options.hasNoHeader()
                        || !header.get(index).isBlank()
                        || profiles.get(index).hasOnlyNonFiniteValues()
                        || !inferType(index).equals(DataType.UNKNOWN))
                .toArray();
        for (int index : fieldIndexes) {
            String name = options.hasNoHeader() ? "" : header.get(index).strip();
            columns.add(new CopyColumn(name.isEmpty() ? "column_" + (index + 1) : name, inferType(index), true));
        }
    }

    @Override
    public String getName() {
        return path.toString();
    }

    @Override
    public boolean hasColumnNames() {
        return !options.hasNoHeader();
    }

    @Override
    public List<CopyColumn> getColumns() {
        return List.copyOf(columns);
    }

    @Override
    public OutlineEvidence getOutlineEvidence(int columnIndex) {
        return profiles.get(fieldIndexes[columnIndex]).outline;
    }

    @Override
    public List<DataType> getBatchTypes(List<CopyColumn> targets) {
        return targets.stream().map(CopyColumn::type).toList();
    }

    @Override
    public void readBatches(List<CopyColumn> targets, BatchSink sink) throws IOException {
        requireUnambiguousExtraFields();
        List<FieldConverter> converters = new ArrayList<>();
        BitSet textFields = new BitSet();
        BitSet typedFields = new BitSet();
        for (CopyColumn target : targets) {
            (Casts.isString(target.type().kind()) ? textFields : typedFields).set(fieldIndexes[converters.size()]);
            try {
                converters.add(createConverter(target, fieldIndexes[converters.size()]));
            } catch (LoadException | SqlException exception) {
                throw new LoadException(
                        "%s, column \"%s\": %s".formatted(path, target.name(), exception.getMessage()), exception);
            }
        }
        boolean hasEmptyStrings = hasEmptyStrings(textFields, typedFields);
        BitSet emptyStringFields = hasEmptyStrings ? textFields : new BitSet();
        visitRows("Loading", records -> isBlankData(records, emptyStringFields), records -> {
            for (int index = 0; index < fieldIndexes.length; index++) {
                converters.get(index).appendField(records, fieldIndexes[index], hasEmptyStrings);
            }
            batchBytes += records.getRecordLength();
            if (++batchRowCount == Batch.MAX_ROW_COUNT || batchBytes > MAX_BATCH_BYTES) {
                emitBatch(converters, sink);
            }
        });
        emitBatch(converters, sink);
    }

    /** Returns whether {@code ""} in a text column is an empty string, and not NULL. Throws if the file leaves that open. */
    private boolean hasEmptyStrings(BitSet textFields, BitSet typedFields) throws LoadException {
        if ("".equals(options.nullText())) {
            if (options.keepsEmptyStrings()) {
                throw new LoadException("--keep-empty-strings contradicts --null ''; pass only one of them");
            }
            return false;
        }
        if (options.keepsEmptyStrings() || !quoting.mayQuoteNulls(textFields, typedFields)) {
            return true;
        }
        if (listSimilarFiles().stream().anyMatch(file -> file.quoting.quotesNulls(textFields, typedFields))) {
            return false;
        }
        if (quoting.hasAmbiguousField(textFields, typedFields)) {
            throw new LoadException(path
                    + " quotes every field, so \"\" in a text column could be NULL or an empty string;"
                    + " pass --null '' for NULL, or --keep-empty-strings");
        }
        return true;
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

    private long getFirstLineNumber() {
        return hasColumnNames() ? layout.firstRow().number() + 1 : Objects.requireNonNullElse(options.headerLine(), 1);
    }

    private void visitRows(String verb, Predicate<CsvRecords> blankFilter, RowVisitor visitor) throws IOException {
        long firstLineNumber = getFirstLineNumber();
        List<String> header = foldNames(layout.firstRow().fields());
        RepeatedTitles titles = new RepeatedTitles(path, layout.titles());
        try (CsvRecords records = new CsvRecords(path, layout.delimiter(), context, verb)) {
            long emptyRowCount = 0;
            long resultRowCount = 0;
            while (records.readRecord(blankFilter)) {
                if (records.getLineNumber() < firstLineNumber || isFooter(records)) {
                    continue;
                }
                emptyRowCount += records.getSkippedRowCount();
                if (records.getSkippedRowCount() > 0
                        && isSqlPlusFooter(records, Range.closedOpen(resultRowCount, resultRowCount + emptyRowCount))) {
                    emptyRowCount = 0;
                    resultRowCount = 0;
                } else if (repeatsHeader(records, header)) {
                    titles.observeHeader();
                } else if (!titles.trySkipRow(records)) {
                    if (firstWidth == null) {
                        firstWidth = new RowWidth(records.getLineNumber(), records.getFieldCount());
                    }
                    requireFieldCount(records, firstWidth);
                    visitor.visitRow(records);
                    resultRowCount++;
                }
            }
        }
        titles.requireNoPendingTitle();
    }

    /**
     * Returns whether a record of blank fields, some of them quoted, is data. Writers quote the NULL of a single column, which
     * would be an empty line otherwise. Among several columns, quotes outside of {@code textFields} show an empty row from a
     * writer that quotes every field.
     */
    private boolean isBlankData(CsvRecords records, BitSet textFields) {
        return records.getFieldCount() == profiles.size()
                && (profiles.size() == 1
                        || IntStream.range(0, profiles.size())
                                .filter(records::isQuoted)
                                .allMatch(textFields::get));
    }

    /** Like {@link #isBlankData}, before the columns' types are known. */
    private boolean profileBlankRow(CsvRecords records) {
        if (records.getLineNumber() >= getFirstLineNumber() && records.getFieldCount() == profiles.size()) {
            quoting.observeRow(records, isPadded);
        }
        return isBlankData(records, new BitSet());
    }

    private static boolean isFooter(CsvRecords records) {
        return !records.isMissing(0)
                && records.getBytes()[records.getStart(0)] == '('
                && !records.hasValueFrom(1)
                && ROW_COUNT_FOOTER.matcher(records.getField(0)).matches();
    }

    /** A log may have the same text as data, so the footer must state one of {@code rowCounts}. An empty row may be a NULL. */
    private static boolean isSqlPlusFooter(CsvRecords records, Range<Long> rowCounts) {
        Matcher footer = SQLPLUS_FOOTER.matcher(records.getField(0).strip());
        return footer.matches() && !records.hasValueFrom(1) && rowCounts.contains(Long.parseLong(footer.group(1)));
    }

    /** Returns whether the record is the header of another file that was appended to this one. */
    private boolean repeatsHeader(CsvRecords records, List<String> header) throws LoadException {
        boolean startsWithDigit = !records.isMissing(0) && Character.isDigit(records.getBytes()[records.getStart(0)]);
        if (!hasColumnNames()
                || (startsWithDigit && !hasNumberedName)
                || !header.contains(foldName(records.getField(0)))) {
            return false;
        }
        List<String> names = foldNames(records.getFields());
        if (!names.containsAll(header)) {
            return false;
        }
        if (header.size() > 1 && names.equals(header)) {
            return true;
        }
        throw new LoadException(records.getLocation()
                + (header.size() == 1
                        ? " repeats the header; remove it, or pass --no-header and --header-line with the first line of data"
                        : " is a header with other columns or another order; split the file there"));
    }

    private static List<String> foldNames(List<String> names) {
        return names.stream().map(CsvFile::foldName).toList();
    }

    private static String foldName(String name) {
        return Ascii.toLowerCase(name.strip());
    }

    /** Empty fields beyond the header's may result from a delimiter in a value, unless all rows have them. */
    private void requireFieldCount(CsvRecords records, RowWidth expectedWidth) throws LoadException {
        boolean isShort = records.getFieldCount() < profiles.size() && !options.padsShortRows();
        if (isShort || records.hasValueFrom(profiles.size())) {
            throw new LoadException("%s has %s fields, but line %s has %s; %s"
                    .formatted(
                            records.getLocation(),
                            records.getFieldCount(),
                            layout.firstRow().number(),
                            profiles.size(),
                            isShort
                                    ? "if the missing fields are the last ones, pass --pad-rows"
                                    : "put values that contain the delimiter in quotes, or pass --delimiter"));
        }
        if (records.getFieldCount() != expectedWidth.fieldCount()
                && Math.max(records.getFieldCount(), expectedWidth.fieldCount()) > profiles.size()) {
            throw new LoadException(
                    "%s has %s fields, but line %s has %s; put values that contain the delimiter in quotes, or end all rows alike"
                            .formatted(
                                    records.getLocation(),
                                    records.getFieldCount(),
                                    expectedWidth.lineNumber(),
                                    expectedWidth.fieldCount()));
        }
    }

    private void requireUnambiguousExtraFields() throws LoadException {
        if (firstWidth == null || firstWidth.fieldCount() <= profiles.size()) {
            return;
        }
        for (CsvFile other : listSimilarFiles()) {
            if (other.firstWidth != null && other.firstWidth.fieldCount() < firstWidth.fieldCount()) {
                throw new LoadException(
                        "%s, line %s has %s fields, but the rows of %s have %s; put values that contain the delimiter in quotes, or load the files separately"
                                .formatted(
                                        path,
                                        firstWidth.lineNumber(),
                                        firstWidth.fieldCount(),
                                        other.path,
                                        other.firstWidth.fieldCount()));
            }
        }
        if (!options.padsShortRows() && listSimilarFiles().stream().noneMatch(file -> file.hasUnshiftedRow)) {
            throw new LoadException(
                    "%s, line %s has %s fields, but line %s has %s; put values that contain the delimiter in quotes, or pass --pad-rows if the rows only end with a delimiter"
                            .formatted(
                                    path,
                                    firstWidth.lineNumber(),
                                    firstWidth.fieldCount(),
                                    layout.firstRow().number(),
                                    profiles.size()));
        }
    }

    /** Returns whether two adjacent fields may be the parts of one value. Either part may be empty. */
    private boolean mayHaveSplitValue(CsvRecords records) {
        return IntStream.range(1, profiles.size())
                .anyMatch(index -> !records.isQuoted(index - 1) && !records.isQuoted(index));
    }

    private void profileRow(CsvRecords records) throws LoadException {
        quoting.observeRow(records, isPadded);
        hasUnshiftedRow = hasUnshiftedRow || (records.getFieldCount() > profiles.size() && !mayHaveSplitValue(records));
        for (int index = 0; index < profiles.size(); index++) {
            ColumnProfile profile = profiles.get(index);
            if (profile.needsValues() && !records.isMissing(index)) {
                profile.observeValue(
                        records.getBytes(), records.getStart(index), records.getEnd(index), records.getLineNumber());
                if (records.isTextFormula(index)) {
                    profile.markAsCode();
                }
            }
        }
        if (firstDataRow == null) {
            firstDataRow = new CsvLayout.Line(records.getLineNumber(), records.getFields());
        }
        SummaryRows.requireDataRow(records, profiles);
        summaryRows.observeRow(records, profiles);
    }

    private DataType inferType(int fieldIndex) {
        ColumnProfile profile = profiles.get(fieldIndex);
        Set<DecimalMark> candidates =
                profile.decimalMarks.getCandidates(findPreferredMarks(fieldIndex, DataType.NUMERIC));
        DecimalMark mark = candidates.contains(DecimalMark.POINT) ? DecimalMark.POINT : DecimalMark.COMMA;
        return profile.inferType(Objects.requireNonNullElse(options.decimalMark(), mark), options.dateOrder());
    }

    private FieldConverter createConverter(CopyColumn target, int fieldIndex) throws LoadException {
        ColumnProfile profile = profiles.get(fieldIndex);
        DataType type = target.type();
        if (Casts.isString(type.kind())) {
            profile.findTextReason()
                    .or(() ->
                            Optional.of("if it has dates, pass --date-order").filter(_ -> profile.hasUncertainDates()))
                    .ifPresent(reason -> context.sendNotice(
                            "%s: column \"%s\" is loaded as text; %s".formatted(path, target.name(), reason)));
            return new FieldConverter(target, null, !isPadded, context);
        }
        Convention convention = switch (type.kind()) {
            case SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE ->
                options.decimalMark() != null
                        ? options.decimalMark()
                        : profile.decimalMarks.chooseConvention(findPreferredMarks(fieldIndex, type), "--decimal-mark");
            case DATE, TIMESTAMP, TIMESTAMPTZ ->
                options.dateOrder() != null
                        ? options.dateOrder().toStatedConvention()
                        : inferDateConvention(fieldIndex);
            default -> null;
        };
        boolean isVerbatim = !DecimalMark.COMMA.equals(convention) && profile.isCanonicalFor(type);
        if (isVerbatim && convention instanceof DecimalMark && profile.hasNumbers()) {
            context.requireSingleUnit(target.name(), "");
        }
        return new FieldConverter(target, convention, isVerbatim, context);
    }

    private Convention inferDateConvention(int fieldIndex) throws LoadException {
        ColumnProfile profile = profiles.get(fieldIndex);
        Set<DateOrder> preferred =
                findSharedConventions(DateOrder.class, findSameColumns(fieldIndex), other -> other.dateOrders);
        DateOrder order = profile.dateOrders.chooseConvention(preferred, "--date-order");
        if (profile.needsValues()) {
            return order;
        }
        // The profile omits later values, which may be ambiguous.
        Set<DateOrder> candidates = profile.dateOrders.getCandidates(preferred);
        return text -> DateOrder.normalizeUnambiguousText(text, candidates);
    }

    /**
     * Returns the readings of 1.234 or 1,234 in a column that does not decide it. Another column can show that the
     * character is a decimal mark. It cannot show that a point separates thousands, because programs write coordinates
     * with a decimal point beside amounts with a decimal comma.
     */
    private Set<DecimalMark> findPreferredMarks(int fieldIndex, DataType type) {
        ColumnProfile profile = profiles.get(fieldIndex);
        Set<DecimalMark> columnMarks =
                findSharedConventions(DecimalMark.class, findSameColumns(fieldIndex), other -> other.decimalMarks);
        Set<DecimalMark> fileMarks = findSharedConventions(DecimalMark.class, profiles, other -> other.decimalMarks);
        boolean hasDecimalPoint = fileMarks.equals(Set.of(DecimalMark.POINT));
        boolean allowsFraction = FieldConverter.getMaxScale(type) >= DecimalMark.GROUP_LENGTH;
        if (columnMarks.size() == 1) {
            return columnMarks;
        }
        if (profile.hasComma()) {
            return (hasDecimalPoint ? layout.delimiter() == ',' : allowsFraction) ? fileMarks : columnMarks;
        }
        boolean isPlainCsv = layout.delimiter() == ','
                && profiles.size() > 1
                && fileMarks.contains(DecimalMark.POINT)
                && profiles.stream().noneMatch(ColumnProfile::suggestsDecimalComma);
        return allowsFraction && !profile.hasInteger() && (hasDecimalPoint || isPlainCsv)
                ? Set.of(DecimalMark.POINT)
                : columnMarks;
    }

    private List<ColumnProfile> findSameColumns(int fieldIndex) {
        return listSimilarFiles().stream()
                .map(file -> file.profiles.get(fieldIndex))
                .toList();
    }

    /** Returns all files of the load that have this file's delimiter and header. */
    private List<CsvFile> listSimilarFiles() {
        List<CsvFile> files = new ArrayList<>();
        for (SourceFile file : context.getFiles()) {
            if (file instanceof CsvFile other
                    && other.layout.delimiter() == layout.delimiter()
                    && other.layout.firstRow().fields().equals(layout.firstRow().fields())) {
                files.add(other);
            }
        }
        return files;
    }

    /** Returns the conventions that fit all of {@code profiles}. Text has no decimal mark. */
    private static <C extends Enum<C> & Convention> Set<C> findSharedConventions(
            Class<C> conventionClass,
            List<ColumnProfile> profiles,
            Function<ColumnProfile, ConventionEvidence<C>> evidence) {
        Set<C> shared = EnumSet.allOf(conventionClass);
        profiles.stream()
                // A column of dates counts as text if it also has infinity or a date such as 20240131.
                .filter(profile -> profile.hasTypedValues() || conventionClass.equals(DateOrder.class))
                .map(evidence)
                .forEach(column -> shared.removeIf(convention -> !column.isPossible(convention)));
        return shared;
    }
}
