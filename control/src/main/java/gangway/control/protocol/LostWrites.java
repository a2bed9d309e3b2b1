package gangway.control.protocol;

/** The write ids whose commits a forced recovery may have lost. Workers quarantine their files instead of deleting them. */
public record LostWrites(long firstWriteId, long lastWriteId) {
    public boolean containsWrite(long writeId) {
        return writeId >= firstWriteId && writeId <= lastWriteId;
    }
}
