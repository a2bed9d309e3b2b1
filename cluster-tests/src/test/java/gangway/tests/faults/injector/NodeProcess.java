package gangway.tests.faults.injector;

import static gangway.tests.faults.injector.Commands.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import gangway.cli.cluster.NodeRole;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One node's process. Its log and its audit log are outside its data directory, so disk faults spare them. */
public final class NodeProcess {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

    final String name;
    final NodeRole role;
    final String host;
    final String address;
    final Path dataDirectory;

    private final Path runDirectory;
    private final Path logFile;
    private final List<String> command;
    private volatile Process process;
    private volatile long bootLogOffset;

    NodeProcess(String name, NodeRole role, String host, String address, Path runDirectory, List<String> command) {
        this.name = name;
        this.role = role;
        this.host = host;
        this.address = address;
        this.runDirectory = runDirectory;
        dataDirectory = runDirectory.resolve(name);
        logFile = runDirectory.resolve(name + ".log");
        this.command = Stream.concat(
                        command.stream(), Stream.of("--name", name, "--data-directory", dataDirectory.toString()))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    public String getName() {
        return name;
    }

    public void startProcess() throws IOException {
        Path auditLink = Files.createDirectories(dataDirectory).resolve("reservations.jsonl");
        if (role == NodeRole.WORKER && !Files.isSymbolicLink(auditLink)) {
            Files.createSymbolicLink(auditLink, runDirectory.resolve(name + ".audit.jsonl"));
        }
        bootLogOffset = logFile.toFile().length();
        process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
                .start();
    }

    /** Waits until the node listens or has exited. */
    public void awaitStart() throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
        while (isAlive() && !readBootLog().contains("Started " + name)) {
            if (System.nanoTime() > deadlineNanos) {
                throw new IOException("%s did not start within %s; see %s".formatted(name, START_TIMEOUT, logFile));
            }
            Thread.sleep(50);
        }
    }

    /** Sends SIGTERM, and waits for the exit. */
    void stopProcess() {
        process.destroy();
        process.onExit().join();
    }

    /** Applies from the next start on. */
    void setInstallation(Path home, Path libraryDirectory) {
        int index = Iterables.indexOf(command, word -> word.endsWith("/bin/run-node"));
        command.set(index, home.resolve("bin/run-node").toString());
        command.set(index + 1, libraryDirectory.toString());
    }

    public void killProcess() {
        if (process != null) {
            process.destroyForcibly().onExit().join();
        }
    }

    /** Returns the node's use of each resource. Measuring the heap runs a full collection. */
    public Map<String, Long> measureResources() throws IOException {
        long initialLogKib = measureRaftLogKib();
        String histogram = runCommand(Commands.getJdkTool("jcmd"), process.pid(), "GC.class_histogram")
                .strip();
        Files.writeString(runDirectory.resolve(name + ".histogram"), histogram);
        // A manager's heap has a copy of its log, which a compaction may have emptied during the histogram.
        long logKib = Math.max(initialLogKib, measureRaftLogKib());
        return Map.of(
                "heap KiB without the Raft log",
                (Long.parseLong(histogram.substring(histogram.lastIndexOf(' ') + 1)) >> 10) - logKib,
                "threads",
                countProcessEntries("task"),
                "file handles",
                countProcessEntries("fd"));
    }

    /** Returns 0 unless the node is a manager. */
    public long measureRaftLogKib() {
        return dataDirectory.resolve("log").toFile().length() >> 10;
    }

    /** Applies from the next start on. */
    void addArgument(String argument) {
        command.add(argument);
    }

    long getProcessId() {
        return process.pid();
    }

    boolean isAlive() {
        return process.isAlive();
    }

    String describeExit() throws IOException {
        String lastMessage =
                readBootLog().lines().filter(line -> !line.startsWith("\t")).reduce("", (_, line) -> line);
        return "exit status %s after: %s".formatted(process.exitValue(), lastMessage);
    }

    public void sendSignal(String signal) throws IOException {
        if (isAlive()) {
            sendSignal(List.of(this), signal);
        }
    }

    static void sendSignal(List<NodeProcess> nodes, String signal) throws IOException {
        runCommand(
                "sh",
                "-c",
                "kill -" + signal
                        + nodes.stream().map(node -> " " + node.getProcessId()).collect(Collectors.joining()));
    }

    /** Returns what the node has logged since its latest start. */
    String readBootLog() throws IOException {
        try (InputStream input = Files.newInputStream(logFile)) {
            input.skipNBytes(bootLogOffset);
            return new String(input.readAllBytes(), UTF_8);
        }
    }

    private long countProcessEntries(String directory) throws IOException {
        try (Stream<Path> entries = Files.list(Path.of("/proc", Long.toString(process.pid()), directory))) {
            return entries.count();
        }
    }
}
