package gangway.tests.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import gangway.columnar.ClusterVersion;
import gangway.tests.fixture.GangwayCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Finds changes that an earlier release could not read. docs/architecture/cluster-versions.md tells how to gate one. */
final class ClusterFormatTest {
    private static final Path RECORDED_DIRECTORY = Path.of("src/test/resources/cluster-formats");

    /** With {@code -Dgangway.recordFormat}, it first rewrites the description of the newest version. */
    @Test
    void eachSupportedVersionHasItsRecordedFormat() throws IOException {
        for (int version = ClusterVersion.SUPPORTED.oldest(); version <= ClusterVersion.SUPPORTED.newest(); version++) {
            List<String> lines = FormatDescription.describeVersion(version);
            Path file = RECORDED_DIRECTORY.resolve("version-%s.txt".formatted(version));
            if (System.getProperty("gangway.recordFormat") != null && version == ClusterVersion.SUPPORTED.newest()) {
                Files.write(file, lines);
            }

            assertThat(listDifferences(Files.readAllLines(file), lines))
                    .as("changes of cluster version %s, which docs/architecture/cluster-versions.md explains", version)
                    .isEmpty();
        }
    }

    /** The rules of the log are left to {@code ReleasedLogTest} and to the state hashes. */
    @Test
    void descriptionShowsOnlyUngatedChanges(@TempDir Path directory) throws IOException {
        List<String> current = describeBuild(GangwayCommand.HOME.resolve("cli/target/lib"));
        Path gated = NextRelease.buildInstallation(directory.resolve("gated"));
        Path ungated = NextRelease.buildInstallation(directory.resolve("ungated"), NextRelease.Change.values());

        assertThat(listDifferences(current, describeBuild(gated.resolve("lib"))))
                .isEmpty();
        assertThat(String.join("\n", listDifferences(current, describeBuild(ungated.resolve("lib")))))
                .contains(
                        "+ type ManagerMessage$Heartbeat (",
                        "+ type ClusterSnapshot (",
                        "+ type SharedPlan (",
                        "+ function next_double(int8)",
                        "+ type Partitioning$Hash (",
                        "+ state of BIT_OR(integer)",
                        "+ segment of text");
    }

    private static List<String> describeBuild(Path libraryDirectory) {
        String classPath = Stream.of(FormatDescription.class, ClassFileImporter.class)
                .map(type ->
                        type.getProtectionDomain().getCodeSource().getLocation().getPath())
                .collect(Collectors.joining(":", libraryDirectory + "/*:", ""));
        return GangwayCommand.runProcess(new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@" + GangwayCommand.HOME.resolve("conf/jvm.options"),
                        "@" + GangwayCommand.HOME.resolve("conf/engine-jvm.options"),
                        "-cp",
                        classPath,
                        FormatDescription.class.getName()))
                .requireSuccess()
                .lines()
                .filter(line -> !line.startsWith("time="))
                .toList();
    }

    private static List<String> listDifferences(List<String> expected, List<String> actual) {
        Set<String> expectedLines = ImmutableSet.copyOf(expected);
        Set<String> actualLines = ImmutableSet.copyOf(actual);
        return Stream.concat(
                        Sets.difference(expectedLines, actualLines).stream().map(line -> "- " + line),
                        Sets.difference(actualLines, expectedLines).stream().map(line -> "+ " + line))
                .toList();
    }
}
