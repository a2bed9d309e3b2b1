package gangway.coordinator.cache;

import com.google.common.hash.Hashing;
import gangway.control.catalog.SegmentMark;
import gangway.plan.node.PlanNode;
import gangway.rpc.codec.Codec;
import java.util.List;

/**
 * The output of a partial aggregation over the marked segments of a table.
 *
 * @param stageDigest identifies the stages that computed it, which may differ between two plans of one key
 */
public record AggregateStates(String stageDigest, SegmentMark segments, List<byte[]> pages) {
    private static final Codec<StageRoots> ROOTS_CODEC = Codec.of(StageRoots.class);

    record StageRoots(List<PlanNode> roots) {}

    public static String digestStages(List<PlanNode> roots) {
        return Hashing.sha256()
                .hashBytes(ROOTS_CODEC.encode(new StageRoots(roots)))
                .toString();
    }
}
