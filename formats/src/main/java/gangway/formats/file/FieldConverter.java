package gangway.formats.file;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.math.DoubleMath;
import gangway.columnar.DataType;
import gangway.columnar.Gatherer;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.expression.kernel.Casts;
import gangway.expression.text.OutputBuffer;
import gangway.expression.text.TextCodec;
import gangway.expression.value.DateTimes;
import gangway.expression.value.Integers;
import gangway.expression.value.TimeZones;
import gangway.expression.value.ValueErrors;
import gangway.formats.CopyColumn;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Converts the text of one column to the type of a table's column. It refuses a value that the type would change. */
final class FieldConverter {
    private static final Pattern TIME_OF_DAY = Pattern.compile("\\d\\d?:[\\d:.]+( ?[AaPp][Mm])?");
    private static final Pattern COMMA_BETWEEN_DIGITS = Pattern.compile("\\d,\\d");
    private static final Pattern FIELD_WITHOUT_UNIT =
            Pattern.compile("(?i)^[-+]?\\d+\\h++\\d[\\d.]*+\\h*+[a-z]|[a-z]\\h*+\\d[\\d.]*+$");
    private static final Pattern UNSIGNED_TIME_AFTER_NEGATIVE_DAYS = Pattern.compile("^-\\d+\\h++\\d+:");
    private static final Pattern NANOSECONDS = Pattern.compile("(?<=:\\d\\d\\.\\d{6})\\d+");
    private static final Pattern OTHER_ISO_DATE = Pattern.compile("\\d{8}|\\d{4,}-\\d\\d-\\d\\d.*|(?i:[-+]?infinity)");
    private static final Pattern SUFFIXED_ISO_DATE = Pattern.compile("\\d{4,}-\\d\\d-\\d\\d.+");
    private static final Pattern LOCAL_ISO_TIMESTAMP = Pattern.compile("[-\\d]+[T ][\\d:.]+");
    private static final TextCodec UTC_CODEC =
            TextCodec.forType(DataType.TIMESTAMPTZ, LoadContext.createSession("UTC"));
    private static final TextCodec OFFSET_CODEC =
            TextCodec.forType(DataType.TIMESTAMPTZ, LoadContext.createSession("Etc/GMT+1"));

    /** SQL reads the offset of UTC+2 as west of Greenwich, and nearly everyone else as east. */
    static final Pattern POSIX_ZONE = Pattern.compile("(?<![/\\pL])\\pL{3,} ?[-+][0:]*[1-9]");

    /** Spreadsheets round an integer of this many digits to scientific notation. */
    private static final int SPREADSHEET_EXPONENT_DIGITS = 12;

    /** The {@code %g} of C and awk rounds to this many significant digits. */
    private static final int PRINTF_PRECISION = 6;

    private final LoadContext context;
    private final CopyColumn target;
    private final TextCodec codec;
    private final VectorBuilder builder;
    private final @Nullable Convention convention;
    private final boolean isVerbatim;
    private final boolean isString;
    /** Null unless the type is an array of elements other than text. */
    private final @Nullable FieldConverter elementConverter;

    /** With {@code isVerbatim}, fields go to the type's codec without being trimmed or normalized. */
    FieldConverter(CopyColumn target, @Nullable Convention convention, boolean isVerbatim, LoadContext context) {
        this(target, convention, isVerbatim, element -> createForText(element, context), context);
    }

    private FieldConverter(
            CopyColumn target,
            @Nullable Convention convention,
            boolean isVerbatim,
            Function<CopyColumn, FieldConverter> elementConverterFactory,
            LoadContext context) {
        this.context = context;
        this.target = target;
        this.convention = convention;
        this.isVerbatim = isVerbatim;
        isString = Casts.isString(target.type().kind());
        codec = TextCodec.forType(target.type(), context.getSession());
        builder = new VectorBuilder(target.type());
        DataType elementType = target.type().elementType();
        elementConverter = elementType == null || Casts.isString(elementType.kind())
                ? null
                : elementConverterFactory.apply(new CopyColumn(target.name(), elementType, true));
    }

    /** Creates a converter for text that has no profile, so that only an option decides between two readings. */
    static FieldConverter createForText(CopyColumn target, LoadContext context) {
        FileOptions options = context.options;
        Convention convention = switch (target.type().kind()) {
            case SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE ->
                options.decimalMark() != null ? options.decimalMark() : text -> normalizeSqlNumber(text, target.type());
            case DATE, TIMESTAMP, TIMESTAMPTZ ->
                options.dateOrder() != null
                        ? options.dateOrder().toStatedConvention()
                        : FieldConverter::normalizeUnambiguousDate;
            default -> null;
        };
        return new FieldConverter(target, convention, /* isVerbatim= */ false, context);
    }

    /** Creates a converter for values of {@code source}. The options describe text, so they apply only to that and to lists of it. */
    static FieldConverter createForValues(DataType source, CopyColumn target, LoadContext context) {
        if (Objects.requireNonNullElse(source.elementType(), source).kind() == TypeKind.TEXT) {
            return createForText(target, context);
        }
        Convention convention = switch (target.type().kind()) {
            case SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE -> DecimalMark.POINT;
            case DATE, TIMESTAMP, TIMESTAMPTZ -> FieldConverter::normalizeUnambiguousDate;
            default -> null;
        };
        return new FieldConverter(
                target,
                convention,
                /* isVerbatim= */ false,
                element -> createForValues(source, element, context),
                context);
    }

    private static @Nullable String normalizeSqlNumber(String text, DataType type) {
        boolean mayHaveGroups = text.contains(".")
                && getMaxScale(type) < DecimalMark.GROUP_LENGTH
                && DecimalMark.COMMA.normalizeText(text) != null;
        if (text.contains(",") || mayHaveGroups) {
            throw ValueErrors.createInvalidParameter("this number needs --decimal-mark");
        }
        return DecimalMark.POINT.normalizeText(text);
    }

    private static @Nullable String normalizeUnambiguousDate(String text) {
        return DateOrder.normalizeUnambiguousText(text, List.of(DateOrder.values()));
    }

    /** Returns the most fractional digits that {@code type} holds. */
    static int getMaxScale(DataType type) {
        return type.hasFixedScale() || Integers.isInteger(type.kind()) ? Math.max(type.scale(), 0) : Integer.MAX_VALUE;
    }

    VectorBuilder getBuilder() {
        return builder;
    }

    void appendField(CsvRecords records, int fieldIndex, boolean hasEmptyStrings) throws LoadException {
        try {
            boolean isMissing = records.isMissing(fieldIndex);
            if (isVerbatim && !isMissing) {
                codec.parseInto(records.getBytes(), records.getStart(fieldIndex), records.getEnd(fieldIndex), builder);
            } else if (isString && hasEmptyStrings && isEmptyString(records, fieldIndex)) {
                builder.appendValue("");
            } else if (isString
                    && !target.isNullable()
                    && records.getField(fieldIndex).isBlank()) {
                if (!context.options.keepsEmptyStrings()) {
                    throw new SqlException(
                            SqlState.NOT_NULL_VIOLATION,
                            "the column is NOT NULL, but the value is missing; pass --keep-empty-strings to store an empty string");
                }
                builder.appendValue("");
            } else if (isMissing) {
                appendEmpty();
            } else {
                appendText(records.getField(fieldIndex));
            }
        } catch (SqlException exception) {
            throw createValueError(records.getLocation(), records.getField(fieldIndex), exception);
        }
    }

    private boolean isEmptyString(CsvRecords records, int fieldIndex) {
        return records.mayBeEmptyString(fieldIndex)
                && (isVerbatim
                        ? records.getStart(fieldIndex) == records.getEnd(fieldIndex)
                        : records.getField(fieldIndex).isBlank());
    }

    /** Converts the text form of each value, and returns a borrowed vector. {@code locator} describes a row index. */
    Vector convertVector(DataType type, Vector vector, int rowCount, IntFunction<String> locator) throws LoadException {
        DataType leafType = Objects.requireNonNullElse(type.elementType(), type);
        boolean hasFloats = leafType.getRepresentation() == TypeKind.Representation.DOUBLE;
        TextCodec sourceCodec = TextCodec.forType(hasFloats ? leafType : type, context.getSession());
        OutputBuffer field = new OutputBuffer();
        builder.clear();
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (isString && vector.isNull(rowIndex)) {
                builder.appendValue(null);
                continue;
            }
            field.truncate(0);
            if (!vector.isNull(rowIndex)) {
                if (hasFloats) {
                    field.writeUtf8(formatFloats(requireNonNull(Values.getValue(type, vector, rowIndex)), sourceCodec));
                } else {
                    sourceCodec.formatRow(vector, rowIndex, field);
                }
            }
            try {
                appendText(field.toString());
            } catch (SqlException exception) {
                throw createValueError(locator.apply(rowIndex), field.toString(), exception);
            }
        }
        return builder.build();
    }

    /** Formats a float or a list of them. A whole number gets all of its digits, which its shortest form would replace by zeros. */
    private String formatFloats(Object value, TextCodec floatCodec) {
        if (value instanceof List<?> elements) {
            return elements.stream()
                    .map(element -> element == null ? "NULL" : formatFloats(element, floatCodec))
                    .collect(Collectors.joining(",", "{", "}"));
        }
        double number = (Double) value;
        if (number == 0 || !DoubleMath.isMathematicalInteger(number)) {
            return floatCodec.formatValue(value);
        }
        // A real holds the double 1e23 by its shortest form, as it holds 0.1.
        boolean isRealTarget = Objects.requireNonNullElse(target.type().elementType(), target.type())
                        .kind()
                == TypeKind.REAL;
        return (isRealTarget ? BigDecimal.valueOf(number) : new BigDecimal(number)).toPlainString();
    }

    /** Returns a borrowed vector with {@code text} in each row. A null {@code text} is NULL. */
    Vector convertConstant(@Nullable String text, int rowCount, String location) throws LoadException {
        builder.clear();
        try {
            if (text == null) {
                appendEmpty();
            } else if (isString) {
                builder.appendValue(codec.parseValue(text));
            } else {
                appendText(text);
            }
        } catch (SqlException exception) {
            throw createValueError(location, Objects.toString(text, ""), exception);
        }
        return new Gatherer(target.type()).gather(builder.build(), new int[rowCount], rowCount);
    }

    private LoadException createValueError(String location, String field, SqlException exception) {
        String reason = exception.getError().message().replaceFirst("(?s):? \".*\"", "");
        return new LoadException(
                "%s, column \"%s\": %s: %s".formatted(location, target.name(), reason, LoadException.quoteText(field)),
                exception);
    }

    private void appendEmpty() {
        if (!target.isNullable()) {
            throw new SqlException(SqlState.NOT_NULL_VIOLATION, "the column is NOT NULL, but the value is missing");
        }
        builder.appendValue(null);
    }

    private void appendText(String field) {
        String text = CharMatcher.whitespace().trimFrom(field);
        if (isString ? text.isEmpty() : ColumnProfile.NULL_MARKERS.contains(text)) {
            appendEmpty();
            return;
        }
        String normalized = convention == null ? text : convention.normalizeText(text);
        TypeKind kind = target.type().kind();
        if (normalized == null
                && !(kind.hasDate() ? OTHER_ISO_DATE : ColumnProfile.NON_FINITE)
                        .matcher(text)
                        .matches()) {
            throw ValueErrors.createInvalidText(kind, text);
        }
        if (normalized == null && POSIX_ZONE.matcher(text).find()) {
            throw ValueErrors.createInvalidParameter(
                    "the sign of an offset after a zone's name has two readings; write only the offset, as in +02:00");
        }
        builder.appendValue(
                switch (kind) {
                    case SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE -> {
                        context.requireSingleUnit(target.name(), DecimalMark.getUnit(text));
                        yield normalized == null ? parseNonFinite(text) : parseNumber(normalized);
                    }
                    case DATE, TIME, TIMESTAMP, TIMESTAMPTZ ->
                        parseDateTime(Objects.requireNonNullElse(normalized, text));
                    case INTERVAL -> {
                        if (DecimalMark.POINT.normalizeText(text) != null) {
                            throw ValueErrors.createInvalidParameter("an interval needs a unit");
                        }
                        // SQL reads 7,5 h as 7 days and 5 hours.
                        if (COMMA_BETWEEN_DIGITS.matcher(text).find()) {
                            throw ValueErrors.createInvalidParameter("an interval needs a decimal point, not a comma");
                        }
                        // SQL reads 7h30 as 7 hours and 30 seconds, and 1 200 h as 1 day and 200 hours.
                        if (FIELD_WITHOUT_UNIT.matcher(text).find()) {
                            throw ValueErrors.createInvalidParameter("each field of an interval needs a unit");
                        }
                        // The SQL standard applies the sign of -1 2:03:04 to its time too, and PostgreSQL does not.
                        if (UNSIGNED_TIME_AFTER_NEGATIVE_DAYS.matcher(text).find()) {
                            throw ValueErrors.createInvalidParameter("the time after negative days needs its own sign");
                        }
                        yield codec.parseValue(text);
                    }
                    case ARRAY -> parseArray(text);
                    default -> codec.parseValue(text);
                });
    }

    private Object parseArray(String text) {
        if (elementConverter == null) {
            return codec.parseValue(text);
        }
        List<@Nullable Object> elements = new ArrayList<>();
        for (Object element : (List<?>) TextCodec.forType(DataType.ofArray(DataType.TEXT), context.getSession())
                .parseValue(text)) {
            VectorBuilder value = elementConverter.builder;
            value.clear();
            elementConverter.appendText(Objects.toString(element, ""));
            elements.add(Values.getValue(value.getType(), value.build(), 0));
        }
        return elements;
    }

    private Object parseNonFinite(String text) {
        if (target.type().getRepresentation() != TypeKind.Representation.DOUBLE) {
            throw ValueErrors.createInvalidParameter(
                    "type %s has no NaN or infinity; pass --null if the text marks a missing value, or create the table with a double precision column"
                            .formatted(target.type()));
        }
        return codec.parseValue(text);
    }

    private Object parseNumber(String text) {
        DataType type = target.type();
        BigDecimal literal = new BigDecimal(text);
        if (Integers.isInteger(type.kind()) && mayBeRounded(literal)) {
            throw ValueErrors.createInvalidParameter(
                    "an integer whose exponent omits its last digits may be rounded; export all digits, or load into a numeric column");
        }
        BigDecimal number = literal.stripTrailingZeros();
        if (number.scale() > getMaxScale(type)) {
            throw createLossError(number.scale() + " fractional digits");
        }
        Object value = codec.parseValue(getMaxScale(type) == Integer.MAX_VALUE ? text : number.toPlainString());
        // A float holds a decimal if it prints as that decimal, in its shortest form or with as many digits.
        if (value instanceof Double approximation
                && new BigDecimal(codec.formatValue(value)).compareTo(number) != 0
                && new BigDecimal(approximation, new MathContext(number.precision(), RoundingMode.HALF_EVEN))
                                .compareTo(number)
                        != 0) {
            throw createLossError(number.precision() + " significant digits");
        }
        return value;
    }

    private static boolean mayBeRounded(BigDecimal literal) {
        return literal.scale() < 0
                && (literal.precision() >= PRINTF_PRECISION
                        || literal.precision() - literal.scale() >= SPREADSHEET_EXPONENT_DIGITS);
    }

    private Object parseDateTime(String field) {
        DataType type = target.type();
        String text = NANOSECONDS.matcher(field).replaceFirst("");
        if (type.kind() == TypeKind.TIME && !TIME_OF_DAY.matcher(text).matches()) {
            throw ValueErrors.createInvalidText(type.kind(), text);
        }
        long value = (Long) codec.parseValue(text);
        if (type.precision() != DataType.UNSPECIFIED && value != parseAs(type.kind(), text)) {
            throw createLossError("the fraction of a second");
        }
        if (type.kind() == TypeKind.DATE
                && (text.contains(":") || SUFFIXED_ISO_DATE.matcher(text).matches())
                && DateTimes.getTimeOfDay(parseAs(TypeKind.TIMESTAMP, text)) != 0) {
            throw createLossError("the time of day");
        }
        if (type.kind() == TypeKind.TIMESTAMP && hasZone(text)) {
            long instant = parseAs(TypeKind.TIMESTAMPTZ, text);
            int offsetSeconds = TimeZones.getOffsetSeconds(instant, TimeZones.parseSetting(context.options.timeZone()));
            if (value - instant != offsetSeconds * DateTimes.MICROS_PER_SECOND) {
                throw createLossError("an offset other than that of --time-zone");
            }
        }
        return value;
    }

    /** The suffix of an ISO date may have any spelling of SQL. It has a zone if the session's zone does not change its instant. */
    private static boolean hasZone(String text) {
        return SUFFIXED_ISO_DATE.matcher(text).matches()
                ? !LOCAL_ISO_TIMESTAMP.matcher(text).matches()
                        && UTC_CODEC.parseValue(text).equals(OFFSET_CODEC.parseValue(text))
                : DateOrder.ZONED_TIME.matcher(text).find();
    }

    private long parseAs(TypeKind kind, String text) {
        return (Long) TextCodec.forType(DataType.of(kind), context.getSession()).parseValue(text);
    }

    private SqlException createLossError(String lostPart) {
        return ValueErrors.createInvalidParameter(
                "type %s cannot hold %s; change the column's type or the value".formatted(target.type(), lostPart));
    }
}
