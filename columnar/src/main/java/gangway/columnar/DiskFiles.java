package gangway.columnar;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;

/** File operations that stay correct through a power failure. */
public final class DiskFiles {
    private DiskFiles() {}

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
}
