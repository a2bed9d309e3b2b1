package gangway.storage;

import static java.util.Objects.requireNonNull;

import gangway.columnar.Dictionary;
import gangway.columnar.ValueCodec;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The metadata of one column in one row group. Every encoding stores one integer per row, which also marks NULL.
 *
 * @param payloads one per block if the integers are lengths, otherwise empty
 * @param minimum the least integer of all blocks
 */
record Chunk(
        Encoding encoding,
        List<IntegerBlock> blocks,
        List<Payload> payloads,
        @Nullable Dictionary dictionary,
        long minimum,
        long maximum,
        boolean hasNulls) {

    /** The meaning of a row's integer. The names are part of the format. */
    enum Encoding {
        /** The element of a {@code LongVector}. */
        INTEGER,
        /** {@link FloatKeys#toKey} of a double. */
        FLOAT,
        /** An index into the sorted, distinct entries of the dictionary. */
        DICTIONARY,
        /** The length of a string in the block's payload. */
        TEXT,
        /** The length of a {@link ValueCodec} value in the block's payload. */
        BOXED
    }

    static Chunk create(
            Encoding encoding, List<IntegerBlock> blocks, List<Payload> payloads, @Nullable Dictionary dictionary) {
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        boolean hasNulls = false;
        for (IntegerBlock block : blocks) {
            minimum = Math.min(minimum, block.minimum());
            maximum = Math.max(maximum, block.maximum());
            hasNulls |= block.hasNulls();
        }
        return new Chunk(encoding, blocks, payloads, dictionary, minimum, maximum, hasNulls);
    }

    static Chunk readFrom(DataInput input) throws IOException {
        Encoding encoding = Encoding.valueOf(input.readUTF());
        List<IntegerBlock> blocks = new ArrayList<>();
        for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
            blocks.add(IntegerBlock.readFrom(input));
        }
        List<Payload> payloads = new ArrayList<>();
        for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
            payloads.add(Payload.readFrom(input));
        }
        Dictionary dictionary = encoding == Encoding.DICTIONARY ? DictionaryCodec.readDictionary(input) : null;
        return create(encoding, blocks, payloads, dictionary);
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
    }

    Dictionary requireDictionary() {
        return requireNonNull(dictionary, "dictionary");
    }
}
