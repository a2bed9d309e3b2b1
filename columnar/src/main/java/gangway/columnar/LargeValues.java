package gangway.columnar;

import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Reports an unusually large value or batch to the query of the current thread, before it is allocated. Buffers for one
 * batch are otherwise too small to count, and the codecs and builders that own them know no query.
 */
public final class LargeValues {
    private static final long MIN_BYTES = 4 << 20;

    /** The value, the buffer that it outgrows, and the copies of the next operators. */
    private static final int COPY_COUNT = 4;

    private static final ScopedValue<LargeValues> CURRENT = ScopedValue.newInstance();

    private final LongConsumer reserver;
    private long peakBytes;

    private LargeValues(LongConsumer reserver) {
        this.reserver = reserver;
    }

    /** Runs {@code action}. Whenever its largest value grows, {@code reserver} gets the additional bytes, and may throw. */
    public static void runWithReserver(LongConsumer reserver, Runnable action) {
        ScopedValue.where(CURRENT, new LargeValues(reserver)).run(action);
    }

    public static <T> T callWithReserver(LongConsumer reserver, Supplier<T> action) {
        return ScopedValue.where(CURRENT, new LargeValues(reserver)).call(action::get);
    }

    /** Precedes the allocation of one value or batch of {@code byteCount} bytes. May throw SQLSTATE 53200. */
    public static void announceSize(long byteCount) {
        if (byteCount >= MIN_BYTES && CURRENT.isBound()) {
            CURRENT.get().raisePeak(byteCount & -MIN_BYTES);
        }
    }

    private void raisePeak(long byteCount) {
        if (byteCount > peakBytes) {
            reserver.accept(COPY_COUNT * (byteCount - peakBytes));
            peakBytes = byteCount;
        }
    }
}
