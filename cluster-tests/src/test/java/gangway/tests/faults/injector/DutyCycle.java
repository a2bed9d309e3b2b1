package gangway.tests.faults.injector;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Makes processes five times slower, by stopping them for 80 ms of every 100 ms as a CPU quota does. */
final class DutyCycle implements AutoCloseable {
    /** {@code read} has a status above 128 after its timeout, so the loop ends with the standard input. */
    private static final String SCRIPT = """
            while kill -STOP "$@"; read -t 0.08; kill -CONT "$@"; read -t 0.02; (( $? > 128 )); do :; done""";

    private final Process shell;

    DutyCycle(List<NodeProcess> nodes) throws IOException {
        List<String> command = new ArrayList<>(List.of("bash", "-c", SCRIPT, "bash"));
        nodes.forEach(node -> command.add(Long.toString(node.getProcessId())));
        shell = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }

    @Override
    public void close() throws IOException {
        shell.getOutputStream().close();
        shell.onExit().join();
    }
}
