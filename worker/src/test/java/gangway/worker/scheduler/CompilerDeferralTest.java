package gangway.worker.scheduler;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CompilerDeferralTest {
    private static final String THREAD_NAME = "fake-compiler";

    /** The indexes in {@link CompilerDeferral#readStatusFields}, and the values of the policy. See proc_pid_stat(5). */
    private static final int NICE_INDEX = 16;

    private static final int PROCESSOR_INDEX = 36;
    private static final int POLICY_INDEX = 38;
    private static final String SCHED_OTHER = "0";
    private static final String SCHED_IDLE = "5";

    @Test
    @Timeout(120)
    void setsIdlePolicyOnlyAfterInitialCpuTime() throws IOException, InterruptedException {
        CompletableFuture<Boolean> hasStarted = new CompletableFuture<>();
        CompletableFuture<Boolean> mayCompute = new CompletableFuture<>();
        CompletableFuture<Boolean> mayEnd = new CompletableFuture<>();
        Thread.ofPlatform().name(THREAD_NAME).daemon().start(() -> {
            hasStarted.complete(true);
            var _ = mayCompute.join();
            while (!mayEnd.isDone()) {
                Thread.onSpinWait();
            }
        });
        var _ = hasStarted.join();
        Path directory = requireNonNull(CompilerDeferral.findThreadDirectory(THREAD_NAME));
        try {
            Thread deferral = Thread.ofPlatform()
                    .daemon()
                    .start(() -> CompilerDeferral.lowerPriority(THREAD_NAME, Duration.ofMillis(30)));
            while (!CompilerDeferral.readStatusFields(directory).get(NICE_INDEX).equals("19")) {
                Thread.sleep(10);
            }
            assertThat(deferral.join(Duration.ofMillis(100))).isFalse();
            assertThat(CompilerDeferral.readStatusFields(directory).get(POLICY_INDEX))
                    .isEqualTo(SCHED_OTHER);

            mayCompute.complete(true);
            deferral.join();

            List<String> fields = CompilerDeferral.readStatusFields(directory);
            assertThat(fields.get(POLICY_INDEX)).isEqualTo(SCHED_IDLE);
        } finally {
            mayCompute.complete(true);
            mayEnd.complete(true);
        }
    }

    @ParameterizedTest
    @CsvSource({"standard, true", "shared-core, false"})
    void launcherEnablesItForStandardWorkerOnOneCore(String profile, boolean isExpected) throws IOException {
        String coreIndex =
                CompilerDeferral.readStatusFields(Path.of("/proc/thread-self")).get(PROCESSOR_INDEX);

        assertThat(isEnabledByLauncher(List.of("taskset", "--cpu-list", coreIndex), profile))
                .isEqualTo(isExpected);
    }

    @Test
    void launcherEnablesItForUnpinnedWorkerWithOneCore(@TempDir Path directory) throws IOException {
        assumeThat(Runtime.getRuntime().availableProcessors()).isGreaterThan(1);
        String config = Files.writeString(directory.resolve("worker.conf"), "name = w1\ncores = 1\n")
                .toString();

        assertThat(isEnabledByLauncher(List.of(), "standard", "--cores", "1")).isTrue();
        assertThat(isEnabledByLauncher(List.of("env", "GANGWAY_CORES=1"), "standard"))
                .isTrue();
        assertThat(isEnabledByLauncher(List.of(), "standard", "--config", config))
                .isTrue();
        assertThat(isEnabledByLauncher(List.of(), "standard", "--config", config, "--cores=16"))
                .isFalse();
    }

    @Test
    @Timeout(120)
    void waitsUntilThreadIsIdle() throws IOException, InterruptedException {
        CompletableFuture<Boolean> hasStarted = new CompletableFuture<>();
        CompletableFuture<Boolean> mayEnd = new CompletableFuture<>();
        AtomicBoolean hasComputed = new AtomicBoolean();
        long endNanos = System.nanoTime() + Duration.ofMillis(500).toNanos();
        Thread.ofPlatform().name("busy-compiler").daemon().start(() -> {
            hasStarted.complete(true);
            while (System.nanoTime() < endNanos) {
                Thread.onSpinWait();
            }
            hasComputed.set(true);
            var _ = mayEnd.join();
        });
        var _ = hasStarted.join();

        CompilerDeferral.awaitIdleThread("busy-compiler");

        assertThat(hasComputed).isTrue();
        mayEnd.complete(true);
    }

    private static boolean isEnabledByLauncher(List<String> prefix, String profile, String... nodeOptions)
            throws IOException {
        String launcher =
                Path.of(System.getProperty("gangway.home"), "bin", "run-node").toString();
        List<String> command = new ArrayList<>(prefix);
        Collections.addAll(
                command,
                launcher,
                "lib",
                "worker",
                profile,
                "-Xmx64m",
                "-Xms64m",
                "-XshowSettings:properties",
                "-version",
                "--");
        Collections.addAll(command, nodeOptions);
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));

        String output = new String(builder.start().getInputStream().readAllBytes(), UTF_8);

        assertThat(output).contains("java.home = ");
        return output.contains(CompilerDeferral.ENABLING_PROPERTY + " = true");
    }

    @Test
    void findsThreadOfC2() throws IOException {
        assertThat(CompilerDeferral.findThreadDirectory(CompilerDeferral.C2_THREAD_NAME_PREFIX))
                .isNotNull();
    }
}
