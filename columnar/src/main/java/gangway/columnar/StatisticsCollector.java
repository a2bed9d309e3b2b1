package gangway.columnar;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** Builds the {@link ColumnStatistics} of one column. Not thread-safe. */
public final class StatisticsCollector {
    private final DataType type;
    private final double unitValue;
    private final byte[] registers = new byte[ColumnStatistics.REGISTER_COUNT];
    private final FrequentValues.Collector frequentValues = new FrequentValues.Collector();
    private long[] hashes = {};
    private int[] valueRows = {};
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
        int valueCount = selectValues(vector.nulls(), rowCount);
        nullCount += rowCount - valueCount;
        addHashes(valueCount);
        frequentValues.addHashes(hashes, valueRows, valueCount);
        switch (vector) {
            case LongVector longs -> addLongs(longs.values(), valueCount);
            case TextVector text
            when valueCount == rowCount -> valueBytes += text.offsets()[rowCount] - text.offsets()[0];
            default -> {
                for (int index = 0; index < valueCount; index++) {
                    addValue(vector, valueRows[index]);
                }
            }
        }
    }

    public ColumnStatistics build() {
        return new ColumnStatistics(nullCount, valueBytes, minimum, maximum, registers.clone(), frequentValues.build());
    }

    /** Writes the indexes of the non-null rows to {@link #valueRows}, and returns their count. */
    private int selectValues(boolean @Nullable [] nulls, int rowCount) {
        valueRows = Buffers.ensureCapacity(valueRows, rowCount);
        int valueCount = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            valueRows[valueCount] = rowIndex;
            valueCount += nulls != null && nulls[rowIndex] ? 0 : 1;
        }
        return valueCount;
    }

    private void addHashes(int valueCount) {
        for (int index = 0; index < valueCount; index++) {
            HyperLogLog.addHash(registers, hashes[valueRows[index]]);
        }
    }

    private void addLongs(long[] values, int valueCount) {
        long least = Long.MAX_VALUE;
        long greatest = Long.MIN_VALUE;
        for (int index = 0; index < valueCount; index++) {
            least = Math.min(least, values[valueRows[index]]);
            greatest = Math.max(greatest, values[valueRows[index]]);
        }
        if (valueCount > 0) {
            extendRange((double) least * unitValue);
            extendRange((double) greatest * unitValue);
        }
        valueBytes += (long) Long.BYTES * valueCount;
    }

    private void addValue(Vector vector, int rowIndex) {
        int byteCount = Long.BYTES;
        if (vector instanceof DoubleVector doubles) {
            extendRange(doubles.values()[rowIndex]);
        } else if (vector instanceof TextVector text) {
            byteCount = text.getLength(rowIndex);
        } else if (vector instanceof DictionaryVector encoded) {
            byteCount = encoded.dictionary().getEntries().getLength(encoded.codes()[rowIndex]);
        } else if (Values.getValue(type, vector, rowIndex) instanceof BigDecimal number) {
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
