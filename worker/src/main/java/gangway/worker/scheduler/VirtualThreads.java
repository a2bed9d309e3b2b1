package gangway.worker.scheduler;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.util.concurrent.Executor;

/**
 * Creates virtual threads that run on an executor of the caller's choice. JDK 25 has no public method for that, so
 * {@code conf/worker-jvm.options} opens {@code java.lang}. See journal/driver-scheduling.md.
 */
final class VirtualThreads {
    /** The executor of all other virtual threads. */
    static final Executor DEFAULT_EXECUTOR;

    private static final Constructor<?> BUILDER_CONSTRUCTOR;

    static {
        try {
            BUILDER_CONSTRUCTOR = Thread.ofVirtual().getClass().getDeclaredConstructor(Executor.class);
            BUILDER_CONSTRUCTOR.setAccessible(true);
            Method getter = Class.forName("java.lang.VirtualThread").getDeclaredMethod("defaultScheduler");
            getter.setAccessible(true);
            DEFAULT_EXECUTOR = (Executor) getter.invoke(null);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("a worker requires JDK 25, got " + Runtime.version(), exception);
        }
    }

    private VirtualThreads() {}

    /**
     * Returns an unstarted thread. Whenever it becomes runnable, it passes the same task to {@code executor}, which runs
     * the thread until it blocks, yields or exits. The virtual threads that it creates inherit {@code executor}.
     */
    static Thread createThread(Executor executor, Runnable body) {
        try {
            return ((Thread.Builder) BUILDER_CONSTRUCTOR.newInstance(executor)).unstarted(body);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("cannot create a virtual thread", exception);
        }
    }
}
