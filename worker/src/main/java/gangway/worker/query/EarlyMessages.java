package gangway.worker.query;

import gangway.control.query.SilenceDetector;
import gangway.rpc.stream.StreamMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * The stream messages that have overtaken their start message. The streams' initial credit bounds their size. Not
 * thread-safe.
 */
final class EarlyMessages {
    private record Entry(List<StreamMessage> messages, long expiryMillis) {}

    private final Map<Long, Entry> entriesByGrantIndex = new HashMap<>();

    /** The timeout is that of the widest query, whose start may wait for a coordinator's TLS handshakes with all workers. */
    void addMessage(StreamMessage message, long nowMillis) {
        entriesByGrantIndex
                .computeIfAbsent(
                        message.streamId().grantIndex(),
                        _ -> new Entry(new ArrayList<>(), nowMillis + SilenceDetector.MAX_TIMEOUT.toMillis()))
                .messages()
                .add(message);
    }

    List<StreamMessage> removeMessages(long grantIndex) {
        Entry entry = entriesByGrantIndex.remove(grantIndex);
        return entry == null ? List.of() : entry.messages();
    }

    /** Discards the messages of finished grants and of those that have timed out, and returns the latter grants. */
    List<Long> removeExpiredGrants(LongPredicate isFinished, long nowMillis) {
        entriesByGrantIndex.keySet().removeIf(isFinished::test);
        List<Long> grantIndexes = entriesByGrantIndex.entrySet().stream()
                .filter(entry -> nowMillis > entry.getValue().expiryMillis())
                .map(Map.Entry::getKey)
                .toList();
        grantIndexes.forEach(entriesByGrantIndex::remove);
        return grantIndexes;
    }
}
