package gangway.worker.scheduler;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;

/**
 * Raises the Linux nice value of carrier threads, so that the threads that pass on messages and heartbeats do not wait
 * in the kernel behind long scans. The JVM ignores {@link Thread#setPriority}. See journal/flood-fairness.md.
 */
final class CarrierPriority {
    static final int NICE_INCREMENT = 5;

    private static final int PRIO_PROCESS = 0;
    private static final int CALLING_THREAD = 0;
    private static final MethodHandle SET_PRIORITY = linkFunction("setpriority", JAVA_INT, JAVA_INT, JAVA_INT);
    private static final int PROCESS_NICE_VALUE = readProcessNiceValue();

    private CarrierPriority() {}

    /** Applies to the caller's current carrier. Idempotent. A refusal by the kernel only leaves the priority as it is. */
    static void lowerPriority() {
        try {
            var _ = (int) SET_PRIORITY.invokeExact(PRIO_PROCESS, CALLING_THREAD, PROCESS_NICE_VALUE + NICE_INCREMENT);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call setpriority", failure);
        }
    }

    private static int readProcessNiceValue() {
        try {
            return (int) linkFunction("getpriority", JAVA_INT, JAVA_INT)
                    .invokeExact(PRIO_PROCESS, (int) ProcessHandle.current().pid());
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call getpriority", failure);
        }
    }

    @SuppressWarnings("restricted") // conf/jvm.options enables native access.
    private static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
    }
}
