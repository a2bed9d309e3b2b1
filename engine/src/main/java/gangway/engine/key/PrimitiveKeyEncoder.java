package gangway.engine.key;

import gangway.columnar.Buffers;
import gangway.columnar.DoubleVector;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;

/** Encodes an integer as itself, also if it is a float, which keeps such codes dense. Another float's code is its bits. */
final class PrimitiveKeyEncoder implements KeyEncoder {
    /** The bits of a NaN that is not canonical. No float has bits near them, so those codes are free for integers. */
    private static final long UNUSED_BITS = 0x7FF4_0000_0000_0000L;

    private long[] codes = {};

    @Override
    public LongVector encodeValues(Vector values, int rowCount) {
        if (values instanceof LongVector longs) {
            return longs;
        }
        double[] doubles = ((DoubleVector) values).values();
        codes = Buffers.ensureCapacity(codes, rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            double value = doubles[rowIndex];
            codes[rowIndex] = (int) value == value ? (int) value : Double.doubleToLongBits(value) - UNUSED_BITS;
        }
        return new LongVector(codes, values.nulls());
    }

    @Override
    public KeyEncoder createReadOnlyView() {
        return new PrimitiveKeyEncoder();
    }
}
