package gangway.columnar;

/** The free space below which a worker reports a shortage, and up to which the leader frees that disk. */
public final class DiskReserve {
    private static final int RESERVE_DIVISOR = 10;
    private static final long MAX_RESERVE_BYTES = 8L << 30;

    private DiskReserve() {}

    public static long computeReserveBytes(long totalBytes) {
        return Math.min(totalBytes / RESERVE_DIVISOR, MAX_RESERVE_BYTES);
    }
}
