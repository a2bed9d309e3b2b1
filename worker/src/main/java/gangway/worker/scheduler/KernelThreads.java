package gangway.worker.scheduler;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.TimeUnit;

/** Linux system calls for the calling platform thread, or for the carrier of the calling virtual thread. */
public final class KernelThreads {
    private static final int CLOCK_PROCESS_CPUTIME_ID = 2;
    private static final int CLOCK_THREAD_CPUTIME_ID = 3;
    private static final MethodHandle CLOCK_GETTIME =
            linkFunction("clock_gettime", FunctionDescriptor.ofVoid(JAVA_INT, ADDRESS));
    private static final MethodHandle NICE = linkFunction("nice", FunctionDescriptor.ofVoid(JAVA_INT));

    private KernelThreads() {}

    /** Lowers the thread's priority for good. On Linux, the JVM ignores {@link Thread#setPriority}. */
    static void increaseNiceValue(int increment) {
        try {
            NICE.invokeExact(increment);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call nice", failure);
        }
    }

    /** Returns the thread's CPU time. */
    static long readCpuNanos() {
        return readClockNanos(CLOCK_THREAD_CPUTIME_ID);
    }

    /** Returns the CPU time of all threads. The JDK's figure has a resolution of only 10 ms. */
    public static long readProcessCpuNanos() {
        return readClockNanos(CLOCK_PROCESS_CPUTIME_ID);
    }

    private static long readClockNanos(int clockId) {
        long[] timespec = new long[2];
        try {
            CLOCK_GETTIME.invokeExact(clockId, MemorySegment.ofArray(timespec));
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call clock_gettime", failure);
        }
        return TimeUnit.SECONDS.toNanos(timespec[0]) + timespec[1];
    }

    @SuppressWarnings("restricted") // conf/jvm.options enables native access.
    private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name),
                descriptor,
                Linker.Option.critical(/* allowHeapAccess= */ true));
    }
}
