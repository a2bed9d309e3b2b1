package gangway.tests;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the release archive outside the checkout. */
class InstallationTest {
    @TempDir
    static Path directory;

    private static String archive;

    @BeforeAll
    static void unpackArchive() {
        archive = runCommand(GangwayCommand.HOME.resolve("bin/release"))
                .requireSuccess()
                .lines()
                .toList()
                .getLast();
        runCommand("tar", "-xzf", archive, "--strip-components", 1).requireSuccess();
    }

    @Test
    void containsOnlyFilesThatRootAloneCanChange() {
        assertThat(runCommand("tar", "--numeric-owner", "-tvf", archive)
                        .requireSuccess()
                        .lines())
                .isNotEmpty()
                .allMatch(line -> line.matches(".....-..-. 0/0 .*"));
    }

    @Test
    void startsAClusterAndLoadsAFile() throws IOException {
        Files.writeString(directory.resolve("orders.csv"), "id,amount\n1,10\n2,20\n");
        try (PortRange ports = PortRange.reserve()) {
            runCommand(
                            "bin/gangway",
                            "cluster",
                            "start",
                            "--directory=cluster",
                            "--managers=1",
                            "--coordinators=1",
                            "--workers=1",
                            "--base-port=" + ports.getBasePort())
                    .requireSuccess();
            try {
                String url = "postgresql://admin@127.0.0.1:%s/gangway".formatted(ports.getBasePort());
                assertThat(runCommand("bin/gangway", "load", "--url", url, "--table=orders", "orders.csv")
                                .requireSuccess())
                        .contains("Loaded 2 rows");
            } finally {
                runCommand("bin/gangway", "cluster", "stop", "--directory=cluster")
                        .requireSuccess();
            }
        }
    }

    @Test
    void runsTheDemoWithTheSeparateBenchmarkArchive() throws IOException {
        assertThat(runCommand("bin/gangway", "demo", "--exit").output()).contains("needs the benchmark libraries");

        runCommand("tar", "-xzf", archive.replace(".tar.gz", "-benchmarks.tar.gz"), "--strip-components", 1)
                .requireSuccess();
        try (PortRange ports = PortRange.reserve()) {
            assertThat(runCommand(
                                    "bin/gangway",
                                    "demo",
                                    "--exit",
                                    "--scale=0.002",
                                    "--clients=25",
                                    "--worker-memory=128MB",
                                    "--base-port=" + ports.getBasePort())
                            .requireSuccess())
                    .contains("50 correct");
        }
    }

    @Test
    void namesTheOptionOfAnUnwritableDataDirectory() {
        GangwayCommand.Result result =
                runCommand("bin/gangway", "manager", "--managers=127.0.0.1:5435", "--data-directory=LICENSE/data");

        assertThat(result.exitStatus()).isOne();
        assertThat(result.output()).contains("cannot write to --data-directory LICENSE/data");
    }

    private static GangwayCommand.Result runCommand(Object... words) {
        return GangwayCommand.runProcess(
                new ProcessBuilder(Stream.of(words).map(Object::toString).toList()).directory(directory.toFile()));
    }
}
