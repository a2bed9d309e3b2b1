package gangway.coordinator.state;

/** Where a session is relative to {@code BEGIN}. */
public enum TransactionStatus {
    /** Outside a transaction block: each request is a transaction. */
    IDLE,
    IN_BLOCK,
    /** In a block in which a statement has failed. Only a rollback is accepted. */
    FAILED
}
