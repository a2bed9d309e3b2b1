package gangway.engine.memory;

import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Reuses the arrays that queries hold for longer than a young collection's interval, since the collector would copy each new one.
 * Thread-safe and without locks.
 *
 * <p>The pool refers to its arrays weakly. They are garbage that the next full collection frees, so they count against no limit and
 * enlarge no heap. An array that is not recycled, as after a failure, is ordinary garbage too. See journal/array-pool.md.
 */
public final class ArrayPool<T> {
    /** If assertions are enabled, a recycled array is filled with this, so that tests notice its further use. */
    private static final long POISON = 0x5A5A_5A5A_5A5A_5A5AL;

    public static final ArrayPool<byte[]> BYTES =
            new ArrayPool<>(Byte.BYTES, byte[]::new, array -> array.length, array -> Arrays.fill(array, (byte) POISON));
    public static final ArrayPool<int[]> INTS = new ArrayPool<>(
            Integer.BYTES, int[]::new, array -> array.length, array -> Arrays.fill(array, (int) POISON));
    public static final ArrayPool<long[]> LONGS =
            new ArrayPool<>(Long.BYTES, long[]::new, array -> array.length, array -> Arrays.fill(array, POISON));

    private static final int HEADER_BYTES = 32;

    /** A shorter array costs less to copy than to keep. */
    private static final int MIN_BYTES = 2 << 10;

    /** The unused part of a longer array would matter. */
    private static final int MAX_BYTES = (64 << 20) - HEADER_BYTES;

    /** A longer array leaves room for its header, since a collector with regions would otherwise give it one more region. */
    private static final int MAX_UNPADDED_BYTES = 256 << 10;

    /** A pooled length has this many significant bits, so at most a ninth of an array is unused. */
    private static final int LENGTH_BIT_COUNT = 4;

    private static final boolean POISONS_ARRAYS = ArrayPool.class.desiredAssertionStatus();

    private final int elementBytes;
    private final IntFunction<T> allocator;
    private final ToIntFunction<T> lengths;
    private final Consumer<T> poisoner;
    private final List<Deque<WeakReference<T>>> arraysBySizeClass = Stream.<Deque<WeakReference<T>>>generate(
                    ConcurrentLinkedDeque::new)
            .limit(getSizeClass(roundLength(MAX_BYTES)) + 1L)
            .toList();

    private ArrayPool(int elementBytes, IntFunction<T> allocator, ToIntFunction<T> lengths, Consumer<T> poisoner) {
        this.elementBytes = elementBytes;
        this.allocator = allocator;
        this.lengths = lengths;
        this.poisoner = poisoner;
    }

    /** Returns an array of at least {@code length} elements. They hold values of other queries, so each must be written before it is read. */
    public T takeArray(int length) {
        if (!isPooled(length)) {
            return allocator.apply(length);
        }
        int pooledLength = computePooledLength(length);
        Deque<WeakReference<T>> arrays = arraysBySizeClass.get(getSizeClass(roundLength(pooledLength)));
        for (WeakReference<T> reference = arrays.pollFirst(); reference != null; reference = arrays.pollFirst()) {
            T array = reference.get();
            if (array != null) {
                return array;
            }
        }
        return allocator.apply(pooledLength);
    }

    /** Offers a result of {@link #takeArray} to other queries. The caller must do so only once, and keep no reference to it. */
    public void recycleArray(T array) {
        int length = lengths.applyAsInt(array);
        if (POISONS_ARRAYS) {
            poisoner.accept(array);
        }
        if (isPooled(length) && length == computePooledLength(length)) {
            arraysBySizeClass.get(getSizeClass(roundLength(length))).addFirst(new WeakReference<>(array));
        }
    }

    private boolean isPooled(int length) {
        return length >= MIN_BYTES / elementBytes && length <= MAX_BYTES / elementBytes;
    }

    private int computePooledLength(int length) {
        int headerLength = length > MAX_UNPADDED_BYTES / elementBytes ? HEADER_BYTES / elementBytes : 0;
        return roundLength(length + headerLength) - headerLength;
    }

    private static int roundLength(int length) {
        int unit = Integer.highestOneBit(length) >>> (LENGTH_BIT_COUNT - 1);
        return (length + unit - 1) & -unit;
    }

    private static int getSizeClass(int pooledLength) {
        int shift = Integer.SIZE - Integer.numberOfLeadingZeros(pooledLength) - LENGTH_BIT_COUNT;
        return (shift << (LENGTH_BIT_COUNT - 1)) + (pooledLength >>> shift);
    }
}
