package gangway.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

class GangwayMainTest {
    static Stream<String> listCommandNames() {
        return listSubcommandNames(new CommandLine(new GangwayMain()));
    }

    private static Stream<String> listSubcommandNames(CommandLine command) {
        return command.getSubcommands().entrySet().stream()
                .flatMap(entry -> Stream.concat(
                        Stream.of(entry.getKey()),
                        listSubcommandNames(entry.getValue()).map(name -> entry.getKey() + " " + name)));
    }

    @ParameterizedTest
    @MethodSource("listCommandNames")
    void acceptsTheHelpOption(String commandName) {
        List<CommandLine> parsedCommands = new CommandLine(new GangwayMain())
                .parseArgs((commandName + " --help").split(" "))
                .asCommandLineList();

        assertThat(parsedCommands.getLast().isUsageHelpRequested()).isTrue();
    }
}
