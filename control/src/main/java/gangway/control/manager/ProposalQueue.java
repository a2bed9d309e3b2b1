package gangway.control.manager;

import com.google.common.collect.Collections2;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.EncodedSizes;
import gangway.control.protocol.CommandBatch;
import gangway.control.protocol.LogRecord;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The records that the leader has yet to propose. Every sender repeats its record until it is applied, so the queue keeps
 * one copy of each, and drops those that exceed its limit.
 */
final class ProposalQueue {
    /** The limit of the records other than the largest, which may be any commit that the heap allows. */
    private static final long MAX_BYTES = 32 << 20;

    private record BatchKey(int coordinatorId, long firstCommandNumber, int commandCount) {}

    private record Proposal(LogRecord logRecord, long byteCount) {}

    private final SequencedMap<Object, Proposal> proposalsByKey = new LinkedHashMap<>();
    private long totalBytes;

    void add(LogRecord logRecord) {
        Object key = logRecord instanceof CommandBatch batch
                ? new BatchKey(
                        batch.coordinatorId(),
                        batch.firstCommandNumber(),
                        batch.commands().size())
                : logRecord;
        long byteCount = estimateBytes(logRecord);
        if (hasRoom(byteCount) && proposalsByKey.putIfAbsent(key, new Proposal(logRecord, byteCount)) == null) {
            totalBytes += byteCount;
        }
    }

    LogRecord remove() {
        Proposal proposal = proposalsByKey.pollFirstEntry().getValue();
        totalBytes -= proposal.byteCount();
        return proposal.logRecord();
    }

    void clear() {
        proposalsByKey.clear();
        totalBytes = 0;
    }

    boolean isEmpty() {
        return proposalsByKey.isEmpty();
    }

    /** Returns a view, in the order of arrival. */
    Collection<LogRecord> listRecords() {
        return Collections2.transform(proposalsByKey.values(), Proposal::logRecord);
    }

    private boolean hasRoom(long byteCount) {
        if (totalBytes + byteCount <= MAX_BYTES) {
            return true;
        }
        long largestBytes =
                proposalsByKey.values().stream().mapToLong(Proposal::byteCount).reduce(byteCount, Math::max);
        return totalBytes + byteCount - largestBytes <= MAX_BYTES;
    }

    /** Registrations, expiries and acknowledgements count as 0, since a node has only one of each. */
    private static long estimateBytes(LogRecord logRecord) {
        return switch (logRecord) {
            case CommandBatch batch -> batch.estimateBytes();
            case LogRecord.ChangeCatalog(List<CatalogChange> changes) -> EncodedSizes.estimateChanges(changes);
            default -> 0;
        };
    }
}
