package gangway.engine.accumulator;

import gangway.columnar.Buffers;
import gangway.columnar.Decimal;
import gangway.columnar.DecimalVector;
import gangway.columnar.simd.ReductionLoops;

/**
 * Sums a batch of numerics by group and scale, so that no row is rescaled. A value is split into three signed limbs of 40 bits, whose
 * sums need no carry. A limb that is zero in all rows is skipped, so ordinary amounts cost one scalar pass. Not thread-safe.
 */
final class ScaleSubtotals {
    /** Receives a 128-bit unscaled value. */
    @FunctionalInterface
    interface SubtotalConsumer {
        void addValue(int group, long high, long low, int scale);
    }

    private static final int LIMB_BITS = 40;
    private static final int UNUSED_BITS = Long.SIZE - LIMB_BITS;

    /** The sums of the lowest limb count their rows in this many bits, which tells a sum of zero from no row. */
    private static final int COUNT_BITS = 12;

    /** A batch of values with larger high words could exceed 128 bits. */
    private static final long MAX_HIGH = 1L << 48;

    private static final int MIN_ROWS_PER_GROUP = 12;

    private final LongStates[] sumsByLimb = {new LongStates(0), new LongStates(0), new LongStates(0)};
    private long[] limbs = {};
    private int[] slots = {};

    /** Passes the sums of {@code values}, which has no NULL, to {@code consumer}, unless they are too many or too large. */
    boolean trySumRows(int[] groups, int groupCount, DecimalVector values, int rowCount, SubtotalConsumer consumer) {
        if (rowCount == 0 || groupCount > rowCount / MIN_ROWS_PER_GROUP || rowCount >= 1 << COUNT_BITS) {
            return false;
        }
        ReductionLoops.Bounds scales = ReductionLoops.findBounds(values.scales(), rowCount);
        int minScale = scales.minimum();
        int slotsPerGroup = scales.maximum() - minScale + 1;
        int slotCount = groupCount * slotsPerGroup;
        if (slotCount > rowCount) {
            return false;
        }
        limbs = Buffers.ensureCapacity(limbs, rowCount);
        boolean isWide = extractLowerLimbs(values.highs(), values.lows(), rowCount, limbs);
        if (isWide) {
            ReductionLoops.LongBounds highs = ReductionLoops.findBounds(values.highs(), 0, rowCount);
            if (Math.max(~highs.minimum(), highs.maximum()) > MAX_HIGH) {
                return false;
            }
        }
        for (LongStates sums : sumsByLimb) {
            sums.clear();
            sums.growGroups(slotCount);
        }
        int[] rowSlots =
                slotsPerGroup == 1 ? groups : computeSlots(groups, values.scales(), minScale, slotsPerGroup, rowCount);
        sumsByLimb[0].addValues(rowSlots, limbs, rowCount);
        if (isWide && extractMiddleLimbs(values.highs(), values.lows(), rowCount, limbs)) {
            sumsByLimb[1].addValues(rowSlots, limbs, rowCount);
        }
        if (isWide && extractUpperLimbs(values.highs(), rowCount, limbs)) {
            sumsByLimb[2].addValues(rowSlots, limbs, rowCount);
        }
        for (int group = 0, slot = 0; group < groupCount; group++) {
            for (int scale = minScale; scale <= scales.maximum(); scale++) {
                emitSubtotal(slot++, group, scale, consumer);
            }
        }
        return true;
    }

    private int[] computeSlots(int[] groups, byte[] scales, int minScale, int slotsPerGroup, int rowCount) {
        slots = Buffers.ensureCapacity(slots, rowCount);
        int[] results = slots;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            results[rowIndex] = groups[rowIndex] * slotsPerGroup + scales[rowIndex] - minScale;
        }
        return results;
    }

    private void emitSubtotal(int slot, int group, int scale, SubtotalConsumer consumer) {
        if (sumsByLimb[0].getValues()[slot] == 0) {
            return;
        }
        long lower = sumsByLimb[0].getValues()[slot] >> COUNT_BITS;
        long middle = sumsByLimb[1].getValues()[slot];
        long low = lower + (middle << LIMB_BITS);
        long high = (lower >> 63)
                + (middle >> UNUSED_BITS)
                + Decimal.getBorrow(low, lower)
                + (sumsByLimb[2].getValues()[slot] << (2 * LIMB_BITS - Long.SIZE));
        consumer.addValue(group, high, low, scale);
    }

    /** Returns whether some value is more than its lower limb. */
    private static boolean extractLowerLimbs(long[] highs, long[] lows, int rowCount, long[] limbs) {
        long excessBits = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long limb = (lows[rowIndex] << UNUSED_BITS) >> UNUSED_BITS;
            limbs[rowIndex] = (limb << COUNT_BITS) + 1;
            excessBits |= (lows[rowIndex] ^ limb) | (highs[rowIndex] ^ (limb >> 63));
        }
        return excessBits != 0;
    }

    /** Returns whether some limb is not zero. A limb includes the 1 that a negative limb below it has borrowed. */
    private static boolean extractMiddleLimbs(long[] highs, long[] lows, int rowCount, long[] limbs) {
        long allBits = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long bits = (highs[rowIndex] << UNUSED_BITS) | (lows[rowIndex] >>> LIMB_BITS);
            long limb = ((bits << UNUSED_BITS) >> UNUSED_BITS) + ((lows[rowIndex] << UNUSED_BITS) >>> 63);
            limbs[rowIndex] = limb;
            allBits |= limb;
        }
        return allBits != 0;
    }

    private static boolean extractUpperLimbs(long[] highs, int rowCount, long[] limbs) {
        int shift = 2 * LIMB_BITS - Long.SIZE;
        long allBits = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long limb = (highs[rowIndex] >> shift) + ((highs[rowIndex] >>> (shift - 1)) & 1);
            limbs[rowIndex] = limb;
            allBits |= limb;
        }
        return allBits != 0;
    }
}
