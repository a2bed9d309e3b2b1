package gangway.control.state;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The latest aborted writes. They only speed up the deletion of files, so snapshots omit them. */
final class AbortedWrites {
    private static final int MAX_WRITE_COUNT = 4096;

    private record Abort(long stateIndex, long writeId) {}

    private final Deque<Abort> aborts = new ArrayDeque<>();

    void addWrite(long writeId, long stateIndex) {
        aborts.addFirst(new Abort(stateIndex, writeId));
        if (aborts.size() > MAX_WRITE_COUNT) {
            aborts.removeLast();
        }
    }

    List<Long> listWriteIdsAfter(long stateIndex) {
        return aborts.stream()
                .takeWhile(abort -> abort.stateIndex() > stateIndex)
                .map(Abort::writeId)
                .toList();
    }
}
