package gangway.columnar;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;

/** File operations that stay correct through a power failure or an unreadable sector. */
public final class DiskFiles {
    private static final int SECTOR_BYTES = 4096;

    /** The bytes of a file, with zeros in place of each sector that could not be read. */
    public record Contents(byte[] bytes, boolean hadReadError) {}

    private DiskFiles() {}

    /** Reads a file whose format has checksums, so that an unreadable sector becomes damage like any other. */
    public static Contents readDespiteErrors(Path file) throws IOException {
        try {
            return new Contents(Files.readAllBytes(file), false);
        } catch (FileSystemException exception) {
            throw exception; // The file could not be opened.
        } catch (IOException _) {
            return new Contents(readSectors(file), true);
        }
    }

    private static byte[] readSectors(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            byte[] bytes = new byte[Math.toIntExact(channel.size())];
            for (int offset = 0; offset < bytes.length; offset += SECTOR_BYTES) {
                try {
                    channel.position(offset)
                            .read(ByteBuffer.wrap(bytes, offset, Math.min(SECTOR_BYTES, bytes.length - offset)));
                } catch (IOException _) {
                    // The sector stays zero.
                }
            }
            return bytes;
        }
    }

    /** Makes the contents of a file, or the creation and renaming of the files in a directory, durable. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    /**
     * Like {@link Files#createDirectories}, but durable. It also synchronizes the ancestors that existed, because whoever
     * created them may not have done so.
     */
    public static Path createDirectories(Path directory, FileAttribute<?>... attributes) throws IOException {
        Path realPath = Files.createDirectories(directory, attributes).toRealPath();
        Object device = Files.getAttribute(realPath, "unix:dev");
        for (Path parent = realPath.getParent();
                parent != null && device.equals(Files.getAttribute(parent, "unix:dev"));
                parent = parent.getParent()) {
            if (Files.isReadable(parent)) {
                syncPath(parent);
            }
        }
        return directory;
    }

    /** Replaces the contents of {@code path} atomically and durably. */
    public static void replaceFile(Path path, String text) throws IOException {
        Path temporaryPath = path.resolveSibling(path.getFileName() + ".tmp");
        Files.writeString(
                temporaryPath,
                text,
                StandardOpenOption.CREATE,
                StandardOpenOption.TRUNCATE_EXISTING,
                StandardOpenOption.SYNC);
        Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
        syncPath(path.resolveSibling("."));
    }

    /** Returns a line with the CRC-32C of {@code body}, followed by {@code body}. */
    public static String prependChecksum(String body) {
        return Hashing.crc32c().hashString(body, StandardCharsets.UTF_8) + "\n" + body;
    }
}
