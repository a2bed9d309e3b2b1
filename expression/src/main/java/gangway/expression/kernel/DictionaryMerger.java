package gangway.expression.kernel;

import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.columnar.Dictionary;
import gangway.columnar.DictionaryVector;
import gangway.columnar.TextVector;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges the dictionary vectors of several branches into one, whose dictionary is the concatenation of theirs. */
final class DictionaryMerger {
    private static final int MAX_DICTIONARY_BYTES = 16 << 10;

    private final KernelBuffers buffers = new KernelBuffers();
    private List<Dictionary> sources = List.of();
    private int[] firstCodes = {};
    private @Nullable Dictionary merged;

    /** Returns each row of the branch that it chooses, without null flags; or null if the dictionaries are too large. */
    @Nullable
    Vector mergeVectors(Vector[] branches, long[] choices, int rowCount) {
        List<Dictionary> current =
                Lists.transform(Arrays.asList(branches), branch -> ((DictionaryVector) branch).dictionary());
        if (!sources.equals(current)) {
            sources = List.copyOf(current);
            merged = concatenateSources();
        }
        if (merged == null) {
            return null;
        }
        int[] codes = buffers.getInts(rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int choice = (int) choices[rowIndex];
            codes[rowIndex] = firstCodes[choice] + ((DictionaryVector) branches[choice]).codes()[rowIndex];
        }
        return new DictionaryVector(codes, merged, null);
    }

    private @Nullable Dictionary concatenateSources() {
        VectorBuilder entries = new VectorBuilder(DataType.TEXT);
        firstCodes = new int[sources.size()];
        long byteCount = 0;
        for (int index = 0; index < firstCodes.length; index++) {
            Dictionary source = sources.get(index);
            int[] offsets = source.getEntries().offsets();
            byteCount += offsets[source.getSize()] - offsets[0] + (long) Integer.BYTES * source.getSize();
            if (byteCount > MAX_DICTIONARY_BYTES) {
                return null;
            }
            firstCodes[index] = entries.getRowCount();
            entries.appendRange(source.getEntries(), 0, source.getSize());
        }
        return new Dictionary((TextVector) entries.build(), entries.getRowCount());
    }
}
