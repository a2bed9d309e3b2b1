package gangway.migration.v2.state;

import java.util.HashMap;
import java.util.Map;

/** Bounds the memory of unfinished tickets, whose statements every manager holds in its heap and its snapshot. */
final class TicketMemory {
    static final long MAX_BYTES = 128 << 20;
    private static final int TICKET_OVERHEAD_BYTES = 512;

    private final Map<String, Long> bytesByTeam = new HashMap<>();
    private long totalBytes;

    /** Returns whether the request's team would hold no more than stays free, so that one team can't exclude others. */
    boolean canAddRequest(QueryRequest request) {
        long addedBytes = countBytes(request);
        return bytesByTeam.getOrDefault(request.team(), 0L) + addedBytes <= MAX_BYTES - totalBytes - addedBytes;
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

    private static long countBytes(QueryRequest request) {
        return TICKET_OVERHEAD_BYTES + request.estimateBytes();
    }
}
