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
import java.util.function.Function;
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
        /**
         * Runs outside any driver, and passes the size of what it will write to {@code reserveDisk}. Returns the function with which a
         * driver opens the files.
         */
        Function<DriverContext, UnitReader> downloadUnit(U unit, Path directory, LongConsumer reserveDisk)
                throws IOException;
    }

    private record LocalUnit(Path directory, long diskBytes, Function<DriverContext, UnitReader> opener) {}

    private record Download<U>(U unit, CompletableFuture<LocalUnit> result) {}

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
                    LocalUnit unit = ExternalContext.awaitTransfer(download.result(), driver);
                    driver.checkpoint();
                    UnitReader reader = unit.opener().apply(driver);
                    unitReader = reader;
                    closeUnit = context.registerCloseAction(() -> {
                        reader.close();
                        ExternalContext.deleteDirectory(unit.directory());
                        context.disk.release(unit.diskBytes());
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
            downloads.add(new Download<>(unit, context.transfers.startCall(() -> downloadUnit(unit))));
        }
    }

    private LocalUnit downloadUnit(U unit) {
        AtomicLong diskBytes = new AtomicLong();
        try {
            Path directory = context.createDirectory();
            Function<DriverContext, UnitReader> opener = format.downloadUnit(unit, directory, byteCount -> {
                context.disk.reserve(byteCount);
                diskBytes.addAndGet(byteCount);
            });
            return new LocalUnit(directory, diskBytes.get(), opener);
        } catch (IOException exception) {
            throw ExternalContext.createDiskError(exception);
        }
    }
}
