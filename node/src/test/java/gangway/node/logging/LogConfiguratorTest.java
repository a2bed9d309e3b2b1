package gangway.node.logging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import com.google.common.io.MoreFiles;
import gangway.node.options.StartupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.Logger;

class LogConfiguratorTest {
    private final LoggerContext context = new LoggerContext();
    private final Logger logger = context.getLogger("gangway.Example");

    @TempDir
    Path directory;

    @BeforeEach
    void initializeContext() {
        context.setMDCAdapter(new LogbackMDCAdapter());
    }

    @AfterEach
    void stopContext() {
        context.stop();
    }

    @Test
    void writesAnEventAsOneLineOfEscapedFields() throws IOException {
        Path file = directory.resolve("node.log");
        LogConfigurator.redirectToFile(context, file, LogConfigurator.MAX_FILE_BYTES);

        logger.atError()
                .addKeyValue("ticket_id", 7)
                .addKeyValue("team", "a\" ticket_id=8")
                .setCause(new IOException("first\nsecond"))
                .log("Cannot read {}", "x\ny");

        assertThat(Files.readAllLines(file))
                .singleElement()
                .asString()
                .matches("time=\\S+Z level=ERROR logger=Example .*")
                .contains(
                        "message=\"Cannot read x\\ny\" ticket_id=7 team=\"a\\\" ticket_id=8\"",
                        "stack_trace=\"java.io.IOException: first\\nsecond");
    }

    @ParameterizedTest
    @ValueSource(strings = {"logs", "logs (copy)"})
    void keepsOnlyTheLatestFiveFiles(String directoryName) throws IOException {
        Path logDirectory = directory.resolve(directoryName);
        LogConfigurator.redirectToFile(context, logDirectory.resolve("node.log"), 1_000);

        for (int index = 0; index < 200; index++) {
            logger.info("Event {}", index);
        }

        assertThat(MoreFiles.listFiles(logDirectory))
                .hasSize(5)
                .allSatisfy(file -> assertThat(Files.size(file)).isLessThan(1_200));
        assertThat(logDirectory.resolve("node.log")).content().contains("Event 199");
    }

    @Test
    void resumesAfterARotationCouldNotCreateItsFile() throws IOException {
        Path logDirectory = directory.resolve("logs");
        LogConfigurator.redirectToFile(context, logDirectory.resolve("node.log"), 1);
        Files.move(logDirectory, directory.resolve("moved"));
        for (String suffix : List.of("", ".1", ".2", ".3", ".4")) {
            Files.createDirectories(logDirectory.resolve("node.log" + suffix, "entry"));
        }
        for (int index = 0; index < 20; index++) {
            logger.info("Event {}", index);
        }
        Files.move(logDirectory, directory.resolve("unwritable"));

        logger.info("Later event");

        assertThat(logDirectory.resolve("node.log")).content().contains("Later event");
    }

    @Test
    void refusesAFileNameThatCannotBeRotated() {
        assertThatThrownBy(() -> LogConfigurator.redirectToFile(context, directory.resolve("100%done"), 1_000))
                .hasMessageStartingWith("--log-file must not contain");
    }

    @Test
    void refusesAnUnwritableFile() {
        assertThatThrownBy(() -> LogConfigurator.redirectToFile(context, directory, 1_000))
                .isInstanceOf(StartupException.class)
                .hasMessage("cannot write to --log-file " + directory);
    }
}
