package gangway.tests.manager;

import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import gangway.rpc.query.WarmUpScript;
import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.PortRange;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Managers without other nodes, each run in the foreground by {@code gangway manager}. */
final class ManagerProcesses implements AutoCloseable {
    private final PortRange ports = PortRange.reserve();
    private final Map<Integer, Process> processes = new HashMap<>();
    private final Path directory;
    private final int managerCount;

    ManagerProcesses(Path directory, int managerCount) throws IOException {
        this.directory = directory;
        this.managerCount = managerCount;
        for (int index = 0; index < managerCount; index++) {
            startManager(index);
        }
    }

    List<String> listAddresses() {
        return IntStream.range(0, managerCount)
                .mapToObj(index -> "127.0.0.1:" + (ports.getBasePort() + index))
                .toList();
    }

    Path getDataDirectory(int index) {
        return directory.resolve("manager-" + index);
    }

    void startManager(int index) throws IOException {
        ProcessBuilder builder = GangwayCommand.prepareGangway(
                "manager", "--data-directory", getDataDirectory(index), "--port", ports.getBasePort() + index);
        builder.environment().remove(WarmUpScript.ENABLING_VARIABLE);
        builder.environment().put("GANGWAY_MANAGERS", String.join(",", listAddresses()));
        builder.environment().putIfAbsent("GANGWAY_JAVA_OPTIONS", "-Xmx1g -XX:ActiveProcessorCount=4");
        builder.redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(getLogFile(index).toFile()));
        processes.put(index, builder.start());
    }

    void awaitElection() {
        IntStream.range(0, managerCount).forEach(index -> awaitRejoin(index, 0));
    }

    void startAndAwaitRejoin(int index) throws IOException {
        int logOffset = readLog(index).length();
        startManager(index);
        awaitRejoin(index, logOffset);
    }

    private void awaitRejoin(int index, int logOffset) {
        waitUntilAsserted(() -> assertThat(readLog(index).substring(logOffset)).containsAnyOf("Following", "Leading"));
    }

    void killManager(int index) {
        processes.get(index).destroyForcibly().onExit().join();
    }

    void sendSignal(int index, String signal) {
        GangwayCommand.sendSignal(processes.get(index).pid(), signal);
    }

    /** Sets the offset beyond which the manager's writes fail, as they do on a full disk. */
    void limitFileSize(int index, String limit) {
        String pid = Long.toString(processes.get(index).pid());
        GangwayCommand.runProcess(new ProcessBuilder("prlimit", "--pid", pid, "--fsize=" + limit + ":"))
                .requireSuccess();
    }

    void deleteData(int index) throws IOException {
        MoreFiles.deleteRecursively(getDataDirectory(index), RecursiveDeleteOption.ALLOW_INSECURE);
    }

    Duration getCpuTime(int index) {
        return processes.get(index).info().totalCpuDuration().orElseThrow();
    }

    String readLog(int index) throws IOException {
        return Files.readString(getLogFile(index));
    }

    private Path getLogFile(int index) {
        return directory.resolve("manager-" + index + ".log");
    }

    @Override
    public void close() throws IOException {
        processes.keySet().forEach(this::killManager);
        ports.close();
    }
}
