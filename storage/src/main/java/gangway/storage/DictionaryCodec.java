package gangway.storage;

import com.google.common.collect.MapMaker;
import gangway.columnar.Dictionary;
import gangway.columnar.TextVector;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.Map;

/** Stores a dictionary as its size, each entry's end offset, and the entries' bytes. */
final class DictionaryCodec {
    private record Contents(IntBuffer offsets, ByteBuffer bytes) {}

    /** Chunks with equal entries share one object, so that operators' per-dictionary caches outlast a row group. */
    private static final Map<Contents, Dictionary> INTERNED_DICTIONARIES =
            new MapMaker().weakValues().makeMap();

    private DictionaryCodec() {}

    static void writeDictionary(DataOutput output, Dictionary dictionary) throws IOException {
        int[] offsets = dictionary.getEntries().offsets();
        output.writeInt(dictionary.getSize());
        for (int code = 0; code < dictionary.getSize(); code++) {
            output.writeInt(offsets[code + 1]);
        }
        output.write(dictionary.getEntries().bytes(), 0, offsets[dictionary.getSize()]);
    }

    static Dictionary readDictionary(DataInput input) throws IOException {
        int size = input.readInt();
        int[] offsets = new int[size + 1];
        for (int code = 0; code < size; code++) {
            offsets[code + 1] = input.readInt();
        }
        byte[] bytes = new byte[offsets[size]];
        input.readFully(bytes);
        return INTERNED_DICTIONARIES.computeIfAbsent(
                new Contents(IntBuffer.wrap(offsets), ByteBuffer.wrap(bytes)),
                _ -> new Dictionary(new TextVector(bytes, offsets, null), size));
    }
}
