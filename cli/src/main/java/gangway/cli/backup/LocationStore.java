package gangway.cli.backup;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import gangway.control.catalog.FileId;
import gangway.coordinator.backup.BackupRequest;
import gangway.coordinator.backup.BackupTable;
import gangway.objectstore.ObjectStore;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.external.ExternalUnit;
import gangway.plan.external.ExternalUnit.SegmentCopy;
import gangway.plan.external.StoredObject;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;

/**
 * A backup in object storage, at {@code NAME/PATH}. The workers move its segments, and a coordinator all else, so the command needs
 * neither the store's credentials nor a route to it.
 */
record LocationStore(String path, BackupClient client) implements BackupStore {
    private static final int READ_BYTES = 2 << 20;

    /** These bound a request, and a ticket's duration, which is what the loss of a worker makes it repeat. */
    private static final int MAX_TICKET_SEGMENT_COUNT = 10_000;

    private static final long TICKET_BYTES_PER_SHARD = 128 << 20;

    @Override
    public void prepareForBackup() {}

    @Override
    public List<StoredObject> listObjects(String prefix) throws SQLException {
        List<StoredObject> objects = new ArrayList<>();
        String token = null;
        do {
            BackupRequest.Listing listing =
                    (BackupRequest.Listing) performAction(new BackupRequest.ListObjects(prefix, token));
            objects.addAll(listing.objects());
            token = listing.nextToken();
        } while (token != null);
        return objects;
    }

    @Override
    public byte[] readObject(StoredObject object) throws SQLException {
        ByteBuffer bytes = ByteBuffer.wrap(new byte[Math.toIntExact(object.byteCount())]);
        while (bytes.hasRemaining()) {
            bytes.put(((BackupRequest.Bytes) performAction(new BackupRequest.ReadObject(
                            object, bytes.position(), Math.min(READ_BYTES, bytes.remaining()))))
                    .bytes());
        }
        return bytes.array();
    }

    @Override
    public void createObject(String key, byte[] bytes) throws SQLException {
        if (bytes.length <= ObjectStore.MIN_PART_BYTES) {
            performAction(new BackupRequest.CreateObject(key, bytes));
            return;
        }
        String uploadId = ((BackupRequest.Text) performAction(new BackupRequest.StartUpload(key))).text();
        List<String> partTags = new ArrayList<>();
        for (long offset = 0; offset < bytes.length; offset += ObjectStore.MIN_PART_BYTES) {
            byte[] part = Arrays.copyOfRange(
                    bytes, (int) offset, (int) Math.min(bytes.length, offset + ObjectStore.MIN_PART_BYTES));
            partTags.add(((BackupRequest.Text)
                            performAction(new BackupRequest.WritePart(key, uploadId, partTags.size(), part)))
                    .text());
        }
        performAction(new BackupRequest.CompleteUpload(key, uploadId, partTags));
    }

    @Override
    public void deleteObjects(List<String> keys) throws SQLException {
        for (List<String> someKeys : Lists.partition(keys, ObjectStore.PAGE_OBJECT_COUNT)) {
            performAction(new BackupRequest.DeleteObjects(someKeys));
        }
    }

    @Override
    public BackupRequest.Copied saveSegments(List<SegmentCopy> copies, CopyProgress progress) throws SQLException {
        BackupRequest.Copied outcome = BackupRequest.Copied.createEmpty();
        List<SegmentCopy> batch = new ArrayList<>();
        long batchBytes = 0;
        int shardCount = 1;
        for (SegmentCopy copy : copies) {
            if (copy.key() == null && copy.defaultColumnIds().isEmpty()) {
                progress.recordSegment(copy, /* wasCopied= */ false);
                continue;
            }
            shardCount = Math.max(shardCount, copy.shard() + 1);
            // The segments of one write stay together, so that all workers have some.
            if (batch.size() == MAX_TICKET_SEGMENT_COUNT
                    || (batchBytes >= TICKET_BYTES_PER_SHARD * shardCount
                            && copy.writeId() != batch.getLast().writeId())) {
                saveBatch(batch, outcome, progress);
                batch.clear();
                batchBytes = 0;
            }
            batch.add(copy);
            batchBytes += copy.countBytes();
        }
        if (!batch.isEmpty()) {
            saveBatch(batch, outcome, progress);
        }
        return outcome;
    }

    private void saveBatch(List<SegmentCopy> batch, BackupRequest.Copied outcome, CopyProgress progress)
            throws SQLException {
        BackupRequest.Copied copied = (BackupRequest.Copied) performAction(new BackupRequest.SaveSegments(batch));
        outcome.errorsByFile().putAll(copied.errorsByFile());
        copied.lackedColumnIds()
                .forEach((tableId, columnIds) -> outcome.lackedColumnIds()
                        .computeIfAbsent(tableId, _ -> new HashSet<>())
                        .addAll(columnIds));
        for (SegmentCopy copy : batch) {
            boolean wasCopied = copied.copiedFiles().contains(FileId.fromCopy(copy));
            if (wasCopied && copy.savedObject() != null) {
                CopyProgress.reportDamage(copy.savedObject().key(), "it is unreadable or differs from the segment");
            }
            progress.recordSegment(copy, wasCopied);
        }
    }

    /** The workers check the segments when they copy them, and again when they load them. */
    @Override
    public boolean verifyTable(BackupTable table, List<ExternalUnit.SavedShard> shards) {
        return true;
    }

    @Override
    public long loadTable(BackupTable table, List<ExternalUnit.SavedShard> shards, QualifiedName target)
            throws SQLException {
        int segmentCount =
                shards.stream().mapToInt(shard -> shard.objects().size()).sum();
        int ticketCount = 1 + segmentCount / MAX_TICKET_SEGMENT_COUNT;
        long rowCount = 0;
        for (List<ExternalUnit.SavedShard> someShards :
                Lists.partition(shards, Math.max(1, Math.ceilDiv(shards.size(), ticketCount)))) {
            rowCount += ((BackupRequest.Count)
                            performAction(new BackupRequest.LoadTable(table.withoutSegments(), someShards, target)))
                    .count();
        }
        return rowCount;
    }

    @CanIgnoreReturnValue
    private BackupRequest.Reply performAction(BackupRequest.Action action) throws SQLException {
        return client.sendRequest(new BackupRequest.AtLocation(path, action));
    }

    @Override
    public String toString() {
        return "location " + path;
    }
}
