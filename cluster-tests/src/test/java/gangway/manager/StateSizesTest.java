package gangway.manager;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.ClusterVersion;
import gangway.control.catalog.StateSizes;
import gangway.control.catalog.WriteHistory;
import gangway.control.state.AuditRegistry;
import gangway.control.state.ClusterSnapshot;
import gangway.control.state.RequestRegistry;
import gangway.control.state.TicketRegistry;
import gangway.rpc.codec.Codec;
import java.lang.ref.Reference;
import java.lang.reflect.RecordComponent;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares {@link StateSizes} with the heap of a JVM that has references of 8 bytes, as a deployed manager's does. */
final class StateSizesTest {
    private static final int TOTAL_SAMPLE_BYTES = 1 << 20;

    /** The limit leaves a quarter of the heap free. */
    private static final double MAX_RATIO = 1.3;

    private static final double MIN_RATIO = 0.4;

    @Test
    void everyKindOfRecordNeedsAboutWhatItMeasures() throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx256m",
                        "-XX:+UseSerialGC",
                        "-XX:MarkSweepDeadRatio=0",
                        "-XX:-UseTLAB",
                        "-XX:-UseCompressedOops",
                        "-XX:+UseCompactObjectHeaders",
                        "-cp",
                        System.getProperty("java.class.path"),
                        StateSizesTest.class.getName())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        System.out.print(output);

        assertThat(process.waitFor()).as(output).isZero();
        assertThat(output.lines())
                .hasSizeGreaterThan(50)
                .allSatisfy(line -> assertThat(Double.parseDouble(line.substring(line.indexOf(' ') + 1)))
                        .as(line)
                        .isBetween(MIN_RATIO, MAX_RATIO));
    }

    /** Whoever adds a part to the replicated state must count it in {@code StateMemory}, or know what else bounds it. */
    @Test
    void everyPartOfTheStateHasABound() {
        List<String> countedParts = List.of(
                "catalog",
                "commits",
                "packedRequests",
                "liveTickets",
                "submissions",
                "finishedTickets",
                "statements",
                "outbox");
        List<String> partsOfEachNodeOrTeam = List.of(
                "fences",
                "coordinators",
                "scheduler",
                "absentManagers",
                "usageByTeam",
                "omittedCountsByTeam",
                "space",
                "stateLimits");
        List<String> partsOfEachTicketOrSession = List.of("deferredReplies", "pins", "admissionPass");
        List<String> partsWithOwnLimits = List.of("history", "lostWrites");
        List<Class<?>> containers = List.of(
                ClusterSnapshot.class,
                TicketRegistry.Snapshot.class,
                RequestRegistry.Snapshot.class,
                AuditRegistry.Snapshot.class);

        assertThat(containers.stream()
                        .flatMap(type -> Arrays.stream(type.getRecordComponents()))
                        .filter(component ->
                                !component.getType().isPrimitive() && !containers.contains(component.getType()))
                        .map(RecordComponent::getName))
                .hasSameElementsAs(
                        Stream.of(countedParts, partsOfEachNodeOrTeam, partsOfEachTicketOrSession, partsWithOwnLimits)
                                .flatMap(List::stream)
                                .toList());
    }

    /** Prints, for each record of a snapshot, the heap of a decoded sample and of two encodings, divided by its measure. */
    static void main() {
        ClusterVersion.activate(ClusterVersion.SUPPORTED.newest());
        for (Class<?> type : SampleValues.listRecords(ClusterSnapshot.class)) {
            // Its index counts it.
            if (type != WriteHistory.class) {
                System.out.println(type.getName() + " " + computeRatio(type));
            }
        }
    }

    private static <T> double computeRatio(Class<T> type) {
        Codec<T> codec = Codec.of(type);
        byte[] encoding = codec.encode(type.cast(SampleValues.createValue(type)));
        long measuredBytes = StateSizes.measureValue(codec.decode(encoding));
        Object[] copies = new Object[(int) (TOTAL_SAMPLE_BYTES / measuredBytes) + 1];
        long initialBytes = measureLiveHeap();
        Arrays.setAll(copies, _ -> codec.decode(encoding));
        try {
            double heapBytes = (double) (measureLiveHeap() - initialBytes) / copies.length;
            return (heapBytes + (StateSizes.COPY_COUNT - 1) * (encoding.length - 1)) / (double) measuredBytes;
        } finally {
            Reference.reachabilityFence(copies);
        }
    }

    private static long measureLiveHeap() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
