package gangway.node.spool;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Holds received pages in memory while the node's quota lasts, and otherwise in a temporary file. Thread-safe. Only
 * {@link #readPage} waits for the disk, so I/O threads may call the other methods.
 */
public final class PageStore implements AutoCloseable {

    private static final CompletableFuture<?> STORED = CompletableFuture.allOf();

    /** The handle of one page. Its fields are guarded by the store. */
    public static final class StoredPage {
        private final int length;
        private byte @Nullable [] bytes;
        private boolean holdsMemoryQuota;
        private long fileOffset;
        private int checksum;

        private StoredPage(byte[] bytes) {
            this.bytes = bytes;
            length = bytes.length;
        }
    }

    private final SpoolSpace.Accounts space;
    private final Object fileLock = new Object();
    private long memoryBytes;
    private boolean hasOverflowed;
    private volatile boolean isClosed;

    // Guarded by fileLock, which is acquired before this store's monitor.
    private @Nullable Path path;
    private @Nullable RandomAccessFile file;
    private boolean keepsFileOpen = true;
    private long fileBytes;

    public PageStore(SpoolSpace.Accounts space) {
        this.space = space;
    }

    /**
     * Appends a handle for each of {@code pages} to {@code handles}. The pages are readable at once.
     *
     * @return a future that completes when the pages are within the memory quota or on disk
     */
    public synchronized CompletableFuture<?> addPages(List<byte[]> pages, Collection<StoredPage> handles) {
        List<StoredPage> overflow = new ArrayList<>();
        for (byte[] bytes : pages) {
            StoredPage page = new StoredPage(bytes);
            handles.add(page);
            if (!isClosed && space.memory().tryReserve(page.length)) {
                page.holdsMemoryQuota = true;
                memoryBytes += page.length;
            } else {
                overflow.add(page);
            }
        }
        if (overflow.isEmpty() || isClosed) {
            return STORED;
        }
        hasOverflowed = true;
        long backlogBytes = overflow.stream().mapToLong(page -> page.length).sum();
        boolean isReserved = space.backlog().tryReserve(backlogBytes);
        return CompletableFuture.runAsync(
                () -> {
                    // A revocation takes other owners' locks, so it can't run under the caller's.
                    if (!isReserved) {
                        space.backlog().reserve(backlogBytes);
                    }
                    try {
                        overflow.forEach(this::spillPage);
                    } finally {
                        space.backlog().release(backlogBytes);
                    }
                },
                Thread::startVirtualThread);
    }

    /**
     * Moves {@code pages} to disk, after which the store holds neither memory nor a file descriptor between reads. If the
     * future fails, the pages are still readable.
     */
    public synchronized CompletableFuture<?> evictPages(List<StoredPage> pages) {
        hasOverflowed = true;
        return CompletableFuture.runAsync(() -> spillAndCloseFile(pages), Thread::startVirtualThread);
    }

    public byte[] readPage(StoredPage page) {
        byte[] residentBytes = getResidentBytes(page);
        if (residentBytes != null) {
            return residentBytes;
        }
        byte[] bytes = new byte[page.length];
        synchronized (fileLock) {
            try {
                RandomAccessFile input = openFile();
                input.seek(page.fileOffset);
                input.readFully(bytes);
            } catch (IOException exception) {
                throw new SqlException(SqlState.IO_ERROR, "could not read spool file: " + exception, exception);
            } finally {
                if (!keepsFileOpen) {
                    closeFile();
                }
            }
        }
        if (computeChecksum(bytes) != page.checksum) {
            throw new SqlException(
                    SqlState.DATA_CORRUPTED, "checksum mismatch in spool file at offset " + page.fileOffset);
        }
        return bytes;
    }

    /** Frees the memory of a page that will not be read again. */
    public synchronized void releasePage(StoredPage page) {
        page.bytes = null;
        if (page.holdsMemoryQuota && !isClosed) {
            page.holdsMemoryQuota = false;
            memoryBytes -= page.length;
            space.memory().release(page.length);
        }
    }

    @Override
    public synchronized void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        space.memory().release(memoryBytes);
        if (hasOverflowed) {
            Thread.startVirtualThread(this::deleteFile);
        }
    }

    private synchronized byte @Nullable [] getResidentBytes(StoredPage page) {
        return page.bytes;
    }

    private void spillAndCloseFile(List<StoredPage> pages) {
        synchronized (fileLock) {
            keepsFileOpen = false;
            try {
                pages.forEach(this::spillPage);
            } finally {
                closeFile();
            }
        }
    }

    private void spillPage(StoredPage page) {
        synchronized (fileLock) {
            byte[] bytes = getResidentBytes(page);
            if (bytes == null || isClosed) {
                return;
            }
            space.disk().reserve(bytes.length);
            page.fileOffset = fileBytes;
            page.checksum = computeChecksum(bytes);
            fileBytes += bytes.length;
            try {
                RandomAccessFile output = openFile();
                output.seek(page.fileOffset);
                output.write(bytes);
            } catch (IOException exception) {
                throw new SqlException(SqlState.DISK_FULL, "could not write spool file: " + exception, exception);
            }
            releasePage(page);
        }
    }

    /** Unlike a channel, a {@link RandomAccessFile} stays open when one of its readers is interrupted. */
    private RandomAccessFile openFile() throws IOException {
        if (file == null) {
            if (isClosed) {
                throw new IOException("the store is closed");
            }
            if (path == null) {
                path = Files.createTempFile(space.directory(), "pages-", ".tmp");
            }
            file = new RandomAccessFile(path.toFile(), "rw");
        }
        return file;
    }

    private void closeFile() {
        try (RandomAccessFile _ = file) {
            file = null;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void deleteFile() {
        synchronized (fileLock) {
            try {
                closeFile();
                if (path != null) {
                    Files.deleteIfExists(path);
                }
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            } finally {
                space.disk().release(fileBytes);
            }
        }
    }

    private static int computeChecksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
