package gangway.expression.kernel;

import static java.util.Objects.requireNonNull;

import gangway.columnar.DataType;
import gangway.columnar.DoubleVector;
import gangway.columnar.Interval;
import gangway.columnar.IntervalVector;
import gangway.columnar.LongVector;
import gangway.columnar.ObjectVector;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.expression.Checkpoints;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import gangway.expression.SessionValues;
import gangway.expression.text.OutputBuffer;
import gangway.expression.text.SortKeys;
import gangway.expression.text.TextCodec;
import gangway.expression.text.TextRows;
import gangway.expression.text.Utf8Slice;
import gangway.expression.text.Utf8Text;
import gangway.expression.value.TimeZones;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of one call of a function. They are read in place from their vectors, and boxed only on request. One
 * instance serves all rows of a call site.
 */
public final class Row {
    /** One call can take milliseconds, and later grants on the worker may be waiting for a canceled query to exit. */
    private static final int CHECKPOINT_ROW_COUNT = 16;
    /** The host counts this much for every call site in advance. */
    private static final long UNRESERVED_RESULT_BYTES = 32 << 10;

    private static final long MAX_RESULT_BYTES = 256 << 20;

    private final List<Expression> arguments;
    private final EvaluationContext context;
    private final DataType[] types;
    private final Utf8Slice[] texts;
    private final TextRows[] textRows;
    private final @Nullable Object[] values;

    /** For each element of {@link #values}, the last {@link #callCount} at which it is valid. */
    private final long[] lastValidCalls;

    private final @Nullable TextCodec[] codecs;
    private Vector[] vectors = {};
    private int rowIndex;
    private long callCount;
    private int stepCount;
    private long resultCapacityBytes = UNRESERVED_RESULT_BYTES;
    private boolean isResultNull;
    private @Nullable ZoneId zone;
    private @Nullable Object cacheKey;
    private @Nullable Object secondCacheKey;
    private @Nullable Object cacheValue;

    public Row(List<Expression> arguments, EvaluationContext context) {
        this.arguments = arguments;
        this.context = context;
        types = new DataType[arguments.size()];
        Arrays.setAll(types, index -> arguments.get(index).type());
        texts = new Utf8Slice[arguments.size()];
        Arrays.setAll(texts, _ -> new Utf8Slice());
        textRows = new TextRows[arguments.size()];
        values = new Object[arguments.size()];
        lastValidCalls = new long[arguments.size()];
        codecs = new TextCodec[arguments.size()];
    }

    public void setVectors(Vector[] newVectors) {
        vectors = newVectors;
        for (int index = 0; index < vectors.length; index++) {
            if (types[index].getRepresentation() == TypeKind.Representation.TEXT) {
                textRows[index] = TextRows.of(vectors[index]);
                texts[index].setRange(textRows[index].bytes(), 0, 0);
            }
        }
    }

    public void moveToRow(int newRowIndex) {
        selectRow(newRowIndex);
        if (callCount % CHECKPOINT_ROW_COUNT == 0) {
            context.checkpoint();
        }
    }

    /** Like {@link #moveToRow} without checkpoints, for a function whose time is linear in its input or that passes its own. */
    void selectRow(int newRowIndex) {
        callCount++;
        rowIndex = newRowIndex;
        isResultNull = false;
    }

    /** Makes room for the results of the current batch, which take {@code byteCount} bytes so far. */
    void reserveResults(long byteCount) {
        if (byteCount > resultCapacityBytes) {
            growResults(byteCount);
        }
    }

    private void growResults(long byteCount) {
        if (byteCount > MAX_RESULT_BYTES) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the values that a function returns for one batch of rows exceed %s bytes"
                            .formatted(MAX_RESULT_BYTES));
        }
        long capacityBytes = Math.min(byteCount + byteCount / 4, MAX_RESULT_BYTES);
        // The buffer grows by doubling.
        context.reserveMemory(2 * (capacityBytes - resultCapacityBytes));
        resultCapacityBytes = capacityBytes;
    }

    /** Makes the result of a {@link UnboxedKernels.TextFunction} NULL. */
    public void setResultNull() {
        isResultNull = true;
    }

    boolean isResultNull() {
        return isResultNull;
    }

    public int getCount() {
        return values.length;
    }

    public DataType getType(int index) {
        return types[index];
    }

    public boolean isNull(int index) {
        return vectors[index].isNull(rowIndex);
    }

    public @Nullable Object getValue(int index) {
        if (lastValidCalls[index] < callCount) {
            boxValue(index);
        }
        return values[index];
    }

    private void boxValue(int index) {
        // The time of one call can grow faster than an array or a long number.
        if (vectors[index] instanceof ObjectVector) {
            context.checkpoint();
        }
        TextRows rows = textRows[index];
        if (rows == null || isNull(index)) {
            values[index] = Values.getValue(types[index], vectors[index], rowIndex);
        } else {
            values[index] = Utf8Text.decodeValid(rows.bytes(), rows.getStart(rowIndex), rows.getEnd(rowIndex));
            countSteps(rows.getEnd(rowIndex) - rows.getStart(rowIndex));
        }
        lastValidCalls[index] = arguments.get(index) instanceof Expression.Constant ? Long.MAX_VALUE : callCount;
    }

    /** Returns a copy of all values. */
    public List<@Nullable Object> getValues() {
        List<@Nullable Object> copy = new ArrayList<>();
        for (int index = 0; index < getCount(); index++) {
            copy.add(getValue(index));
        }
        return copy;
    }

    public boolean getBoolean(int index) {
        return getLong(index) != 0;
    }

    public int getInt(int index) {
        return (int) getLong(index);
    }

    /** Returns an optional argument, or {@code defaultValue} if the call omits it. */
    public int getInt(int index, int defaultValue) {
        return index < values.length ? getInt(index) : defaultValue;
    }

    public long getLong(int index) {
        return ((LongVector) vectors[index]).values()[rowIndex];
    }

    public double getDouble(int index) {
        return ((DoubleVector) vectors[index]).values()[rowIndex];
    }

    public BigDecimal getNumeric(int index) {
        return (BigDecimal) requireNonNull(getValue(index));
    }

    public String getText(int index) {
        return (String) requireNonNull(getValue(index));
    }

    /** Returns an optional argument, or {@code defaultValue} if the call omits it. */
    public String getText(int index, String defaultValue) {
        return index < values.length ? getText(index) : defaultValue;
    }

    /** Returns a view of a string's bytes, which is valid until the next call with the same {@code index}. The caller may narrow it. */
    public Utf8Slice getUtf8(int index) {
        TextRows rows = textRows[index];
        Utf8Slice text = texts[index].setRange(rows.getStart(rowIndex), rows.getEnd(rowIndex));
        countSteps(text.getByteCount());
        return text;
    }

    /** Every row of a batch can refer to the same long value, so even a linear function needs checkpoints. */
    private void countSteps(int addedStepCount) {
        stepCount = Checkpoints.passIfDue(stepCount + addedStepCount);
    }

    public Interval getInterval(int index) {
        return ((IntervalVector) vectors[index]).getInterval(rowIndex);
    }

    @SuppressWarnings("unchecked") // Values defines an array as a list of boxed values.
    public List<@Nullable Object> getArray(int index) {
        return (List<@Nullable Object>) requireNonNull(getValue(index));
    }

    /** Returns the output text of a non-null argument of any type. */
    public String formatValue(int index) {
        return getCodec(index).formatValue(requireNonNull(getValue(index)));
    }

    public void formatValue(int index, OutputBuffer output) {
        if (types[index].kind() == TypeKind.TEXT || types[index].kind() == TypeKind.VARCHAR) {
            textRows[index].writeRow(rowIndex, output);
        } else {
            getCodec(index).formatRow(vectors[index], rowIndex, output);
        }
    }

    private TextCodec getCodec(int index) {
        TextCodec codec = codecs[index];
        if (codec == null) {
            codec = TextCodec.forType(getType(index), getSession());
            codecs[index] = codec;
        }
        return codec;
    }

    /** Compares two values that have the type of the first argument, or of its elements, with NULL last. */
    public int compareValues(@Nullable Object left, @Nullable Object right) {
        countSteps(left instanceof String text ? 1 + text.length() : 1);
        return Values.compareValues(SortKeys.encodeValue(getType(0), left), SortKeys.encodeValue(getType(0), right));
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

    /** Like the other overload, for a result that depends on two keys. */
    @SuppressWarnings("unchecked") // A call site always passes the same compiler.
    public <V> V getCompiled(String key, String secondKey, BiFunction<String, String, V> compiler) {
        if (cacheValue == null || !key.equals(cacheKey) || !secondKey.equals(secondCacheKey)) {
            cacheValue = compiler.apply(key, secondKey);
            cacheKey = key;
            secondCacheKey = secondKey;
        }
        return (V) cacheValue;
    }
}
