package gangway.control.protocol;

import java.util.List;

/** The write ids whose commits a forced recovery may have lost. Workers quarantine their files instead of deleting them. */
public record LostWrites(long firstWriteId, long lastWriteId) {
    /** Returns the state index at which the latest of {@code recoveries} started, or 0 if there was none. */
    public static long getRecoveryIndex(List<LostWrites> recoveries) {
        return recoveries.isEmpty() ? 0 : recoveries.getLast().lastWriteId();
    }

    public boolean containsWrite(long writeId) {
        return writeId >= firstWriteId && writeId <= lastWriteId;
    }
}
