package gangway.benchmark.comparison;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;

/** Runs external programs. */
final class Commands {
    private Commands() {}

    /** Runs a program to its end, and returns its standard output and standard error. */
    static String runCommand(List<?> arguments) throws IOException {
        List<String> command = arguments.stream().map(Object::toString).toList();
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        int exitStatus = process.onExit().join().exitValue();
        if (exitStatus != 0) {
            throw new IOException("%s exited with status %s:%n%s".formatted(command, exitStatus, output));
        }
        return output;
    }
}
