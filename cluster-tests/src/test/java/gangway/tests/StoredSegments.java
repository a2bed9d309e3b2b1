package gangway.tests;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import gangway.storage.LogFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Reads the segments in a worker's data directory, whether they have their own files or are in the log. */
public final class StoredSegments {
    private StoredSegments() {}

    /** Returns a checksum of each segment, by its file name. A damaged record of the log is absent. */
    public static Map<String, HashCode> readChecksums(Path dataDirectory) throws IOException {
        Path directory = dataDirectory.resolve("segments");
        while (Files.exists(directory)) {
            try {
                return readDirectory(directory);
            } catch (NoSuchFileException _) {
                // The worker has deleted a file, and may have moved its segments to a newer one.
            }
        }
        return Map.of();
    }

    private static Map<String, HashCode> readDirectory(Path directory) throws IOException {
        Map<String, HashCode> checksums = new HashMap<>();
        for (Path file : MoreFiles.listFiles(directory)) {
            if (file.toString().endsWith(".segment")) {
                checksums.put(
                        file.getFileName().toString(),
                        MoreFiles.asByteSource(file).hash(Hashing.murmur3_128()));
            }
        }
        LogFormat.readSegments(directory)
                .forEach((id, bytes) -> checksums.put(
                        "%s_%s_%s.segment".formatted(id.tableId(), id.shard(), id.writeId()),
                        Hashing.murmur3_128().hashBytes(bytes)));
        return checksums;
    }
}
