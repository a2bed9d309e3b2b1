package gangway.rpc.query;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The memory and disk that all of a node's {@link PageStore}s share. */
public record SpoolSpace(ByteQuota memory, ByteQuota disk, Path directory) {
    private static final long MIN_DISK_BYTES = 1L << 30;

    /** Creates or empties {@code directory}. The disk quota is half of the free space. */
    public static SpoolSpace create(Path directory, long memoryBytes) throws IOException {
        Files.createDirectories(directory);
        MoreFiles.deleteDirectoryContents(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        long diskBytes = Math.max(MIN_DISK_BYTES, Files.getFileStore(directory).getUsableSpace() / 2);
        return new SpoolSpace(new ByteQuota(memoryBytes), new ByteQuota(diskBytes), directory);
    }

    /** Reserves disk space for a query that already has {@code heldBytes}. One query gets at most half of the quota. */
    public void reserveDisk(long heldBytes, long byteCount) {
        long queryLimitBytes = disk.getLimitBytes() / 2;
        if (heldBytes + byteCount > queryLimitBytes || !disk.tryReserve(byteCount)) {
            throw new SqlException(
                    SqlState.DISK_FULL,
                    "temporary files exceed the limit of %s bytes per query or %s bytes per node"
                            .formatted(queryLimitBytes, disk.getLimitBytes()));
        }
    }
}
