package gangway.worker.external;

import gangway.columnar.Batch;
import gangway.engine.context.BatchReader;
import gangway.engine.context.BatchSource;
import gangway.engine.context.DriverContext;
import gangway.plan.external.ExternalUnit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Downloads each unit to temporary files ahead of the driver that decodes it. The files count as spill space, so the size of an
 * object or of a row group costs no heap. Thread-safe.
 */
final class DownloadSource<U extends ExternalUnit> implements BatchSource {
    private static final int MAX_READ_AHEAD_COUNT = 8;
    private static final long MAX_READ_AHEAD_BYTES = 64 << 20;

    interface UnitReader extends BatchReader {
        void close();
    }

    interface UnitFormat<U> {
        /** Runs outside any driver. It passes the size of what it will write to {@code reserveDisk}. */
        void downloadUnit(U unit, Path directory, LongConsumer reserveDisk) throws IOException;

        UnitReader openUnit(U unit, Path directory, DriverContext driver);
    }

    private record Download<U>(U unit, AtomicLong diskBytes, CompletableFuture<Path> directory) {}

    private final ExternalContext context;
    private final UnitFormat<U> format;
    private final Queue<U> remainingUnits;
    private final Queue<Download<U>> downloads = new ArrayDeque<>();

    DownloadSource(ExternalContext context, UnitFormat<U> format, List<U> units) {
        this.context = context;
        this.format = format;
        remainingUnits = new ArrayDeque<>(units);
    }

    @Override
    public BatchReader openReader(DriverContext driver) {
        return new BatchReader() {
            private BatchReader unitReader = () -> null;
            private Runnable closeUnit = () -> {};

            @Override
            public @Nullable Batch readBatch() {
                while (true) {
                    Batch batch = unitReader.readBatch();
                    if (batch != null) {
                        return batch;
                    }
                    unitReader = () -> null;
                    closeUnit.run();
                    Download<U> download = takeDownload();
                    if (download == null) {
                        return null;
                    }
                    Path directory = ExternalContext.awaitTransfer(download.directory(), driver);
                    driver.checkpoint();
                    UnitReader reader = format.openUnit(download.unit(), directory, driver);
                    unitReader = reader;
                    closeUnit = context.registerCloseAction(() -> {
                        reader.close();
                        ExternalContext.deleteDirectory(directory);
                        context.disk.release(download.diskBytes().get());
                    });
                }
            }
        };
    }

    private synchronized @Nullable Download<U> takeDownload() {
        startDownloads();
        Download<U> download = downloads.poll();
        startDownloads();
        return download;
    }

    private void startDownloads() {
        while (!remainingUnits.isEmpty()
                && downloads.size() < MAX_READ_AHEAD_COUNT
                && downloads.stream()
                                .mapToLong(download -> download.unit().countBytes())
                                .sum()
                        < MAX_READ_AHEAD_BYTES) {
            U unit = remainingUnits.remove();
            AtomicLong diskBytes = new AtomicLong();
            downloads.add(
                    new Download<>(unit, diskBytes, context.transfers.startCall(() -> downloadUnit(unit, diskBytes))));
        }
    }

    private Path downloadUnit(U unit, AtomicLong diskBytes) {
        try {
            Path directory = context.createDirectory();
            format.downloadUnit(unit, directory, byteCount -> {
                context.disk.reserve(byteCount);
                diskBytes.addAndGet(byteCount);
            });
            return directory;
        } catch (IOException exception) {
            throw ExternalContext.createDiskError(exception);
        }
    }
}
