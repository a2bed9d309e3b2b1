package gangway.tests.faults.injector;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Runs the system's tools. */
final class Commands {
    private Commands() {}

    /** Returns the command's output, and throws unless its exit status is 0. */
    static String runCommand(Object... words) throws IOException {
        List<String> command = Stream.of(words).map(Object::toString).toList();
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException("%s exited with status %s: %s".formatted(command, process.exitValue(), output));
        }
        return output;
    }

    static String getJdkTool(String name) {
        return Path.of(System.getProperty("java.home"), "bin", name).toString();
    }
}
