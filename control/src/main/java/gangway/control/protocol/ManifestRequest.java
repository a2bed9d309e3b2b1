package gangway.control.protocol;

import gangway.control.catalog.FileId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a worker knows, and what it needs in its next {@link StorageManifest}.
 *
 * @param stateIndex the index of the latest manifest that it has applied
 * @param catalogVersion the catalog version of that manifest
 * @param tableIds tables to list although they may not have changed
 * @param comparedThroughTableId present if the next page of the full comparison is due
 * @param needsPins whether the worker has unreferenced files
 * @param hasMissingFiles whether the latest manifest had files to copy
 * @param strayFiles some unreferenced files from before a forced recovery, which it keeps until a manifest releases them
 * @param hasComparedFiles whether it has compared all of its files, and has seen the catalog record its losses
 * @param hasFailedCopies whether its latest copies left a file missing that a live replica has
 */
public record ManifestRequest(
        long stateIndex,
        long catalogVersion,
        List<Long> tableIds,
        @Nullable Long comparedThroughTableId,
        boolean needsPins,
        boolean hasMissingFiles,
        List<FileId> strayFiles,
        boolean hasComparedFiles,
        boolean hasFailedCopies,
        VerificationState verificationState) {

    /** The progress of the work that {@link StorageManifest#requiresVerification} requests. */
    public enum VerificationState {
        NOT_REQUESTED,
        RUNNING,
        /** The first pass has ended. Further passes follow, because a drain can wait without a timeout. */
        COMPLETE
    }

    /** Returns whether the worker needs a manifest even if nothing has changed. */
    public boolean hasPendingWork() {
        return !tableIds.isEmpty()
                || comparedThroughTableId != null
                || needsPins
                || hasMissingFiles
                || verificationState != VerificationState.NOT_REQUESTED;
    }
}
