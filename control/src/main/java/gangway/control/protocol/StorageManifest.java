package gangway.control.protocol;

import gangway.control.catalog.FileId;
import java.util.List;

/**
 * The files that one worker must hold as of the committed {@code stateIndex}.
 *
 * @param storedFiles the files that the catalog records as stored on the worker
 * @param missingFiles the files that the worker must copy
 * @param openWriteIds the write intents that may still commit
 * @param oldestGrantIndex no grant below this index can still read on the worker, and no forced recovery return to a state below it
 */
public record StorageManifest(
        int workerIndex,
        long stateIndex,
        long catalogVersion,
        List<FileId> storedFiles,
        List<MissingFile> missingFiles,
        List<Long> openWriteIds,
        long oldestGrantIndex,
        List<LostWrites> lostWrites) {

    /** A file to copy from any of {@code sourceAddresses}, which is empty if no live worker has the file. */
    public record MissingFile(FileId file, List<String> sourceAddresses) {}
}
