package gangway.columnar;

/** Converts between dictionary codes and the 64-bit integers that packing works on. */
public final class Codes {
    private Codes() {}

    public static void widenCodes(int[] codes, int offset, int count, long[] target) {
        for (int index = 0; index < count; index++) {
            target[index] = codes[offset + index];
        }
    }

    public static void narrowCodes(long[] codes, int count, int[] target) {
        for (int index = 0; index < count; index++) {
            target[index] = (int) codes[index];
        }
    }
}
