package gangway.coordinator.backup;

/**
 * The state that a backup has saved.
 *
 * @param recoveryIndex the log index at which the latest forced recovery started, or 0
 * @param timeMicros the start of the backup's transaction. Every commit that was confirmed before it is in the backup.
 */
public record BackupOrigin(long clusterId, long recoveryIndex, long catalogVersion, long timeMicros) {
    /** Returns the name of the cluster and its recovery generation. */
    public String formatGeneration() {
        return clusterId + "-" + recoveryIndex;
    }
}
