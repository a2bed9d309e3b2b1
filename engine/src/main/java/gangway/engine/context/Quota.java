package gangway.engine.context;

/** A budget of bytes of memory or disk space. Thread-safe. */
public interface Quota {
    /** Reserves {@code byteCount} bytes if they are free. After a refusal of memory the caller spills. */
    boolean tryReserve(long byteCount);

    /** Like {@link #tryReserve}, but may go somewhat beyond its limit. */
    default boolean tryOverdraw(long byteCount) {
        return tryReserve(byteCount);
    }

    /**
     * Like {@link #tryOverdraw}, for bytes that the caller cannot do without.
     *
     * @throws SqlException with SQLSTATE 53200 for memory or 53100 for disk space
     */
    void reserve(long byteCount);

    void release(long byteCount);
}
