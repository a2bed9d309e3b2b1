package gangway.columnar;

/** Operations on the registers of a HyperLogLog sketch over {@link KeyHash}. Their number is a power of two. */
public final class HyperLogLog {
    private HyperLogLog() {}

    /** Uses the low bits, because the rows of one shard share the high bits of their distribution key's hash. */
    public static void addHash(byte[] registers, long hash) {
        int registerIndex = (int) hash & (registers.length - 1);
        int rank = Long.numberOfTrailingZeros(hash >>> Integer.numberOfTrailingZeros(registers.length)) + 1;
        if (rank > registers[registerIndex]) {
            registers[registerIndex] = (byte) rank;
        }
    }

    /** Adds to {@code registers} the sketch of the same size that starts at {@code offset} of {@code source}. */
    public static void addSketch(byte[] registers, byte[] source, int offset) {
        for (int index = 0; index < registers.length; index++) {
            registers[index] = (byte) Math.max(registers[index], source[offset + index]);
        }
    }

    public static double estimateDistinctCount(byte[] registers) {
        double inverseSum = 0;
        int emptyCount = 0;
        for (byte rank : registers) {
            inverseSum += Math.scalb(1.0, -rank);
            emptyCount += rank == 0 ? 1 : 0;
        }
        double registerCount = registers.length;
        double biasCorrection = 0.7213 / (1 + 1.079 / registerCount);
        double estimate = biasCorrection * registerCount * registerCount / inverseSum;
        boolean isSmall = estimate <= 2.5 * registerCount && emptyCount > 0;
        return isSmall ? registerCount * Math.log(registerCount / emptyCount) : estimate;
    }
}
