package gangway.storage;

import com.google.common.math.IntMath;
import java.util.Arrays;

/** Finds the members of an {@code IN} list by their 64-bit hashes, with linear probing. Immutable. */
final class HashPositions {
    /** Few slots are occupied, so that the probe for an absent value is a predictable branch. */
    private static final int SLOTS_PER_MEMBER = 8;

    private final long[] hashes;
    private final int[] positions;

    HashPositions(long[] hashes) {
        this.hashes = hashes;
        positions = new int[IntMath.ceilingPowerOfTwo(Math.max(hashes.length, 32) * SLOTS_PER_MEMBER)];
        Arrays.fill(positions, -1);
        for (int position = 0; position < hashes.length; position++) {
            positions[findSlot(hashes[position])] = position;
        }
    }

    /** Returns the position of the last member that has {@code hash}, or -1. */
    int findPosition(long hash) {
        return positions[findSlot(hash)];
    }

    private int findSlot(long hash) {
        int slot = (int) hash & (positions.length - 1);
        while (positions[slot] >= 0 && hashes[positions[slot]] != hash) {
            slot = (slot + 1) & (positions.length - 1);
        }
        return slot;
    }
}
