package gangway.rpc.query;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.rpc.node.ByteSizeConverter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The memory and disk that all of a node's {@link PageStore}s share. */
public record SpoolSpace(ByteQuota memory, ByteQuota disk, Path directory) {
    private static final String QUERY_LIMIT_PROPERTY = "gangway.temp_file_limit";
    private static final long MIN_DISK_BYTES = 1L << 30;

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
        return new SpoolSpace(new ByteQuota(memoryBytes), new ByteQuota(diskBytes), directory);
    }

    /** Reserves disk space for a query that already has {@code heldBytes}. One query gets at most half of the quota. */
    public void reserveDisk(long heldBytes, long byteCount) {
        long queryLimitBytes = disk.getLimitBytes() / 2;
        if (heldBytes + byteCount > queryLimitBytes || !disk.tryReserve(byteCount)) {
            throw new SqlException(
                    SqlState.DISK_FULL,
                    "temporary files exceed the limit of %s bytes per query or %s bytes per node"
                            .formatted(queryLimitBytes, disk.getLimitBytes()),
                    "Select fewer rows or columns, or ask an administrator to raise " + QUERY_LIMIT_PROPERTY + ".");
        }
    }
}
