package gangway.cli.backup;

import static java.util.Objects.requireNonNull;

import gangway.cli.client.ConnectionOptions;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name a backup, of which a command has exactly one. */
final class StoreOptions {
    @Option(names = "--directory", paramLabel = "DIRECTORY", description = "The backup's directory.")
    @Nullable
    Path directory;

    @Option(
            names = "--location",
            paramLabel = "NAME/PATH",
            description = "The backup's path in a location of object storage, which the workers read and write.")
    @Nullable
    String location;

    BackupRepository openRepository(ConnectionOptions server, BackupClient client, int connectionCount) {
        return new BackupRepository(
                location != null
                        ? new LocationStore(location, client)
                        : new DirectoryStore(requireNonNull(directory), server, client, connectionCount));
    }

    @Override
    public String toString() {
        return location != null ? "--location " + location : "--directory " + directory;
    }
}
