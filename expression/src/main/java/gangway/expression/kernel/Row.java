package gangway.expression.kernel;

import static java.util.Objects.requireNonNull;

import gangway.columnar.DataType;
import gangway.columnar.Interval;
import gangway.columnar.Values;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import gangway.expression.SessionValues;
import gangway.expression.text.JsonbSortKeys;
import gangway.expression.text.TextCodec;
import gangway.expression.value.TimeZones;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The boxed arguments of one call of a {@link RowFunction}. One instance serves all rows of a call site. */
public final class Row {
    private final List<Expression> arguments;
    private final EvaluationContext context;
    private final @Nullable Object[] values;
    private final @Nullable TextCodec[] codecs;
    private @Nullable ZoneId zone;
    private @Nullable Object cacheKey;
    private @Nullable Object cacheValue;

    public Row(List<Expression> arguments, EvaluationContext context) {
        this.arguments = arguments;
        this.context = context;
        values = new Object[arguments.size()];
        codecs = new TextCodec[arguments.size()];
    }

    public void setValue(int index, @Nullable Object value) {
        values[index] = value;
    }

    public int getCount() {
        return values.length;
    }

    public DataType getType(int index) {
        return arguments.get(index).type();
    }

    public boolean isNull(int index) {
        return values[index] == null;
    }

    public @Nullable Object getValue(int index) {
        return values[index];
    }

    /** Returns a copy of all values. */
    public List<@Nullable Object> getValues() {
        return new ArrayList<@Nullable Object>(Arrays.<@Nullable Object>asList(values));
    }

    public boolean getBoolean(int index) {
        return (Boolean) requireNonNull(values[index]);
    }

    public int getInt(int index) {
        return (int) getLong(index);
    }

    /** Returns an optional argument, or {@code defaultValue} if the call omits it. */
    public int getInt(int index, int defaultValue) {
        return index < values.length ? getInt(index) : defaultValue;
    }

    public long getLong(int index) {
        return (Long) requireNonNull(values[index]);
    }

    public double getDouble(int index) {
        return (Double) requireNonNull(values[index]);
    }

    public BigDecimal getNumeric(int index) {
        return (BigDecimal) requireNonNull(values[index]);
    }

    public String getText(int index) {
        return (String) requireNonNull(values[index]);
    }

    /** Returns an optional argument, or {@code defaultValue} if the call omits it. */
    public String getText(int index, String defaultValue) {
        return index < values.length ? getText(index) : defaultValue;
    }

    public Interval getInterval(int index) {
        return (Interval) requireNonNull(values[index]);
    }

    @SuppressWarnings("unchecked") // Values defines an array as a list of boxed values.
    public List<@Nullable Object> getArray(int index) {
        return (List<@Nullable Object>) requireNonNull(values[index]);
    }

    /** Returns the output text of a non-null argument of any type. */
    public String formatValue(int index) {
        TextCodec codec = codecs[index];
        if (codec == null) {
            codec = TextCodec.forType(getType(index), getSession());
            codecs[index] = codec;
        }
        return codec.formatValue(requireNonNull(values[index]));
    }

    /** Compares two values that have the type of the first argument, or of its elements, with NULL last. */
    public int compareValues(@Nullable Object left, @Nullable Object right) {
        return JsonbSortKeys.isRequiredFor(getType(0))
                ? Values.compareValues(JsonbSortKeys.encodeValue(left), JsonbSortKeys.encodeValue(right))
                : Values.compareValues(left, right);
    }

    public EvaluationContext getContext() {
        return context;
    }

    public SessionValues getSession() {
        return context.getSession();
    }

    /** Returns the session's time zone. */
    public ZoneId getZone() {
        if (zone == null) {
            zone = TimeZones.parseSetting(getSession().timeZone());
        }
        return zone;
    }

    /** Returns {@code compiler}'s result for {@code key}, reused while consecutive rows have an equal key. */
    @SuppressWarnings("unchecked") // A call site always passes the same compiler.
    public <K, V> V getCompiled(K key, Function<K, V> compiler) {
        if (cacheValue == null || !key.equals(cacheKey)) {
            cacheValue = compiler.apply(key);
            cacheKey = key;
        }
        return (V) cacheValue;
    }
}
