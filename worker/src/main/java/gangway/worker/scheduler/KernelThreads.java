package gangway.worker.scheduler;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.TimeUnit;

/** Linux system calls for the calling platform thread, or for the carrier of the calling virtual thread. */
final class KernelThreads {
    static final long TIMESPEC_BYTES = 2 * Long.BYTES;

    private static final int CLOCK_THREAD_CPUTIME_ID = 3;
    private static final MethodHandle CLOCK_GETTIME =
            linkFunction("clock_gettime", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG));
    private static final MethodHandle NICE = linkFunction("nice", FunctionDescriptor.ofVoid(JAVA_INT));

    static {
        // The first call takes locks of the JDK. A carrier would deadlock there behind the thread that it has just
        // unmounted.
        try (Arena arena = Arena.ofConfined()) {
            var _ = readCpuNanos(arena.allocate(TIMESPEC_BYTES, Long.BYTES));
        }
    }

    private KernelThreads() {}

    /** Lowers the thread's priority for good. On Linux, the JVM ignores {@link Thread#setPriority}. */
    static void increaseNiceValue(int increment) {
        try {
            NICE.invokeExact(increment);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call nice", failure);
        }
    }

    /** Returns the thread's CPU time. {@code timespec} is a native buffer of {@link #TIMESPEC_BYTES}. */
    static long readCpuNanos(MemorySegment timespec) {
        try {
            CLOCK_GETTIME.invokeExact(CLOCK_THREAD_CPUTIME_ID, timespec.address());
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call clock_gettime", failure);
        }
        return TimeUnit.SECONDS.toNanos(timespec.getAtIndex(JAVA_LONG, 0)) + timespec.getAtIndex(JAVA_LONG, 1);
    }

    @SuppressWarnings("restricted") // conf/jvm.options enables native access.
    private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
}
