package gangway.cli.backup;

import static gangway.tests.fixture.SyncRecorder.listSynchronizedPaths;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import gangway.cli.client.ConnectionOptions;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BackupDirectoryTest {
    @Test
    void synchronizesTheParentsOfANewDirectory(@TempDir Path directory) throws Throwable {
        DirectoryStore backup = new DirectoryStore(
                directory.resolve("backups/monday"),
                new ConnectionOptions(),
                new BackupClient(Reflection.newProxy(Connection.class, (_, _, _) -> null)),
                1);

        assertThat(listSynchronizedPaths(backup::prepareForBackup)).contains(directory, directory.resolve("backups"));
    }
}
