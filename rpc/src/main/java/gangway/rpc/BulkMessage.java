package gangway.rpc;

/** A message that consists mostly of byte arrays. Its frame is allocated once, instead of growing by copies. */
public interface BulkMessage {
    /** Returns the total length of the arrays. */
    long countBytes();
}
