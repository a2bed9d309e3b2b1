package gangway.control.catalog;

import java.util.Set;

/**
 * The catalog versions whose files were needed as of {@code catalogVersion}. Any later pin has at least that version.
 *
 * @param snapshotVersions the versions that transactions read
 */
public record VersionPins(long catalogVersion, Set<Long> snapshotVersions) {
    public VersionPins {
        snapshotVersions = PersistentMaps.toSortedSet(snapshotVersions);
    }

    public boolean isPinned(RetainedWrite write) {
        Long version = PersistentMaps.toSortedSet(snapshotVersions).ceiling(write.commitVersion());
        return (version == null ? catalogVersion : version) < write.removalVersion();
    }
}
