package gangway.worker.scheduler;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.TimeUnit;

/** Linux system calls. Those without a thread id concern the calling platform thread, or the carrier of the calling virtual thread. */
public final class KernelThreads {
    private static final int CLOCK_PROCESS_CPUTIME_ID = 2;
    private static final int CLOCK_THREAD_CPUTIME_ID = 3;
    private static final MethodHandle CLOCK_GETTIME =
            linkFunction("clock_gettime", FunctionDescriptor.ofVoid(JAVA_INT, ADDRESS));
    private static final MethodHandle NICE = linkFunction("nice", FunctionDescriptor.ofVoid(JAVA_INT));
    private static final int PRIO_PROCESS = 0;
    private static final MethodHandle SETPRIORITY =
            linkFunction("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
    private static final int SCHED_IDLE = 5;
    private static final MethodHandle SCHED_SETSCHEDULER =
            linkFunction("sched_setscheduler", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS));

    private KernelThreads() {}

    /** Returns false if the kernel refuses. */
    static boolean trySetNiceValue(int threadId, int niceValue) {
        try {
            return (int) SETPRIORITY.invokeExact(PRIO_PROCESS, threadId, niceValue) == 0;
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call setpriority", failure);
        }
    }

    /** Gives the thread a fifth of the weight of the highest nice value, for good. Returns false if the kernel refuses. */
    static boolean trySetIdlePolicy(int threadId) {
        int[] staticPriority = {0};
        try {
            return (int) SCHED_SETSCHEDULER.invokeExact(threadId, SCHED_IDLE, MemorySegment.ofArray(staticPriority))
                    == 0;
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call sched_setscheduler", failure);
        }
    }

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
