package gangway.coordinator.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import com.google.common.math.IntMath;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import gangway.rpc.codec.ByteReader;
import gangway.rpc.codec.ByteWriter;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The command tags of a transaction's statements. The statements that begin alike form a group with a dictionary of its own, which
 * a repeat finds again from its texts. So the upserts of a feed take no bit each, and its deletions one. The encoding is stored.
 */
final class CommandTags {
    private static final int KEYWORD_LENGTH = 6;

    /** A tag that has one of these before its row count is encoded as two numbers. */
    private static final ImmutableList<String> COUNT_PREFIXES =
            ImmutableList.of("INSERT 0 ", "UPDATE ", "DELETE ", "MERGE ", "COPY ", "SELECT ");

    private static final class Group {
        final List<String> tags = new ArrayList<>();
        final Map<String, Integer> indexesByTag = new HashMap<>();

        /** For each statement, its index in {@link #tags}. Those beyond the array are 0. */
        int[] tagIndexes = new int[0];

        int statementCount;

        void addTagIndex(int tagIndex) {
            if (tagIndex > 0) {
                tagIndexes = Ints.ensureCapacity(tagIndexes, statementCount + 1, statementCount);
                tagIndexes[statementCount] = tagIndex;
            }
            statementCount++;
        }

        int getTagIndex(int statementIndex) {
            return statementIndex < tagIndexes.length ? tagIndexes[statementIndex] : 0;
        }

        int getBitWidth() {
            return IntMath.log2(tags.size(), RoundingMode.CEILING);
        }
    }

    /** In the order of their first statements. */
    private final List<Group> groups = new ArrayList<>();

    private final Map<String, Integer> groupIndexesByKeyword = new HashMap<>();

    void addTag(String sql, String tag) {
        Group group = groups.get(groupIndexesByKeyword.computeIfAbsent(getKeyword(sql), _ -> {
            groups.add(new Group());
            return groups.size() - 1;
        }));
        group.addTagIndex(group.indexesByTag.computeIfAbsent(tag, _ -> {
            group.tags.add(tag);
            return group.tags.size() - 1;
        }));
    }

    /** Returns the tag that {@code original} has for {@code sql} after these statements, or null if it has no such statement. */
    @Nullable
    String findNextTag(String sql, CommandTags original) {
        int groupIndex = groupIndexesByKeyword.getOrDefault(getKeyword(sql), groups.size());
        int statementIndex = groupIndex < groups.size() ? groups.get(groupIndex).statementCount : 0;
        Group group = groupIndex < original.groups.size() ? original.groups.get(groupIndex) : null;
        return group == null || statementIndex >= group.statementCount
                ? null
                : group.tags.get(group.getTagIndex(statementIndex));
    }

    long countStatements() {
        return groups.stream().mapToLong(group -> group.statementCount).sum();
    }

    void writeTags(ByteWriter writer) {
        writer.writeUnsigned(groups.size());
        for (Group group : groups) {
            writer.writeUnsigned(group.statementCount);
            writer.writeUnsigned(group.tags.size());
            group.tags.forEach(tag -> writeTag(writer, tag));
            int bitWidth = group.getBitWidth();
            int bitCount = Math.multiplyExact(bitWidth, group.statementCount);
            BitSet bits = new BitSet();
            for (int bitIndex = 0; bitIndex < bitCount; bitIndex++) {
                bits.set(bitIndex, ((group.getTagIndex(bitIndex / bitWidth) >> (bitIndex % bitWidth)) & 1) == 1);
            }
            writeBytes(writer, Arrays.copyOf(bits.toByteArray(), Math.ceilDiv(bitCount, Byte.SIZE)));
        }
    }

    /** The result is only for use as an original. */
    static CommandTags readTags(ByteReader reader) {
        CommandTags result = new CommandTags();
        for (long groupCount = reader.readUnsigned(); groupCount > 0; groupCount--) {
            Group group = new Group();
            result.groups.add(group);
            int statementCount = (int) reader.readUnsigned();
            for (long tagCount = reader.readUnsigned(); tagCount > 0; tagCount--) {
                group.tags.add(readTag(reader));
            }
            int bitWidth = group.getBitWidth();
            BitSet bits = BitSet.valueOf(readBytes(reader, Math.ceilDiv(bitWidth * statementCount, Byte.SIZE)));
            group.statementCount = statementCount;
            group.tagIndexes = new int[bitWidth == 0 ? 0 : statementCount];
            bits.stream().forEach(bitIndex -> group.tagIndexes[bitIndex / bitWidth] |= 1 << (bitIndex % bitWidth));
        }
        return result;
    }

    private static void writeTag(ByteWriter writer, String tag) {
        for (int index = 0; index < COUNT_PREFIXES.size(); index++) {
            String prefix = COUNT_PREFIXES.get(index);
            Long rowCount = tag.startsWith(prefix) ? Longs.tryParse(tag.substring(prefix.length())) : null;
            if (rowCount != null) {
                writer.writeUnsigned(index);
                writer.writeUnsigned(rowCount);
                return;
            }
        }
        byte[] bytes = tag.getBytes(UTF_8);
        writer.writeUnsigned((long) COUNT_PREFIXES.size() + bytes.length);
        writeBytes(writer, bytes);
    }

    private static String readTag(ByteReader reader) {
        int code = (int) reader.readUnsigned();
        return code < COUNT_PREFIXES.size()
                ? COUNT_PREFIXES.get(code) + reader.readUnsigned()
                : new String(readBytes(reader, code - COUNT_PREFIXES.size()), UTF_8);
    }

    private static void writeBytes(ByteWriter writer, byte[] bytes) {
        for (byte value : bytes) {
            writer.writeByte(value);
        }
    }

    private static byte[] readBytes(ByteReader reader, int byteCount) {
        byte[] bytes = new byte[byteCount];
        for (int index = 0; index < byteCount; index++) {
            bytes[index] = (byte) reader.readByte();
        }
        return bytes;
    }

    private static String getKeyword(String sql) {
        return Ascii.toLowerCase(Ascii.truncate(sql.stripLeading(), KEYWORD_LENGTH, ""));
    }
}
