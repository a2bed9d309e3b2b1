package gangway.control.state;

import gangway.control.ticket.QueryRequest;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Bounds the memory of unfinished tickets, whose statements every manager holds in its heap and its snapshot. */
final class TicketMemory {
    static final long MAX_BYTES = 128 << 20;
    private static final int TICKET_OVERHEAD_BYTES = 512;

    private final Map<String, Long> bytesByTeam = new HashMap<>();
    private final ToLongFunction<QueryRequest> estimator;
    private long totalBytes;
    private long maxBytes = MAX_BYTES;

    TicketMemory(ToLongFunction<QueryRequest> estimator) {
        this.estimator = estimator;
    }

    /** The estimate of rule version 0, which omits numbers, the names of settings and multibyte characters. */
    static long countCharacters(QueryRequest request) {
        return request.sql().length()
                + countCharacters(request.parameterValues())
                + countCharacters(request.settings().values());
    }

    private static long countCharacters(Collection<? extends @Nullable Object> values) {
        return values.stream()
                .mapToLong(value -> 16
                        + switch (value) {
                            case String text -> (long) text.length();
                            case List<?> elements -> countCharacters(elements);
                            case null, default -> 0L;
                        })
                .sum();
    }

    /** Returns whether the request's team would hold no more than stays free, so that one team can't exclude others, even with {@code spareBytes} more. */
    boolean canAddRequest(QueryRequest request, long spareBytes) {
        long addedBytes = countBytes(request) + spareBytes;
        return bytesByTeam.getOrDefault(request.team(), 0L) + addedBytes <= maxBytes - totalBytes - addedBytes;
    }

    long getTotalBytes() {
        return totalBytes;
    }

    long getMaxBytes() {
        return maxBytes;
    }

    void setMaxBytes(long byteCount) {
        maxBytes = byteCount;
    }

    void addRequest(QueryRequest request) {
        addBytes(request.team(), countBytes(request));
    }

    void removeRequest(QueryRequest request) {
        addBytes(request.team(), -countBytes(request));
    }

    private void addBytes(String team, long byteCount) {
        totalBytes += byteCount;
        if (bytesByTeam.merge(team, byteCount, Long::sum) == 0) {
            bytesByTeam.remove(team);
        }
    }

    private long countBytes(QueryRequest request) {
        return TICKET_OVERHEAD_BYTES + estimator.applyAsLong(request);
    }
}
