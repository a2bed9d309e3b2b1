package gangway.cli.backup;

import static gangway.tests.fixture.SyncRecorder.listSynchronizedPaths;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import gangway.cli.client.ConnectionOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BackupDirectoryTest {
    private static final int WRITER_COUNT = 4;

    @Test
    void neverReplacesTheObjectOfAConcurrentCreation(@TempDir Path directory) throws Exception {
        DirectoryStore store = createStore(directory);
        CyclicBarrier barrier = new CyclicBarrier(WRITER_COUNT);
        List<Callable<List<Byte>>> writers = new ArrayList<>();
        for (byte index = 0; index < WRITER_COUNT; index++) {
            byte[] bytes = {index};
            writers.add(() -> {
                List<Byte> winners = new ArrayList<>();
                for (int version = 0; version < 1000; version++) {
                    barrier.await(1, TimeUnit.MINUTES);
                    store.createObject("manifest." + version, bytes);
                    winners.add(Files.readAllBytes(directory.resolve("manifest." + version))[0]);
                }
                return winners;
            });
        }

        try (ExecutorService threads = Executors.newFixedThreadPool(WRITER_COUNT)) {
            List<Future<List<Byte>>> results = threads.invokeAll(writers);
            for (Future<List<Byte>> result : results) {
                assertThat(result.get()).isEqualTo(results.getFirst().get());
            }
        }
    }

    @Test
    void synchronizesTheParentsOfANewDirectory(@TempDir Path directory) throws Throwable {
        DirectoryStore backup = createStore(directory.resolve("backups/monday"));

        assertThat(listSynchronizedPaths(backup::prepareForBackup)).contains(directory, directory.resolve("backups"));
    }

    private static DirectoryStore createStore(Path directory) {
        return new DirectoryStore(
                directory,
                new ConnectionOptions(),
                new BackupClient(Reflection.newProxy(Connection.class, (_, _, _) -> null)),
                1);
    }
}
