package gangway.plan;

import java.util.List;

/**
 * One stage on one worker.
 *
 * @param scans one for each {@code TableScan} of the stage
 */
public record Task(int stageId, int worker, int threadCount, List<ScanAssignment> scans) {}
