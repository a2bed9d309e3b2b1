package gangway.expression.kernel;

import static java.nio.charset.StandardCharsets.UTF_8;

import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.TypeKind.Representation;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.expression.text.TextRows;
import gangway.expression.text.TextSet;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tests whether its argument equals one of a set of non-null constants. */
public final class InSetKernel implements Kernel {
    /** Up to this size, one vectorized pass per member is faster than a binary search per row. */
    private static final int MAX_SCANNED_MEMBER_COUNT = 32;

    private final DataType type;
    private final Object[] members;
    private final KernelBuffers buffers = new KernelBuffers();

    /** Rejects most values before the binary search. */
    private final BitSet memberHashes = new BitSet();

    private long @Nullable [] longMembers;
    private @Nullable TextSet textMembers;

    public InSetKernel(DataType type, List<Object> members) {
        this.type = type;
        this.members = members.toArray();
        Arrays.sort(this.members, Values::compareValues);
    }

    @Override
    public Vector apply(Vector[] arguments, int rowCount, boolean @Nullable [] nulls) {
        long[] results = buffers.getLongs(rowCount);
        if (arguments[0] instanceof LongVector longs) {
            findLongs(longs.values(), results, rowCount);
        } else if (type.getRepresentation() == Representation.TEXT) {
            findText(TextRows.of(arguments[0]), nulls, results, rowCount);
        } else {
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                Object value = Values.getValue(type, arguments[0], rowIndex);
                results[rowIndex] =
                        value != null && Arrays.binarySearch(members, value, Values::compareValues) >= 0 ? 1 : 0;
            }
        }
        return new LongVector(results, nulls);
    }

    private void findLongs(long[] values, long[] results, int rowCount) {
        if (longMembers == null) {
            longMembers = unboxMembers();
            for (long member : longMembers) {
                memberHashes.set(hashMember(member));
            }
        }
        if (longMembers.length <= MAX_SCANNED_MEMBER_COUNT) {
            Arrays.fill(results, 0, rowCount, 0);
            for (long member : longMembers) {
                LongLoops.markEqual(values, member, results, rowCount);
            }
        } else {
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                results[rowIndex] = memberHashes.get(hashMember(values[rowIndex]))
                                && Arrays.binarySearch(longMembers, values[rowIndex]) >= 0
                        ? 1
                        : 0;
            }
        }
    }

    /** Returns a bit index. At most one bit in 32 is set. */
    private int hashMember(long value) {
        return (int) ((value * 0x9E3779B97F4A7C15L) >>> Long.numberOfLeadingZeros(32L * members.length));
    }

    /** Omits the numerics that no long of the argument's scale can equal. */
    private long[] unboxMembers() {
        long[] unboxed = new long[members.length];
        int count = 0;
        for (Object member : members) {
            if (member instanceof BigDecimal number) {
                BigDecimal unscaled = number.movePointRight(type.scale());
                if (unscaled.compareTo(BigDecimal.valueOf(unscaled.longValue())) == 0) {
                    unboxed[count++] = unscaled.longValue();
                }
            } else if (member instanceof Boolean flag) {
                unboxed[count++] = flag ? 1 : 0;
            } else {
                unboxed[count++] = (Long) member;
            }
        }
        return Arrays.copyOf(unboxed, count);
    }

    private void findText(TextRows rows, boolean @Nullable [] nulls, long[] results, int rowCount) {
        if (textMembers == null) {
            textMembers = new TextSet();
            for (Object member : members) {
                byte[] bytes = ((String) member).getBytes(UTF_8);
                textMembers.addText(bytes, 0, bytes.length);
            }
        }
        TextSet set = textMembers;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (nulls == null || !nulls[rowIndex]) {
                results[rowIndex] =
                        Integer.signum(set.findEntry(rows.bytes(), rows.getStart(rowIndex), rows.getEnd(rowIndex)));
            }
        }
    }
}
