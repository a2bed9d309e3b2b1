package gangway.worker.heap;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Runs programs in a JVM with the collector of a worker, an initial heap of 192 MiB, and a maximum of 4 GiB. */
final class WorkerHeapTest {
    @Test
    void promotedGarbageDoesNotGrowHeap() throws IOException {
        assertThat(runProgram(GarbageProgram.class, "")).isLessThan(1L << 30);
    }

    @Test
    void prefaultingMakesHeapResidentOnlyWhileMemoryIsFree() throws IOException {
        assumeThat(Path.of("/sys/kernel/mm/transparent_hugepage/enabled"))
                .content()
                .doesNotContain("[never]");
        assertThat(runProgram(PrefaultProgram.class, "0")).isGreaterThan(192 << 10);
        assertThat(runProgram(PrefaultProgram.class, "1")).isLessThan(192 << 10);
    }

    /** Returns the number that the program prints last. */
    private static long runProgram(Class<?> program, String argument) throws IOException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "@" + Path.of(System.getProperty("gangway.home"), "conf", "standard-worker-jvm.options"),
                        "-Xms192m",
                        "-Xmn32m",
                        "-Xmx4g",
                        "-cp",
                        System.getProperty("java.class.path"),
                        program.getName(),
                        argument)
                .redirectErrorStream(true)
                .start();
        return Long.parseLong(new String(process.getInputStream().readAllBytes(), UTF_8)
                .lines()
                .toList()
                .getLast());
    }

    /** Promotes 2 GiB, of which 32 MiB are live at a time, and prints the size of the heap. */
    static final class GarbageProgram {
        private GarbageProgram() {}

        public static void main(String[] arguments) throws InterruptedException {
            OldGenerationLimiter.install();
            byte[][] liveArrays = new byte[32][];
            for (int index = 0; index < 2048; index++) {
                liveArrays[index % liveArrays.length] = new byte[1 << 20];
                Thread.sleep(1);
            }
            System.out.println(Runtime.getRuntime().totalMemory());
        }
    }

    /** Prints the resident memory in KiB. */
    static final class PrefaultProgram {
        private PrefaultProgram() {}

        public static void main(String[] arguments) throws IOException {

            HeapPrefaulter heap = new HeapPrefaulter(Double.parseDouble(arguments[0]));
            while (heap.prefaultNextPages()) {}
            System.out.println(
                    Files.readString(Path.of("/proc/self/status")).replaceFirst("(?s).*VmRSS:\\s*(\\d+).*", "$1"));
        }
    }
}
