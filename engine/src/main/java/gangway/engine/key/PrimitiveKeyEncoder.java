package gangway.engine.key;

import gangway.columnar.Buffers;
import gangway.columnar.DoubleVector;
import gangway.columnar.LongVector;
import gangway.columnar.Values;
import gangway.columnar.Vector;

/** Encodes an integer as itself and a float as its canonical bits. */
final class PrimitiveKeyEncoder implements KeyEncoder {
    private long[] codes = {};

    @Override
    public LongVector encodeValues(Vector values, int rowCount) {
        if (values instanceof LongVector longs) {
            return longs;
        }
        double[] doubles = ((DoubleVector) values).values();
        codes = Buffers.ensureCapacity(codes, rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            codes[rowIndex] = Values.toSortableBits(doubles[rowIndex]);
        }
        return new LongVector(codes, values.nulls());
    }

    @Override
    public KeyEncoder createReadOnlyView() {
        return new PrimitiveKeyEncoder();
    }
}
