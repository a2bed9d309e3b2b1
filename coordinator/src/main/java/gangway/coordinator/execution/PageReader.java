package gangway.coordinator.execution;

import org.jspecify.annotations.Nullable;

/** One attempt's pass over rows that the coordinator sends to a worker. */
interface PageReader {
    /** Waits for the next page. Returns null at the end of the rows, and throws if the rest can't be read. */
    InputBuffer.@Nullable Page readPage();

    /** Returns whether another attempt could read the same rows. */
    default boolean isRepeatable() {
        return false;
    }

    /** Ends a wait for the next page. */
    default void close() {}
}
