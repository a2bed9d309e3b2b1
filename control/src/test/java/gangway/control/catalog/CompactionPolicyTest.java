package gangway.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CompactionPolicyTest {
    @Test
    void mergesManySmallSegmentsThatPrecedeOneDeletion() {
        List<Segment> segments = new ArrayList<>();
        for (long writeId = 1; writeId <= 100; writeId++) {
            segments.add(new Segment(writeId, 10, writeId == 100 ? 1 : 0, 1));
        }

        assertThat(CompactionPolicy.selectSmallSegments(segments)).hasSize(100);
    }
}
