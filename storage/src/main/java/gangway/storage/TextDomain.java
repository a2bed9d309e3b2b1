package gangway.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import gangway.columnar.ByteWords;
import gangway.columnar.Dictionary;
import gangway.columnar.KeyHash;
import gangway.columnar.TextVector;
import gangway.columnar.ValueDomain;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The non-null strings of a {@link ValueDomain}, as disjoint half-open ranges of UTF-8 bytes. */
final class TextDomain {
    private static final byte[] LEAST_STRING = {};
    private static final byte[] ABOVE_ALL_STRINGS = {(byte) 0xFF};

    /** Ascending. Elements alternate between an inclusive start and an exclusive end. */
    private final byte[][] boundaries;

    /** The first eight bytes of each boundary, which decide most comparisons. */
    private final long[] prefixes;

    /** The {@link KeyHash} of each start. */
    private final long[] hashes;

    /** Null for a range. */
    private final @Nullable HashPositions memberPositions;

    TextDomain(ValueDomain domain) {
        boundaries = switch (domain) {
            case ValueDomain.AnyRange _ -> throw new IllegalArgumentException("domain is not for text: " + domain);
            case ValueDomain.OnlyNull() -> new byte[0][];
            case ValueDomain.AnyOf(List<Object> members) ->
                members.stream()
                        .distinct()
                        .<byte[]>mapMulti((member, consumer) -> {
                            consumer.accept(encodeBoundary(member, false));
                            consumer.accept(encodeBoundary(member, true));
                        })
                        .sorted(Arrays::compareUnsigned)
                        .toArray(byte[][]::new);
            case ValueDomain.Range range -> {
                byte[] start =
                        range.lower() == null ? LEAST_STRING : encodeBoundary(range.lower(), !range.includesLower());
                byte[] end = range.upper() == null
                        ? ABOVE_ALL_STRINGS
                        : encodeBoundary(range.upper(), range.includesUpper());
                yield Arrays.compareUnsigned(start, end) < 0 ? new byte[][] {start, end} : new byte[0][];
            }
        };
        prefixes = new long[boundaries.length];
        Arrays.setAll(prefixes, index -> readPrefix(boundaries[index], 0, boundaries[index].length));
        hashes = new long[boundaries.length / 2];
        Arrays.setAll(hashes, index -> KeyHash.hashBytes(boundaries[2 * index], 0, boundaries[2 * index].length));
        memberPositions = domain instanceof ValueDomain.AnyOf ? new HashPositions(hashes) : null;
    }

    /** Returns the accepted codes of a sorted dictionary. It searches the longer of the two lists for the shorter one's values. */
    IntegerDomain findCodes(Dictionary dictionary, @Nullable ValueIndex valueIndex) {
        if (boundaries.length == 2) {
            return IntegerDomain.ofRange(
                    countEntriesBelow(dictionary, boundaries[0]), countEntriesBelow(dictionary, boundaries[1]) - 1L);
        }
        int memberCount = boundaries.length / 2;
        long[] codes = new long[Math.min(memberCount, dictionary.getSize())];
        int count = 0;
        for (int index = 0; index < codes.length; index++) {
            if (memberCount > dictionary.getSize()) {
                codes[count] = index;
                count += containsRow(dictionary.getEntries(), index) ? 1 : 0;
            } else if (valueIndex == null || valueIndex.mayContain(hashes[index])) {
                int code = countEntriesBelow(dictionary, boundaries[2 * index]);
                codes[count] = code;
                count += code < dictionary.getSize() && compareEntry(dictionary, code, boundaries[2 * index]) == 0
                        ? 1
                        : 0;
            }
        }
        return IntegerDomain.ofMembers(codes, count);
    }

    private static int countEntriesBelow(Dictionary dictionary, byte[] value) {
        int low = 0;
        int high = dictionary.getSize();
        while (low < high) {
            int code = (low + high) >>> 1;
            if (compareEntry(dictionary, code, value) < 0) {
                low = code + 1;
            } else {
                high = code;
            }
        }
        return low;
    }

    private static int compareEntry(Dictionary dictionary, int code, byte[] value) {
        int[] offsets = dictionary.getEntries().offsets();
        return Arrays.compareUnsigned(
                dictionary.getEntries().bytes(), offsets[code], offsets[code + 1], value, 0, value.length);
    }

    boolean containsRow(TextVector vector, int rowIndex) {
        if (vector.isNull(rowIndex)) {
            return false;
        }
        int start = vector.offsets()[rowIndex];
        int end = vector.offsets()[rowIndex + 1];
        if (memberPositions != null) {
            int position = memberPositions.findPosition(KeyHash.hashText(vector, rowIndex));
            if (position < 0) {
                return false;
            }
            byte[] member = boundaries[2 * position];
            if (Arrays.equals(member, 0, member.length, vector.bytes(), start, end)) {
                return true;
            }
        }
        return countBoundariesUpTo(vector.bytes(), start, end) % 2 == 1;
    }

    /** Matches a zone whose values lie between two inclusive bounds. */
    ZoneMatch matchZone(byte[] lowerBound, byte[] upperBound) {
        int lowerCount = countBoundariesUpTo(lowerBound, 0, lowerBound.length);
        if (lowerCount != countBoundariesUpTo(upperBound, 0, upperBound.length)) {
            return ZoneMatch.UNKNOWN;
        }
        return lowerCount % 2 == 1 ? ZoneMatch.ALL : ZoneMatch.NONE;
    }

    private int countBoundariesUpTo(byte[] bytes, int start, int end) {
        if (boundaries.length == 2) {
            long prefix = readPrefix(bytes, start, end);
            if (prefix != prefixes[0] && prefix != prefixes[1]) {
                return (prefixes[0] < prefix ? 1 : 0) + (prefixes[1] < prefix ? 1 : 0);
            }
        }
        int low = 0;
        int high = boundaries.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (Arrays.compareUnsigned(boundaries[middle], 0, boundaries[middle].length, bytes, start, end) <= 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns a signed integer that sorts as the first eight bytes do. */
    private static long readPrefix(byte[] bytes, int start, int end) {
        long word = end - start < Long.BYTES
                ? ByteWords.readPartialWord(bytes, start, end - start)
                : ByteWords.readWord(bytes, start);
        return Long.reverseBytes(word) ^ Long.MIN_VALUE;
    }

    /** Returns the bytes of {@code value}, or if {@code isSuccessor} those of the least string above it. */
    private static byte[] encodeBoundary(Object value, boolean isSuccessor) {
        byte[] bytes = ((String) value).getBytes(UTF_8);
        return isSuccessor ? Arrays.copyOf(bytes, bytes.length + 1) : bytes;
    }
}
