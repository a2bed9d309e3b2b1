package gangway.simulator.cluster;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import gangway.control.protocol.LogEntry;
import gangway.control.state.ClusterSnapshot;
import gangway.control.state.ClusterStateMachine;
import gangway.rpc.codec.Codec;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Replays the logs that each release of the current format recorded, and requires the state that the release
 * derived from them. If a changed rule fails here, keep the old one for entries before {@link
 * LogEntry#CURRENT_RULE_VERSION}. Never rewrite a recording.
 */
final class ReleasedLogTest {
    private static final Path DIRECTORY = Path.of("src/test/releases");
    private static final int SEED_COUNT = 100;
    private static final Codec<Recording> CODEC = Codec.of(Recording.class);

    /** The state that only the admission policy writes. It may change with each release, and affects only later passes. */
    private static final String POLICY_FIELDS = "admissionPass\\.(isPending|lastAdmissions)"
            + "|scheduler\\.(agedTicketId|nextAgingAtMillis|averageThreadsByTeam|lastPassAtMillis)"
            + "|.*\\.(headSinceMillis|isSized|shortQueueAgeMillis)";

    record Recording(List<RecordedLog> logs) {}

    record RecordedLog(List<LogEntry> entries, ClusterSnapshot finalState) {}

    static List<Path> listRecordings() throws IOException {
        return MoreFiles.listFiles(DIRECTORY);
    }

    @ParameterizedTest
    @MethodSource("listRecordings")
    void replaysTheLogsOfARelease(Path file) throws IOException {
        try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
            List<RecordedLog> logs = CODEC.decode(input.readAllBytes()).logs();
            assertThat(logs).isNotEmpty();
            for (RecordedLog log : logs) {
                // The hash covers one entry, so it is compared without the added one. It is 0 up to release 0.5.0.
                assertThat(replayLog(log.entries()).finalState().stateHash())
                        .isEqualTo(log.finalState().stateHash());
                ClusterSnapshot replayed = replayWithLastPass(log);
                assertThat(replayed.stateIndex()).isEqualTo(log.finalState().stateIndex() + 1);
                assertThat(replayed)
                        .usingRecursiveComparison()
                        .ignoringFieldsMatchingRegexes(
                                ".*\\.(message|hint|error\\.kind|blockedReason|writes\\.summaries)")
                        .ignoringFields("stateIndex", "stateHash")
                        .ignoringFieldsMatchingRegexes(POLICY_FIELDS)
                        .isEqualTo(log.finalState());
            }
        }
    }

    @Test
    @EnabledIfSystemProperty(named = "gangway.release", matches = ".+")
    void writesTheRecordingOfANewRelease() throws IOException {
        List<RecordedLog> logs = new ArrayList<>();
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Simulation simulation = new Simulation(seed, null);
            simulation.runScenario();
            logs.add(replayLog(simulation.log.getEntries()));
        }
        Path file = DIRECTORY.resolve(System.getProperty("gangway.release") + ".gz");
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file, CREATE_NEW))) {
            output.write(CODEC.encode(new Recording(logs)));
        }
    }

    /** The decisions of another policy's pass are applied with the following entry, so one is added. */
    private static ClusterSnapshot replayWithLastPass(RecordedLog log) {
        LogEntry last = log.entries().getLast();
        List<LogEntry> entries = new ArrayList<>(log.entries());
        entries.add(new LogEntry(
                last.clusterTimeMillis(),
                last.wallTimeMillis(),
                List.of(),
                last.policyVersion(),
                log.finalState().admissionPass().lastAdmissions(),
                last.ruleVersion(),
                last.epochId()));
        return replayLog(entries).finalState();
    }

    private static RecordedLog replayLog(List<LogEntry> entries) {
        ClusterStateMachine state = new ClusterStateMachine();
        entries.forEach(state::applyEntry);
        return new RecordedLog(entries, state.createSnapshot());
    }
}
