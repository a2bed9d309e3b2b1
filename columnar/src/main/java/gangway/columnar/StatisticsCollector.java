package gangway.columnar;

import java.math.BigDecimal;

/** Builds the {@link ColumnStatistics} of one column. Not thread-safe. */
public final class StatisticsCollector {
    private final DataType type;
    private final double unitValue;
    private final byte[] registers = new byte[ColumnStatistics.REGISTER_COUNT];
    private final FrequentValues.Collector frequentValues = new FrequentValues.Collector();
    private long[] hashes = {};
    private long nullCount;
    private long valueBytes;
    private double minimum = ColumnStatistics.EMPTY.minimum();
    private double maximum = ColumnStatistics.EMPTY.maximum();

    public StatisticsCollector(DataType type) {
        this.type = type;
        unitValue = type.hasFixedScale() ? Math.pow(10, -type.scale()) : 1;
    }

    public void addVector(Vector vector, int rowCount) {
        hashes = Buffers.ensureCapacity(hashes, rowCount);
        KeyHash.hashVector(type, vector, rowCount, hashes);
        boolean[] nulls = vector.nulls();
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (nulls != null && nulls[rowIndex]) {
                nullCount++;
            } else {
                addHash(hashes[rowIndex]);
                frequentValues.addHash(hashes[rowIndex]);
                addValue(vector, rowIndex);
            }
        }
    }

    public ColumnStatistics build() {
        return new ColumnStatistics(nullCount, valueBytes, minimum, maximum, registers.clone(), frequentValues.build());
    }

    /** Uses the low bits, because the rows of one shard share the high bits of their distribution key's hash. */
    private void addHash(long hash) {
        int index = (int) hash & (ColumnStatistics.REGISTER_COUNT - 1);
        int rank = Long.numberOfTrailingZeros(Long.divideUnsigned(hash, ColumnStatistics.REGISTER_COUNT)) + 1;
        if (rank > registers[index]) {
            registers[index] = (byte) rank;
        }
    }

    private void addValue(Vector vector, int rowIndex) {
        int byteCount = Long.BYTES;
        if (vector instanceof LongVector longs) {
            extendRange((double) longs.values()[rowIndex] * unitValue);
        } else if (vector instanceof DoubleVector doubles) {
            extendRange(doubles.values()[rowIndex]);
        } else if (vector instanceof TextVector text) {
            byteCount = text.getLength(rowIndex);
        } else if (vector instanceof DictionaryVector encoded) {
            byteCount = encoded.dictionary().getEntries().getLength(encoded.codes()[rowIndex]);
        } else if (((ObjectVector) vector).values()[rowIndex] instanceof BigDecimal number) {
            extendRange(number.doubleValue());
        }
        valueBytes += byteCount;
    }

    private void extendRange(double value) {
        if ((value < minimum || value > maximum) && Double.isFinite(value)) {
            minimum = Math.min(minimum, value);
            maximum = Math.max(maximum, value);
        }
    }
}
