package gangway.control.catalog;

import com.google.common.collect.Iterables;
import java.util.Map;
import java.util.Set;

/**
 * The catalog versions whose files were needed as of {@code catalogVersion}. Any later pin has at least that version.
 *
 * @param snapshotVersions the versions that transactions read
 * @param maxWriteIdsByLogVersion for each manager's log, a version that it has reached, and a bound of its write ids
 */
public record VersionPins(long catalogVersion, Set<Long> snapshotVersions, Map<Long, Long> maxWriteIdsByLogVersion) {
    public VersionPins {
        snapshotVersions = PersistentMaps.toSortedSet(snapshotVersions);
    }

    public boolean isPinned(RetainedWrite write) {
        Long version = PersistentMaps.toSortedSet(snapshotVersions).ceiling(write.commitVersion());
        return (version == null ? catalogVersion : version) < write.removalVersion()
                || Iterables.any(
                        maxWriteIdsByLogVersion.entrySet(),
                        log -> log.getKey() < write.removalVersion() && write.writeId() <= log.getValue());
    }
}
