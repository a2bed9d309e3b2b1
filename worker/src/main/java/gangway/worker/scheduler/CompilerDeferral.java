package gangway.worker.scheduler;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lowers the priority of the C2 compiler's thread in two steps, so that a busy core compiles only the hottest methods and an idle
 * one the rest. See journal/idle-time-compilation.md.
 */
public final class CompilerDeferral {
    private static final Logger LOG = LoggerFactory.getLogger(CompilerDeferral.class);

    /**
     * {@code conf/one-core-worker-jvm.options} sets it, with the JVM options that it needs. It is off on more cores, where C2 takes
     * only 3% of a warm close, and where other workers may leave it no idle time.
     */
    static final String ENABLING_PROPERTY = "gangway.defersCompilation";

    static final String C2_THREAD_NAME_PREFIX = "C2 Compiler";

    /** C2 keeps an eighth of a core that it shares with a background {@link Carrier}. */
    private static final int INITIAL_NICE_VALUE = 19;

    /** After this much CPU time C2 has compiled the loops over rows, and further methods repay their compilation only over many closes. */
    private static final Duration INITIAL_CPU_TIME = Duration.ofSeconds(8);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private static final Duration IDLE_POLL_INTERVAL = Duration.ofMillis(30);
    private static final String RUNNABLE_STATE = "R";

    /** The index in {@code /proc/PID/task/TID/stat}, counted from the field after the thread's name. */
    private static final int USER_TICKS_INDEX = 11;

    private static final Duration CLOCK_TICK = Duration.ofMillis(10);

    private CompilerDeferral() {}

    public static void startIfEnabled() {
        if (Boolean.getBoolean(ENABLING_PROPERTY)) {
            Thread.ofPlatform()
                    .name("compiler-deferral")
                    .daemon()
                    .start(() -> lowerPriority(C2_THREAD_NAME_PREFIX, INITIAL_CPU_TIME));
        }
    }

    /** Waits until C2 has nothing to compile, if it has a low priority. A warm-up would otherwise starve it. */
    public static void awaitIdleCompiler() throws IOException, InterruptedException {
        if (Boolean.getBoolean(ENABLING_PROPERTY)) {
            awaitIdleThread(C2_THREAD_NAME_PREFIX);
        }
    }

    /** A thread also sleeps at a safepoint or a lock, so it counts as idle only if it has used no CPU time since the previous poll. */
    static void awaitIdleThread(String namePrefix) throws IOException, InterruptedException {
        Path threadDirectory = findThreadDirectory(namePrefix);
        if (threadDirectory == null) {
            return;
        }
        Duration previousCpuTime;
        do {
            previousCpuTime = readUserCpuTime(threadDirectory);
            Thread.sleep(IDLE_POLL_INTERVAL);
        } while (readStatusFields(threadDirectory).getFirst().equals(RUNNABLE_STATE)
                || !readUserCpuTime(threadDirectory).equals(previousCpuTime));
    }

    /** Returns once the thread whose name starts with {@code namePrefix} has used {@code initialCpuTime}, or at once if there is none. */
    static void lowerPriority(String namePrefix, Duration initialCpuTime) {
        try {
            Path threadDirectory = findThreadDirectory(namePrefix);
            if (threadDirectory == null) {
                return;
            }
            int threadId = Integer.parseInt(threadDirectory.getFileName().toString());
            if (!KernelThreads.trySetNiceValue(threadId, INITIAL_NICE_VALUE)) {
                throw new IOException("setpriority failed for thread " + threadId);
            }
            while (readUserCpuTime(threadDirectory).compareTo(initialCpuTime) < 0) {
                Thread.sleep(POLL_INTERVAL);
            }
            if (!KernelThreads.trySetIdlePolicy(threadId)) {
                throw new IOException("sched_setscheduler failed for thread " + threadId);
            }
        } catch (IOException | InterruptedException exception) {
            LOG.warn("The compiler keeps its priority, so the first closes will be slower", exception);
        }
    }

    /** Returns the fields of the thread's {@code stat} file that follow its name. */
    static List<String> readStatusFields(Path threadDirectory) throws IOException {
        String status = Files.readString(threadDirectory.resolve("stat"), ISO_8859_1);
        return Splitter.on(' ').splitToList(status.substring(status.lastIndexOf(')') + 2));
    }

    private static Duration readUserCpuTime(Path threadDirectory) throws IOException {
        return CLOCK_TICK.multipliedBy(
                Long.parseLong(readStatusFields(threadDirectory).get(USER_TICKS_INDEX)));
    }

    /** A JVM with two compiler threads has one for C2, which never ends. */
    static @Nullable Path findThreadDirectory(String namePrefix) throws IOException {
        try (DirectoryStream<Path> directories = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path directory : directories) {
                try {
                    if (Files.readString(directory.resolve("comm"), ISO_8859_1).startsWith(namePrefix)) {
                        return directory;
                    }
                } catch (NoSuchFileException _) {
                    // That thread has ended since the listing.
                }
            }
        }
        return null;
    }
}
