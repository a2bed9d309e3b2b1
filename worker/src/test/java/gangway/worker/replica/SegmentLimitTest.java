package gangway.worker.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.columnar.SqlException;
import gangway.storage.SegmentId;
import gangway.storage.SegmentStore;
import gangway.storage.SmallSegment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

final class SegmentLimitTest {
    private static final int MAX_SEGMENT_COUNT = 120;

    @TempDir
    Path directory;

    @Test
    void thirdTeamGetsItsEqualShare() throws IOException {
        assertThat(countSegmentsOfLastTeam(3)).isBetween(MAX_SEGMENT_COUNT / 3, MAX_SEGMENT_COUNT / 2);
    }

    @Test
    @ExpectedToFail("CB2")
    void fifthTeamGetsItsEqualShare() throws IOException {
        assertThat(countSegmentsOfLastTeam(5)).isGreaterThanOrEqualTo(MAX_SEGMENT_COUNT / 5);
    }

    /** A restore writes all tables as one team. Two teams can store this many segments. */
    @Test
    void restoreOfSeveralTeamsExceedsTheLimit() throws IOException {
        try (SegmentStore store = SegmentStore.openWithLog(directory)) {
            SegmentLimit limit = new SegmentLimit(store, "worker", 2048L * MAX_SEGMENT_COUNT);
            var origin = new SegmentLimit.WriteOrigin("admin", SegmentLimit.WriteKind.RESTORE);
            for (int tableId = 1; tableId <= MAX_SEGMENT_COUNT + MAX_SEGMENT_COUNT / 10; tableId++) {
                limit.checkCapacity(tableId, origin);
                store.storeSegments(List.of(new SmallSegment(new SegmentId(tableId, 0, 1), new byte[1])));
            }
        }
    }

    /** No manifest has named the owners yet. */
    @Test
    void teamWithinItsShareWritesRightAfterALargeRestore() throws IOException {
        try (SegmentStore store = SegmentStore.openWithLog(directory)) {
            SegmentLimit limit = new SegmentLimit(store, "worker", 2048L * MAX_SEGMENT_COUNT);
            var origin = new SegmentLimit.WriteOrigin("admin", SegmentLimit.WriteKind.RESTORE);
            for (int tableId = 1; tableId <= MAX_SEGMENT_COUNT + MAX_SEGMENT_COUNT / 10; tableId++) {
                limit.checkCapacity(tableId, origin);
                store.storeSegments(List.of(new SmallSegment(new SegmentId(tableId, 0, 1), new byte[1])));
            }

            limit.checkCapacity(1, new SegmentLimit.WriteOrigin("sales", SegmentLimit.WriteKind.INSERTION));
        }
    }

    @Test
    void restoreStopsAtTwiceTheLimit() throws IOException {
        try (SegmentStore store = SegmentStore.openWithLog(directory)) {
            SegmentLimit limit = new SegmentLimit(store, "worker", 2048L * MAX_SEGMENT_COUNT);
            var origin = new SegmentLimit.WriteOrigin("admin", SegmentLimit.WriteKind.RESTORE);
            for (int tableId = 1; tableId <= 2 * MAX_SEGMENT_COUNT; tableId++) {
                limit.checkCapacity(tableId, origin);
                store.storeSegments(List.of(new SmallSegment(new SegmentId(tableId, 0, 1), new byte[1])));
            }

            assertThatThrownBy(() -> limit.checkCapacity(2 * MAX_SEGMENT_COUNT + 1, origin))
                    .hasMessageContaining("too many segments");
        }
    }

    /** Each team in turn writes to its own table until it is refused. */
    private int countSegmentsOfLastTeam(int teamCount) throws IOException {
        try (SegmentStore store = SegmentStore.openWithLog(directory)) {
            SegmentLimit limit = new SegmentLimit(store, "worker", 2048L * MAX_SEGMENT_COUNT);
            for (int tableId = 1; tableId <= teamCount; tableId++) {
                var origin = new SegmentLimit.WriteOrigin("team" + tableId, SegmentLimit.WriteKind.INSERTION);
                try {
                    for (int writeId = 1; writeId <= MAX_SEGMENT_COUNT; writeId++) {
                        limit.checkCapacity(tableId, origin);
                        store.storeSegments(List.of(new SmallSegment(new SegmentId(tableId, 0, writeId), new byte[1])));
                    }
                } catch (SqlException refusal) {
                    assertThat(refusal.getMessage()).contains("too many segments");
                }
            }
            return store.countSegments(teamCount);
        }
    }
}
