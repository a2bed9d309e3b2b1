package gangway.worker.external;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import gangway.columnar.Batch;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.engine.context.DriverContext;
import gangway.objectstore.ObjectStore;
import gangway.objectstore.Transfers;
import gangway.plan.external.ExternalUnit.SavedShard;
import gangway.plan.external.ExternalWork;
import gangway.plan.external.StoredObject;
import gangway.storage.ScanCursor;
import gangway.storage.SegmentFiles;
import gangway.storage.ShardVersion;
import gangway.storage.StoredColumn;
import gangway.storage.UnreadableSegmentException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads the rows of a backup's shards. A damaged segment has SQLSTATE XX001, because no other worker could read it either. */
record SavedShardFormat(ExternalWork.ReadBackup work, ObjectStore store, Transfers transfers)
        implements DownloadSource.UnitFormat<SavedShard> {
    @Override
    public Function<DriverContext, DownloadSource.UnitReader> downloadUnit(
            SavedShard shard, Path directory, LongConsumer reserveDisk) {
        reserveDisk.accept(shard.countBytes());
        transfers
                .startForEach(
                        ContiguousSet.closedOpen(0, shard.objects().size()).asList(),
                        index -> downloadObject(
                                shard.objects().get(index), directory.resolve(Long.toString(shard.writeIds()[index]))))
                .join();
        return driver -> openShard(shard, directory, driver);
    }

    private void downloadObject(StoredObject object, Path path) {
        try (FileChannel file = FileChannel.open(path, CREATE_NEW, WRITE)) {
            store.copyRange(object, 0, object.byteCount(), file);
        } catch (IOException exception) {
            throw ExternalContext.createDiskError(exception);
        }
    }

    private DownloadSource.UnitReader openShard(SavedShard shard, Path directory, DriverContext driver) {
        SegmentFiles files = new SegmentFiles(id -> directory.resolve(Long.toString(id.writeId())));
        List<StoredColumn> columns = List.copyOf(Lists.transform(
                work.columns(), column -> new StoredColumn(column.id(), column.type(), column.missingValue())));
        return new DownloadSource.UnitReader() {
            private @Nullable ScanCursor cursor;

            @Override
            public @Nullable Batch readBatch() {
                try {
                    if (cursor == null) {
                        cursor = files.openCursor(
                                work.tableId(),
                                new ShardVersion(shard.shard(), shard.writeIds()),
                                columns,
                                work.pastTimeMicros());
                    }
                    return cursor.readBatch(driver::checkpoint);
                } catch (UnreadableSegmentException exception) {
                    throw new SqlException(SqlState.DATA_CORRUPTED, String.valueOf(exception.getMessage()), exception);
                }
            }

            @Override
            public void close() {
                files.close();
            }
        };
    }
}
