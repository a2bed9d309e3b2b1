package gangway.control.catalog;

import gangway.columnar.SqlError;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A change of a table's layout. The catalog holds only its request and progress: the copied files are open writes of its
 * coordinator until the swap commits them.
 *
 * @param id the catalog version of its request. The tables that share an id are swapped in one commit.
 * @param sourceShards a bitmap of the shards whose rows are copied
 * @param rowCount the stored rows of the table at the request
 * @param coordinator the name of the coordinator that runs it
 * @param runNumber the number of times that the copy has started. Only the latest run can report progress or swap.
 * @param outcome null while it is pending or running
 */
public record LayoutChange(
        long id,
        CatalogChange.RequestLayoutChange request,
        long[] sourceShards,
        long rowCount,
        String coordinator,
        int runNumber,
        Progress progress,
        @Nullable Outcome outcome) {
    /** How the coordinators delay the writes to the table while the last rows are copied. */
    public enum WritePause {
        NONE,
        /** New writes wait, so that the open ones commit before the swap. */
        NEW_WRITES,
        /** Commits wait too, and conflict if the swap succeeds. */
        ALL_WRITES
    }

    /**
     * The state of a run.
     *
     * @param frozenVersion the files that were committed through this version are being copied, or -1
     * @param fraction from 0 to 1
     * @param pauseVersion identifies the pause
     * @param pauseTimeoutMillis the time after which a coordinator ignores the pause
     */
    public record Progress(
            long frozenVersion, double fraction, WritePause pause, long pauseVersion, long pauseTimeoutMillis) {
        static final Progress INITIAL = new Progress(-1, 0, WritePause.NONE, 0, 0);
    }

    /** {@code error} is null if the change has succeeded. */
    public record Outcome(long timeMillis, @Nullable SqlError error) {}

    public BitSet getSourceShards() {
        return BitSet.valueOf(sourceShards);
    }

    boolean isSourceShard(int shard) {
        return getSourceShards().get(shard);
    }

    LayoutChange startRun(String newCoordinator) {
        return new LayoutChange(
                id, request, sourceShards, rowCount, newCoordinator, runNumber + 1, Progress.INITIAL, null);
    }

    LayoutChange withProgress(Progress newProgress) {
        return new LayoutChange(id, request, sourceShards, rowCount, coordinator, runNumber, newProgress, null);
    }

    /** Hot keys are row data, which a finished change must not keep beyond their erasure. */
    LayoutChange finishChange(long timeMillis, @Nullable SqlError error) {
        CatalogChange.RequestLayoutChange summary = new CatalogChange.RequestLayoutChange(
                request.tableId(),
                request.source().withoutHotKeys(),
                request.target().withoutHotKeys(),
                request.reason(),
                request.isAutomatic(),
                request.coordinator(),
                request.timeMillis());
        Progress last = new Progress(-1, error == null ? 1 : progress.fraction(), WritePause.NONE, 0, 0);
        return new LayoutChange(
                id, summary, sourceShards, rowCount, coordinator, runNumber, last, new Outcome(timeMillis, error));
    }
}
