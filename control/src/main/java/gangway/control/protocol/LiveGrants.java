package gangway.control.protocol;

import java.util.Arrays;

/**
 * The grants that the manager's ledger holds on one worker as of the committed {@code stateIndex}.
 *
 * @param grantIndexes in ascending order
 */
public record LiveGrants(long stateIndex, long[] grantIndexes) {
    /** Returns whether this list proves that the grant has been released. */
    public boolean isReleased(long grantIndex) {
        return grantIndex <= stateIndex && Arrays.binarySearch(grantIndexes, grantIndex) < 0;
    }
}
