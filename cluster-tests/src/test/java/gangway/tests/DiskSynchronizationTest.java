package gangway.tests;

import static gangway.tests.fixture.SyncRecorder.listSynchronizedPaths;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.manager.raft.HardState;
import gangway.manager.raft.LogPosition;
import gangway.manager.raft.RaftEntry;
import gangway.manager.store.RaftFiles;
import gangway.node.NodeCommand;
import gangway.node.NodeConfig;
import gangway.node.options.StartupException;
import gangway.storage.SegmentId;
import gangway.storage.SegmentStore;
import gangway.worker.query.AuditLog;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import jdk.jfr.consumer.RecordingStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Checks that what a node relies on after a power failure was synchronized. */
final class DiskSynchronizationTest {
    private static final List<String> LONE_MEMBER = List.of("a:1");

    @TempDir
    Path directory;

    @Test
    void loneManagerSynchronizesTheLengthOfItsLog() throws Throwable {
        try (RaftFiles files = new RaftFiles(directory, LONE_MEMBER)) {
            assertThat(listSynchronizedPaths(() -> files.replaceLog(HardState.INITIAL, LogPosition.START, List.of())))
                    .contains(directory.resolve("log.length"));
            files.writeEntries(1, List.of(new RaftEntry(1, new byte[1])));

            assertThat(listSynchronizedPaths(files::flush)).contains(directory.resolve("log.length"));
        }
    }

    @Test
    void managerSynchronizesTheCopyOfADamagedLog() throws Throwable {
        Files.writeString(directory.resolve("log"), "not a log");

        assertThat(listSynchronizedPaths(new RaftFiles(directory, LONE_MEMBER)::readContents))
                .contains(directory.resolve("log.damaged"), directory);
    }

    @Test
    void workerSynchronizesTheMoveToQuarantine() throws Throwable {
        Path segmentDirectory = Files.createDirectory(directory.resolve("segments"));
        Files.writeString(segmentDirectory.resolve("1_0_7.segment"), "rows");
        try (SegmentStore store = new SegmentStore(segmentDirectory)) {
            assertThat(listSynchronizedPaths(() -> store.quarantineSegment(new SegmentId(1, 0, 7))))
                    .contains(directory, directory.resolve("quarantine"));
        }
        assertThat(directory.resolve("quarantine/1_0_7.segment")).hasContent("rows");
    }

    @Test
    void workerSynchronizesItsAuditLogWhileItIsOpen() throws Exception {
        Path file = directory.resolve("reservations.jsonl");
        CountDownLatch synchronization = new CountDownLatch(1);
        try (RecordingStream events = new RecordingStream()) {
            events.enable("jdk.FileForce").withoutThreshold();
            events.onEvent("jdk.FileForce", event -> {
                if (file.toString().equals(event.getString("path"))) {
                    synchronization.countDown();
                }
            });
            events.startAsync();
            try (AuditLog _ = new AuditLog(file)) {
                assertThat(synchronization.await(1, TimeUnit.MINUTES)).isTrue();
            }
        }
    }

    @Test
    void workerRemovesAPartialLineOfItsAuditLog() throws Exception {
        Path file = Files.writeString(directory.resolve("reservations.jsonl"), "{}\n{\"event\": \"res");

        new AuditLog(file).close();
        new AuditLog(file).close();

        assertThat(Files.readString(file)).matches("\\{}\n(\\{\"event\": \"start\"[^{]*}\n){2}");
    }

    @Test
    void nodeSynchronizesTheParentsOfItsDataDirectory() throws Throwable {
        Path clusterDirectory = Files.createDirectory(directory.resolve("cluster"));
        CommandLine command = NodeCommand.configureCommandLine(new CommandLine(new UnstartableNode()));
        String[] arguments = {"--managers=127.0.0.1:1", "--data-directory=" + clusterDirectory.resolve("node")};

        assertThat(listSynchronizedPaths(() -> command.execute(arguments))).contains(directory, clusterDirectory);
    }

    @CommandLine.Command
    private static final class UnstartableNode extends NodeCommand {
        UnstartableNode() {
            super("worker", 1);
        }

        @Override
        protected AutoCloseable startNode(NodeConfig config) {
            throw new StartupException("the test needs only the data directory");
        }
    }
}
