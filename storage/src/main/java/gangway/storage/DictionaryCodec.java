package gangway.storage;

import com.google.common.collect.MapMaker;
import gangway.columnar.Dictionary;
import gangway.columnar.TextVector;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;

/** Stores a dictionary as its size, each entry's end offset, and the entries' bytes. */
final class DictionaryCodec {
    /**
     * Chunks with equal entries share one object, so that operators' per-dictionary caches outlast a row group. The key is only
     * a hash of the entries, because the map keeps the key of a collected value until one of its later updates.
     */
    private static final Map<Long, Dictionary> INTERNED_DICTIONARIES =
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
        Dictionary dictionary = new Dictionary(new TextVector(bytes, offsets, null), size);
        long hash = ((long) Arrays.hashCode(offsets) << Integer.SIZE) + Arrays.hashCode(bytes);
        Dictionary interned = INTERNED_DICTIONARIES.computeIfAbsent(hash, _ -> dictionary);
        TextVector entries = interned.getEntries();
        return Arrays.equals(entries.offsets(), offsets) && Arrays.equals(entries.bytes(), bytes)
                ? interned
                : dictionary;
    }
}
