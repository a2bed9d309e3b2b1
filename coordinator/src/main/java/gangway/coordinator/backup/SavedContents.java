package gangway.coordinator.backup;

import gangway.control.catalog.FileId;
import java.util.Map;
import java.util.Set;

/**
 * What a backup has saved of the tables of its manifest.
 *
 * @param fingerprintsByFile the hash of each saved segment. An id alone names no content, because a cluster whose disks were all
 *     reverted or cloned gives the ids of later segments to other rows.
 * @param damagedTableIds the tables that could not be restored when the backup was taken
 */
public record SavedContents(Map<FileId, Long> fingerprintsByFile, Set<Long> damagedTableIds) {}
