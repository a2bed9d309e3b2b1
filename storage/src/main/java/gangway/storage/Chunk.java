package gangway.storage;

import static java.util.Objects.requireNonNull;

import gangway.columnar.Dictionary;
import gangway.columnar.ValueCodec;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The metadata of one column in one row group. Every encoding stores one integer per row, which also marks NULL.
 *
 * @param payloads one per block if the integers are lengths, otherwise empty
 * @param minimum the least integer of all blocks
 * @param scales the scale of each row, if the encoding is {@code DECIMAL}
 * @param bytesPerRow the mean size of a decoded row in the block where it is greatest, or an upper bound of that
 */
record Chunk(
        Encoding encoding,
        BlockList blocks,
        List<Payload> payloads,
        @Nullable Dictionary dictionary,
        long minimum,
        long maximum,
        boolean hasNulls,
        int bytesPerRow,
        @Nullable Chunk scales,
        @Nullable ValueIndex index) {

    /** The meaning of a row's integer. The names are part of the format. */
    enum Encoding {
        /** The element of a {@code LongVector}. */
        INTEGER,
        /** {@link FloatKeys#toKey} of a double. */
        FLOAT,
        /** The unscaled value of a numeric without a fixed scale, at the greatest scale of the chunk. */
        DECIMAL,
        /** An index into the sorted, distinct entries of the dictionary. */
        DICTIONARY,
        /** The length of a string in the block's payload. */
        TEXT,
        /** The length of a {@link ValueCodec} value in the block's payload. */
        BOXED
    }

    static Chunk create(
            int rowCount,
            Encoding encoding,
            List<IntegerBlock> blocks,
            List<Payload> payloads,
            @Nullable Dictionary dictionary) {
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        boolean hasNulls = false;
        for (IntegerBlock block : blocks) {
            minimum = Math.min(minimum, block.minimum());
            maximum = Math.max(maximum, block.maximum());
            hasNulls |= block.hasNulls();
        }
        int textBytes = 0;
        for (int code = 0; dictionary != null && code < dictionary.getSize(); code++) {
            textBytes = Math.max(textBytes, dictionary.getEntries().getLength(code));
        }
        for (int blockIndex = 0; blockIndex < payloads.size(); blockIndex++) {
            int blockRowCount = Math.min(RowGroup.BLOCK_ROW_COUNT, rowCount - blockIndex * RowGroup.BLOCK_ROW_COUNT);
            textBytes = Math.max(textBytes, payloads.get(blockIndex).extent().length() / blockRowCount);
        }
        return new Chunk(
                encoding,
                new BlockList(blocks),
                payloads,
                dictionary,
                minimum,
                maximum,
                hasNulls,
                Long.BYTES + textBytes,
                null,
                null);
    }

    Chunk withIndex(ValueIndex newIndex) {
        return new Chunk(
                encoding, blocks, payloads, dictionary, minimum, maximum, hasNulls, bytesPerRow, scales, newIndex);
    }

    Chunk withScales(Chunk newScales) {
        return new Chunk(
                encoding, blocks, payloads, dictionary, minimum, maximum, hasNulls, bytesPerRow, newScales, index);
    }

    /** Returns the scale of the integers of a {@code DECIMAL} chunk. */
    int getCommonScale() {
        return (int) requireNonNull(scales, "scales").maximum;
    }

    static Chunk readFrom(DataInput input, int formatVersion, int rowCount) throws IOException {
        Encoding encoding = Encoding.valueOf(input.readUTF());
        List<IntegerBlock> blocks = new ArrayList<>();
        for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
            blocks.add(IntegerBlock.readFrom(input, formatVersion));
        }
        List<Payload> payloads = new ArrayList<>();
        for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
            payloads.add(Payload.readFrom(input));
        }
        Dictionary dictionary = encoding == Encoding.DICTIONARY ? DictionaryCodec.readDictionary(input) : null;
        Chunk chunk = create(rowCount, encoding, blocks, payloads, dictionary);
        if (encoding == Encoding.DECIMAL) {
            chunk = chunk.withScales(readFrom(input, formatVersion, rowCount));
        }
        return formatVersion >= 2 && input.readBoolean() ? chunk.withIndex(ValueIndex.readFrom(input)) : chunk;
    }

    void writeTo(DataOutput output) throws IOException {
        output.writeUTF(encoding.name());
        output.writeInt(blocks.size());
        for (IntegerBlock block : blocks) {
            block.writeTo(output);
        }
        output.writeInt(payloads.size());
        for (Payload payload : payloads) {
            payload.writeTo(output);
        }
        if (dictionary != null) {
            DictionaryCodec.writeDictionary(output, dictionary);
        }
        if (scales != null) {
            scales.writeTo(output);
        }
        output.writeBoolean(index != null);
        if (index != null) {
            index.writeTo(output);
        }
    }

    /** Returns whether no block has a value below the greatest one of the block before it. */
    boolean hasAscendingBlocks() {
        return IntStream.range(1, blocks.size())
                .allMatch(blockIndex -> payloads.isEmpty()
                        ? blocks.get(blockIndex - 1).maximum()
                                <= blocks.get(blockIndex).minimum()
                        : Arrays.compareUnsigned(
                                        payloads.get(blockIndex - 1).upperBound(),
                                        payloads.get(blockIndex).lowerBound())
                                <= 0);
    }

    void visitExtents(Consumer<Extent> visitor) {
        blocks.forEach(block -> visitor.accept(block.extent()));
        payloads.forEach(payload -> visitor.accept(payload.extent()));
        if (scales != null) {
            scales.visitExtents(visitor);
        }
        if (index != null) {
            visitor.accept(index.extent());
        }
    }

    boolean isText() {
        return encoding == Encoding.TEXT || encoding == Encoding.DICTIONARY;
    }

    Dictionary requireDictionary() {
        return requireNonNull(dictionary, "dictionary");
    }
}
