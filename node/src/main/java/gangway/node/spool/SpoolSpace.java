package gangway.node.spool;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import gangway.columnar.SqlState;
import gangway.node.options.ByteSizeConverter;
import gangway.node.quota.ResourceOwner;
import gangway.node.quota.SharedResource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The memory of a node's {@link PageStore}s and streams, and the disk space of all its temporary files. */
public record SpoolSpace(SharedResource memory, SharedResource disk, Path directory) {
    private static final String QUERY_LIMIT_PROPERTY = "gangway.temp_file_limit";
    private static final long MIN_DISK_BYTES = 1L << 30;

    /** One query's part of the space. */
    public record Accounts(SharedResource.Account memory, SharedResource.Account disk, Path directory)
            implements AutoCloseable {
        @Override
        public void close() {
            memory.close();
            disk.close();
        }
    }

    /** Creates a space of whose {@code diskBytes} one query gets at most half. */
    public SpoolSpace(long memoryBytes, long diskBytes, Path directory) {
        this(
                new SharedResource(new SharedResource.Limits(
                        "page memory",
                        SqlState.OUT_OF_MEMORY,
                        memoryBytes,
                        memoryBytes,
                        "An administrator can increase the node's memory.")),
                new SharedResource(new SharedResource.Limits(
                        "temporary files",
                        SqlState.DISK_FULL,
                        diskBytes,
                        diskBytes / 2,
                        "An administrator can raise " + QUERY_LIMIT_PROPERTY + ".")),
                directory);
    }

    /**
     * Creates or empties {@code directory}. The disk quota is twice the per-query limit in the system property
     * {@value #QUERY_LIMIT_PROPERTY}, and by default half of the free space.
     */
    public static SpoolSpace create(Path directory, long memoryBytes) throws IOException {
        Files.createDirectories(directory);
        MoreFiles.deleteDirectoryContents(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        String queryLimit = System.getProperty(QUERY_LIMIT_PROPERTY);
        long diskBytes = queryLimit != null
                ? 2 * new ByteSizeConverter().convert(queryLimit)
                : Math.max(MIN_DISK_BYTES, Files.getFileStore(directory).getUsableSpace() / 2);
        return new SpoolSpace(memoryBytes, diskBytes, directory);
    }

    public Accounts openAccounts(ResourceOwner owner) {
        return new Accounts(memory.openAccount(owner), disk.openAccount(owner), directory);
    }
}
