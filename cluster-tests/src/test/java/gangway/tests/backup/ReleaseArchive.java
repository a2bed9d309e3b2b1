package gangway.tests.backup;

import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A tar file with directories that a release wrote. */
record ReleaseArchive(String name) {
    private static final Path DIRECTORY = Path.of("src/test/releases").toAbsolutePath();

    static List<ReleaseArchive> listArchives(String glob) throws IOException {
        List<ReleaseArchive> archives = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(DIRECTORY, glob)) {
            files.forEach(
                    file -> archives.add(new ReleaseArchive(file.getFileName().toString())));
        }
        return archives;
    }

    /** Archives files and directories of {@code cluster}. It fails if the archive exists, because none may be rewritten. */
    void writeMembers(TestCluster cluster, List<String> memberNames) throws IOException {
        Files.createFile(DIRECTORY.resolve(name));
        runTar(cluster, "-czf", memberNames);
    }

    void extractMembers(TestCluster cluster, List<String> memberNames) {
        runTar(cluster, "-xzf", memberNames);
    }

    private void runTar(TestCluster cluster, String mode, List<String> memberNames) {
        ProcessBuilder tar =
                new ProcessBuilder("tar", mode, DIRECTORY.resolve(name).toString());
        tar.command().addAll(memberNames);
        GangwayCommand.runProcess(tar.directory(cluster.getDirectory().toFile()))
                .requireSuccess();
    }
}
