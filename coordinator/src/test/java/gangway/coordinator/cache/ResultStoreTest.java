package gangway.coordinator.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ResultStoreTest {
    private static final CachedResult RESULT = new CachedResult(List.of(), List.of(new byte[1000]), 1, null);

    private final ResultStore store = new ResultStore(10 * RESULT.countBytes());

    @Test
    void floodLeavesAnotherTeamItsEqualShare() {
        storeResults("finance", 10);
        storeResults("sales", 1000);

        assertThat(countResults("finance", 10)).isBetween(4L, 5L);
        assertThat(countResults("sales", 1000)).isBetween(5L, 6L);
        assertThat(store.getUsedBytes()).isEqualTo(10 * RESULT.countBytes());
    }

    @Test
    void evictsTheLeastRecentlyUsedResult() {
        storeResults("finance", 10);
        assertThat(store.findResult(new ResultKey("finance", "0"))).isNotNull();
        store.storeResult(new ResultKey("finance", "new"), RESULT);

        assertThat(store.findResult(new ResultKey("finance", "0"))).isNotNull();
        assertThat(store.findResult(new ResultKey("finance", "1"))).isNull();
    }

    @Test
    void recordingIsCountedAndEndsAtItsLimit() {
        storeResults("finance", 10);
        PageRecorder recorder = new PageRecorder(store, "finance", 1500);
        recorder.addPages(RESULT.pages(), 1);
        assertThat(countResults("finance", 10)).isEqualTo(9);
        assertThat(recorder.createResult(List.of())).isNotNull();

        recorder.addPages(RESULT.pages(), 1);
        recorder.addPages(List.of(new byte[1]), 1);
        assertThat(recorder.createResult(List.of())).isNull();
        store.removeResults(_ -> true);
        assertThat(store.getUsedBytes()).isZero();
    }

    private void storeResults(String team, int count) {
        for (int index = 0; index < count; index++) {
            store.storeResult(new ResultKey(team, String.valueOf(index)), RESULT);
        }
    }

    private long countResults(String team, int keyCount) {
        return IntStream.range(0, keyCount)
                .filter(index -> store.findResult(new ResultKey(team, String.valueOf(index))) != null)
                .count();
    }
}
