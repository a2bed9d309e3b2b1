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

/**
 * The memory of a node's {@link PageStore}s and streams, and the disk space of all its temporary files.
 *
 * @param backlog the pages that have arrived without room in {@code memory}, and are not yet on disk
 */
public record SpoolSpace(SharedResource memory, SharedResource backlog, SharedResource disk, Path directory) {
    private static final String QUERY_LIMIT_PROPERTY = "gangway.temp_file_limit";

    /** One query's part of the space. */
    public record Accounts(
            SharedResource.Account memory, SharedResource.Account backlog, SharedResource.Account disk, Path directory)
            implements AutoCloseable {
        @Override
        public void close() {
            memory.close();
            backlog.close();
            disk.close();
        }
    }

    /** Creates a space of whose {@code diskBytes} one query gets at most half. */
    public SpoolSpace(long memoryBytes, long diskBytes, Path directory) {
        this(
                createMemory("page memory", memoryBytes),
                createMemory(
                        "memory for pages that wait for the disk",
                        Runtime.getRuntime().maxMemory() / 4),
                new SharedResource(createDiskLimits(diskBytes)),
                directory);
    }

    /**
     * Creates or empties {@code directory}. The disk quota is twice the per-query limit in the system property
     * {@value #QUERY_LIMIT_PROPERTY}, and otherwise follows {@link #updateDiskQuota}.
     */
    public static SpoolSpace create(Path directory, long memoryBytes) throws IOException {
        Files.createDirectories(directory);
        MoreFiles.deleteDirectoryContents(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        String queryLimit = System.getProperty(QUERY_LIMIT_PROPERTY);
        SpoolSpace space = new SpoolSpace(
                memoryBytes, queryLimit == null ? 0 : 2 * new ByteSizeConverter().convert(queryLimit), directory);
        space.updateDiskQuota();
        return space;
    }

    /** Sets a default disk quota to half of the space that would be free without the temporary files. */
    public void updateDiskQuota() {
        if (System.getProperty(QUERY_LIMIT_PROPERTY) == null) {
            disk.setLimits(createDiskLimits((directory.toFile().getUsableSpace() + disk.getReservedBytes()) / 2));
        }
    }

    private static SharedResource createMemory(String name, long byteCount) {
        return new SharedResource(new SharedResource.Limits(
                name,
                SqlState.OUT_OF_MEMORY,
                byteCount,
                byteCount,
                "An administrator can increase the node's memory."));
    }

    private static SharedResource.Limits createDiskLimits(long byteCount) {
        return new SharedResource.Limits(
                "temporary files",
                SqlState.DISK_FULL,
                byteCount,
                byteCount / 2,
                "An administrator can free disk space, or set " + QUERY_LIMIT_PROPERTY + ".");
    }

    public Accounts openAccounts(ResourceOwner owner) {
        return new Accounts(memory.openAccount(owner), backlog.openAccount(owner), disk.openAccount(owner), directory);
    }

    /** Opens accounts for pages that {@code owner} can do without; see {@link SharedResource#openOptionalAccount}. */
    public Accounts openOptionalAccounts(ResourceOwner owner) {
        return new Accounts(
                memory.openAccount(owner), backlog.openAccount(owner), disk.openOptionalAccount(owner), directory);
    }
}
