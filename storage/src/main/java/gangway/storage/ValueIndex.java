package gangway.storage;

import com.google.common.primitives.Longs;
import gangway.columnar.ByteWords;
import gangway.columnar.DataType;
import gangway.columnar.KeyHash;
import gangway.columnar.Vector;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the granules of a chunk that may hold a value. The extent is a sorted array of little-endian entries, one for each
 * distinct value of each granule: 20 bits of the value's {@link KeyHash}, above 11 bits for the index of the granule.
 *
 * @param firstEntries the first entry of each page, so that a lookup reads one page
 * @param leastHash with {@code greatestHash}, the range of the hashes. That of a distribution key excludes other shards' keys.
 */
record ValueIndex(Extent extent, int[] firstEntries, long leastHash, long greatestHash) {
    /** A block has one granule for each bit of an {@code int}. */
    static final int GRANULE_ROW_COUNT = RowGroup.BLOCK_ROW_COUNT / Integer.SIZE;

    /** One lookup takes about as long as filtering this many rows. */
    private static final int ROWS_PER_LOOKUP = 128;

    private static final int GRANULE_MASK = (1 << 11) - 1;
    private static final int DIGIT_BITS = 10;
    private static final int ENTRIES_PER_PAGE = Extent.PAGE_BYTES / Integer.BYTES;

    /** Returns the least entry for a hash. It takes the lower half, because the upper one selects the shard. */
    private static int getFingerprint(long hash) {
        return (int) hash & Integer.MAX_VALUE & ~GRANULE_MASK;
    }

    static ValueIndex writeIndex(ExtentWriter writer, DataType type, Vector values, int[] order, int rowCount) {
        long[] hashes = new long[rowCount];
        KeyHash.hashVector(type, values, rowCount, hashes);
        int[] entries = new int[rowCount];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            entries[rowIndex] = getFingerprint(hashes[order[rowIndex]]) | (rowIndex / GRANULE_ROW_COUNT);
        }
        int count = removeAdjacentDuplicates(entries, rowCount);
        // The entries are already in the order of their granules.
        int[] partlySorted = new int[count];
        sortByDigit(entries, partlySorted, count, Integer.bitCount(GRANULE_MASK));
        sortByDigit(partlySorted, entries, count, Integer.bitCount(GRANULE_MASK) + DIGIT_BITS);
        count = removeAdjacentDuplicates(entries, count);

        byte[] bytes = new byte[count * Integer.BYTES];
        ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer().put(entries, 0, count);
        int[] firstEntries = new int[Math.ceilDiv(count, ENTRIES_PER_PAGE)];
        Arrays.setAll(firstEntries, pageIndex -> entries[pageIndex * ENTRIES_PER_PAGE]);
        return new ValueIndex(
                writer.writeBytes(bytes, 0, bytes.length), firstEntries, Longs.min(hashes), Longs.max(hashes));
    }

    static ValueIndex readFrom(DataInput input) throws IOException {
        Extent extent = Extent.readFrom(input);
        int[] firstEntries = new int[Math.ceilDiv(extent.length(), Extent.PAGE_BYTES)];
        for (int pageIndex = 0; pageIndex < firstEntries.length; pageIndex++) {
            firstEntries[pageIndex] = input.readInt();
        }
        return new ValueIndex(extent, firstEntries, input.readLong(), input.readLong());
    }

    void writeTo(DataOutput output) throws IOException {
        extent.writeTo(output);
        for (int entry : firstEntries) {
            output.writeInt(entry);
        }
        output.writeLong(leastHash);
        output.writeLong(greatestHash);
    }

    boolean mayContain(long hash) {
        return hash >= leastHash && hash <= greatestHash;
    }

    /**
     * Returns, for each block, one bit for each granule that may hold a value with one of {@code sortedHashes}. Returns null if
     * filtering all rows is faster.
     */
    int @Nullable [] findGranules(RowGroup rowGroup, long[] sortedHashes, ExtentReader reader) {
        int start = IntegerDomain.findFirstAtLeast(sortedHashes, leastHash);
        int end = IntegerDomain.findFirstAbove(sortedHashes, greatestHash);
        if (end - start > rowGroup.getRowCount() / ROWS_PER_LOOKUP) {
            return null;
        }
        int[] granulesByBlock = new int[rowGroup.getBlockCount()];
        for (int index = start; index < end; index++) {
            markGranules(rowGroup, getFingerprint(sortedHashes[index]), reader, granulesByBlock);
        }
        return granulesByBlock;
    }

    private void markGranules(RowGroup rowGroup, int fingerprint, ExtentReader reader, int[] granulesByBlock) {
        int start = Math.max(0, countPagesUpTo(fingerprint) - 1) * Extent.PAGE_BYTES;
        int end = Math.min(countPagesUpTo(fingerprint | GRANULE_MASK) * Extent.PAGE_BYTES, extent.length());
        int startOffset = reader.loadRange(rowGroup, extent, start, end);
        byte[] bytes = reader.getBytes();
        int entryCount = (end - start) / Integer.BYTES;
        int index = 0;
        for (int step = Integer.highestOneBit(entryCount); step > 0; step >>= 1) {
            if (index + step <= entryCount
                    && (int) ByteWords.readWord(bytes, startOffset + (index + step - 1) * Integer.BYTES)
                            < fingerprint) {
                index += step;
            }
        }
        for (; index < entryCount; index++) {
            int granule = (int) ByteWords.readWord(bytes, startOffset + index * Integer.BYTES) ^ fingerprint;
            if (granule > GRANULE_MASK) {
                return;
            }
            granulesByBlock[granule / Integer.SIZE] |= 1 << granule;
        }
    }

    private int countPagesUpTo(int entry) {
        int position = Arrays.binarySearch(firstEntries, entry);
        return position < 0 ? ~position : position + 1;
    }

    /** One stable pass of a radix sort. */
    private static void sortByDigit(int[] source, int[] target, int count, int shift) {
        int mask = (1 << DIGIT_BITS) - 1;
        int[] offsets = new int[mask + 2];
        for (int index = 0; index < count; index++) {
            offsets[((source[index] >>> shift) & mask) + 1]++;
        }
        for (int digit = 1; digit <= mask; digit++) {
            offsets[digit] += offsets[digit - 1];
        }
        for (int index = 0; index < count; index++) {
            target[offsets[(source[index] >>> shift) & mask]++] = source[index];
        }
    }

    private static int removeAdjacentDuplicates(int[] entries, int count) {
        int distinctCount = 0;
        for (int index = 0, previous = -1; index < count; index++) {
            int entry = entries[index];
            entries[distinctCount] = entry;
            distinctCount += entry == previous ? 0 : 1;
            previous = entry;
        }
        return distinctCount;
    }
}
