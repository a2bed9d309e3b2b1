package gangway.expression.kernel;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import gangway.columnar.Buffers;
import gangway.columnar.Dictionary;
import gangway.columnar.DictionaryVector;
import gangway.columnar.TextVector;
import gangway.columnar.Vector;
import gangway.columnar.simd.FlagLoops;
import gangway.expression.text.TextRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Concatenates any number of arguments. If all have small dictionaries, the result has the dictionary of their combinations. */
public final class ConcatenationKernel implements Kernel {
    private static final int MAX_DICTIONARY_BYTES = 128 << 10;

    private final Row row;
    private final KernelBuffers buffers = new KernelBuffers();
    private final KernelBuffers lengthBuffers = new KernelBuffers();
    private final KernelBuffers positionBuffers = new KernelBuffers();
    private byte[] bytes = {};
    private List<Dictionary> sources = List.of();
    private @Nullable Dictionary combinations;

    public ConcatenationKernel(Row row) {
        this.row = row;
    }

    @Override
    public Vector apply(Vector[] arguments, int rowCount, boolean @Nullable [] nulls) {
        Dictionary dictionary = findCombinations(arguments, rowCount);
        if (dictionary == null) {
            return concatenateRows(arguments, rowCount, nulls);
        }
        int[] codes = buffers.getInts(rowCount);
        Arrays.fill(codes, 0, rowCount, 0);
        for (Vector argument : arguments) {
            appendDigit((DictionaryVector) argument, rowCount, codes);
        }
        return new DictionaryVector(codes, dictionary, nulls);
    }

    /** Copies one argument at a time, so that consecutive copies have similar lengths and known targets. */
    private TextVector concatenateRows(Vector[] arguments, int rowCount, boolean @Nullable [] nulls) {
        int[] positions = positionBuffers.getInts(rowCount);
        Arrays.fill(positions, 0, rowCount, 0);
        long byteCount = 0;
        for (Vector argument : arguments) {
            byteCount += addLengths(measureRows(TextRows.of(argument), rowCount, nulls), rowCount, positions);
        }
        row.reserveResults(byteCount);
        bytes = Buffers.ensureCapacity(bytes, (int) byteCount);
        int[] offsets = buffers.getInts(rowCount + 1);
        offsets[0] = 0;
        for (int rowIndex = 0, offset = 0; rowIndex < rowCount; rowIndex++) {
            offset += positions[rowIndex];
            offsets[rowIndex + 1] = offset;
        }
        System.arraycopy(offsets, 0, positions, 0, rowCount);
        for (Vector argument : arguments) {
            TextRows rows = TextRows.of(argument);
            int[] lengths = measureRows(rows, rowCount, nulls);
            copyRows(rows, lengths, rowCount, bytes, positions);
            addLengths(lengths, rowCount, positions);
        }
        return new TextVector(bytes, offsets, nulls);
    }

    private int[] measureRows(TextRows rows, int rowCount, boolean @Nullable [] nulls) {
        int[] lengths = lengthBuffers.getInts(rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            lengths[rowIndex] = rows.getEnd(rowIndex) - rows.getStart(rowIndex);
        }
        if (nulls != null) {
            FlagLoops.replaceFlagged(lengths, nulls, rowCount, 0, lengths);
        }
        return lengths;
    }

    /** Returns the sum of the lengths. */
    @CanIgnoreReturnValue
    private static long addLengths(int[] lengths, int rowCount, int[] positions) {
        long sum = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            positions[rowIndex] += lengths[rowIndex];
            sum += lengths[rowIndex];
        }
        return sum;
    }

    private static void copyRows(TextRows rows, int[] lengths, int rowCount, byte[] target, int[] positions) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (lengths[rowIndex] == 1) {
                target[positions[rowIndex]] = rows.bytes()[rows.getStart(rowIndex)];
            } else {
                System.arraycopy(rows.bytes(), rows.getStart(rowIndex), target, positions[rowIndex], lengths[rowIndex]);
            }
        }
    }

    /** Returns null unless the dictionary exists, or has at most {@code rowCount} entries and so costs no more than this batch would. */
    private @Nullable Dictionary findCombinations(Vector[] arguments, int rowCount) {
        List<Dictionary> dictionaries = new ArrayList<>();
        double entryCount = 1;
        double bytesPerEntry = 0;
        for (Vector argument : arguments) {
            if (!(argument instanceof DictionaryVector(int[] _, Dictionary dictionary, boolean[] _))) {
                return null;
            }
            dictionaries.add(dictionary);
            entryCount *= dictionary.getSize();
            bytesPerEntry += (double) dictionary.getEntries().offsets()[dictionary.getSize()] / dictionary.getSize();
        }
        if (!dictionaries.equals(sources)) {
            if (entryCount > rowCount || entryCount * bytesPerEntry > MAX_DICTIONARY_BYTES) {
                return null;
            }
            combinations = combineEntries(dictionaries, (int) entryCount);
            sources = dictionaries;
        }
        return combinations;
    }

    /** The code of a combination has the codes of its parts as its digits, each in the base of its dictionary's size. */
    private Dictionary combineEntries(List<Dictionary> dictionaries, int entryCount) {
        Vector[] parts = new Vector[dictionaries.size()];
        for (int index = 0, period = entryCount; index < parts.length; index++) {
            int size = dictionaries.get(index).getSize();
            period /= size;
            int[] codes = new int[entryCount];
            for (int code = 0; code < entryCount; code++) {
                codes[code] = code / period % size;
            }
            parts[index] = new DictionaryVector(codes, dictionaries.get(index), null);
        }
        return new Dictionary(new ConcatenationKernel(row).concatenateRows(parts, entryCount, null), entryCount);
    }

    private static void appendDigit(DictionaryVector part, int rowCount, int[] codes) {
        int[] digits = part.codes();
        int base = part.dictionary().getSize();
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            codes[rowIndex] = codes[rowIndex] * base + digits[rowIndex];
        }
    }
}
