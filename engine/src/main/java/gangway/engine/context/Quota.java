package gangway.engine.context;

/** A budget of bytes of memory or disk space. Thread-safe. */
public interface Quota {
    /** Reserves {@code byteCount} bytes if they are free. After a refusal of memory the caller spills. */
    boolean tryReserve(long byteCount);

    /**
     * Reserves {@code byteCount} bytes that the caller cannot do without. A memory quota should grant them somewhat
     * beyond the limit of {@link #tryReserve}.
     *
     * @throws SqlException with SQLSTATE 53200 for memory or 53100 for disk space
     */
    void reserve(long byteCount);

    void release(long byteCount);
}
