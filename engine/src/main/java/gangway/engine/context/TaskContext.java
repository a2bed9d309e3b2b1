package gangway.engine.context;

import gangway.engine.pipeline.Operator;
import gangway.plan.node.PlanNode;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The services that all drivers of a task share. Called from any of them. */
public interface TaskContext {
    /**
     * Opens a {@code TableScan}, {@code VirtualScan}, {@code ExchangeSource}, {@code ExternalSource} or {@code ClientInput}. Called once for each
     * leaf of a task that succeeds, one leaf at a time, unless {@link #skipScan} is.
     *
     * <p>A {@code TableScan} is a copy of the plan's node with the task's runtime filters appended to its domains, so a
     * column may have several.
     */
    BatchSource openSource(PlanNode leaf);

    /** Returns an empty source for a scan of which no row is needed. */
    default BatchSource skipScan(PlanNode.TableScan scan) {
        return _ -> () -> null;
    }

    /** Returns one driver's operator for {@code node}, which passes its output to {@code downstream}. */
    default Operator openExport(PlanNode.ExternalWrite node, DriverContext driver, Operator downstream) {
        throw new IllegalArgumentException("this host cannot run " + node);
    }

    Quota getMemoryQuota();

    /** Returns the quota for spill files. Called only by a task that spills, as is {@link #getSpillDirectory}. */
    Quota getDiskQuota();

    /** Returns an existing directory. The engine deletes the files that it creates. */
    Path getSpillDirectory();

    /** Returns the cache for exactly the files that {@code scan} reads, or null if nothing may be cached for them. */
    default @Nullable BuildCache findBuildCache(PlanNode.TableScan scan) {
        return null;
    }
}
