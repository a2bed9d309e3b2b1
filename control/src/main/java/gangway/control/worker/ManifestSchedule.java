package gangway.control.worker;

import static java.util.Objects.requireNonNull;

import gangway.control.catalog.FileId;
import gangway.control.protocol.ManifestRequest;
import gangway.control.protocol.ManifestRequest.VerificationState;
import gangway.control.protocol.StorageManifest;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which manifests a worker requests and applies.
 *
 * <p>Changed tables arrive without a request. Besides, the worker compares all of its files with the catalog page by page:
 * without a pause after a boot, a loss or missed changes, and otherwise slowly.
 */
final class ManifestSchedule {
    private static final long PAGE_INTERVAL_MILLIS = 10_000;
    private static final int MAX_REQUESTED_TABLE_COUNT = 512;

    private final SequencedSet<Long> pendingTableIds = new LinkedHashSet<>();
    private @Nullable StorageManifest runningManifest;
    private List<FileId> strayFiles = List.of();
    private long stateIndex;
    private long catalogVersion = -1;
    private long comparedThroughTableId = Long.MIN_VALUE;
    private long nextPageAtMillis;
    private boolean isComparisonUrgent = true;
    private boolean hasUnreferencedFiles;
    private boolean hasMissingFiles;
    private boolean hasReportedFiles;
    private boolean hasFailedCopies;
    private boolean hasUnrecordedLosses;

    /** The pending tables in which a file was found damaged. The others are pending for the deletion of files. */
    private final Set<Long> uncheckedTableIds = new HashSet<>();

    private VerificationState verificationState = VerificationState.NOT_REQUESTED;

    /** Returns null while a manifest is being applied. */
    @Nullable
    ManifestRequest createRequest(long nowMillis) {
        if (runningManifest != null) {
            return null;
        }
        return new ManifestRequest(
                stateIndex,
                catalogVersion,
                pendingTableIds.stream().limit(MAX_REQUESTED_TABLE_COUNT).toList(),
                isComparisonUrgent || nowMillis >= nextPageAtMillis ? comparedThroughTableId : null,
                hasUnreferencedFiles,
                hasMissingFiles,
                strayFiles,
                /* hasComparedFiles= */ !isComparisonUrgent && !hasUnrecordedLosses && uncheckedTableIds.isEmpty(),
                hasFailedCopies,
                verificationState);
    }

    /** Returns whether the next request should not wait for the regular heartbeat. */
    boolean isUrgent() {
        return runningManifest == null
                && (isComparisonUrgent
                        || hasReportedFiles
                        || !pendingTableIds.isEmpty()
                        || verificationState == VerificationState.RUNNING);
    }

    void requestTable(long tableId) {
        pendingTableIds.addFirst(tableId);
        uncheckedTableIds.add(tableId);
    }

    /** Returns whether to apply {@code manifest}. An older one could omit a file that has since been reported as stored. */
    boolean tryStartManifest(StorageManifest manifest) {
        if (runningManifest != null || manifest.stateIndex() < stateIndex) {
            return false;
        }
        runningManifest = manifest;
        stateIndex = manifest.stateIndex();
        catalogVersion = manifest.catalogVersion();
        hasMissingFiles = !manifest.copies().isEmpty();
        manifest.tables().forEach(table -> pendingTableIds.remove(table.tableId()));
        uncheckedTableIds.retainAll(pendingTableIds);
        pendingTableIds.addAll(manifest.omittedTableIds());
        return true;
    }

    /** {@code result} is null if the manifest could not be applied. The full comparison then finds what it had. */
    void finishManifest(StorageReconciler.@Nullable Result result, long nowMillis) {
        StorageManifest manifest = requireNonNull(runningManifest);
        runningManifest = null;
        hasReportedFiles = result != null && result.report().getItemCount() > 0;
        if (result == null) {
            return;
        }
        pendingTableIds.addAll(result.pendingTableIds());
        hasUnreferencedFiles = result.hasUnreferencedFiles();
        strayFiles = result.strayFiles();
        hasFailedCopies = result.hasFailedCopies();
        hasUnrecordedLosses = result.hasUnrecordedLosses();
        verificationState = result.verificationState();
        boolean hasLostFiles = !result.report().lostFiles().isEmpty()
                && result.report().copies().isEmpty();
        StorageManifest.TableRange range = manifest.comparedRange();
        if (!isComparisonUrgent && (hasLostFiles || !manifest.hasAllChanges())) {
            isComparisonUrgent = true;
            comparedThroughTableId = Long.MIN_VALUE;
        } else if (range != null && range.afterTableId() == comparedThroughTableId) {
            nextPageAtMillis = nowMillis + PAGE_INTERVAL_MILLIS;
            comparedThroughTableId = range.isLast() ? Long.MIN_VALUE : range.throughTableId();
            isComparisonUrgent &= !range.isLast();
        }
    }
}
