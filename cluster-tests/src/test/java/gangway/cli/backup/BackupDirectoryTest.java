package gangway.cli.backup;

import static gangway.tests.fixture.SyncRecorder.listSynchronizedPaths;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BackupDirectoryTest {
    @Test
    void synchronizesTheParentsOfANewDirectory(@TempDir Path directory) throws Throwable {
        BackupDirectory backup = new BackupDirectory();
        backup.path = directory.resolve("backups/monday");

        assertThat(listSynchronizedPaths(backup::createEmpty)).contains(directory, directory.resolve("backups"));
    }
}
