package gangway.storage;

import gangway.columnar.Buffers;
import gangway.columnar.Dictionary;
import gangway.columnar.DictionaryVector;
import gangway.columnar.Gatherer;
import gangway.columnar.IntegerKeyFilter;
import gangway.columnar.KeyFilter;
import gangway.columnar.LongVector;
import gangway.columnar.RowSelection;
import gangway.columnar.TextHasher;
import gangway.columnar.TextKeyFilter;
import gangway.columnar.TextVector;
import gangway.columnar.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Applies a join's {@link KeyFilter} to a column for as long as it drops enough rows to pay for itself. Not
 * thread-safe.
 */
final class KeyFilterEvaluator {
    private static final double MAX_USEFUL_PASS_RATE = 0.5;

    /** A filter that is not useful is still applied to one block in this many, in case the data changes. */
    private static final int SAMPLING_INTERVAL = 32;

    /** A whole dictionary is tested once one row for this many entries has used it. */
    private static final int ENTRIES_PER_TESTED_ROW = 4;

    private final KeyFilter keys;
    private final TextHasher hasher = new TextHasher();
    private final ColumnReader reader;

    /** A moving average over about one block of tested rows. */
    private double passRate = MAX_USEFUL_PASS_RATE / 2;

    private int skippedBlockCount;
    private int[] results = {};

    private @Nullable Dictionary dictionary;

    /** The rows that must still use {@link #dictionary} before all of its entries are tested. */
    private int remainingRowCount;

    private int[] resultByEntry = {};

    KeyFilterEvaluator(KeyFilter keys, ColumnReader reader) {
        this.keys = keys;
        this.reader = reader;
    }

    double getPassRate() {
        return passRate;
    }

    /** Returns false if the zone map shows that the block has no key. */
    boolean mayMatchBlock(RowGroup rowGroup, int blockIndex) {
        Chunk chunk = findChunk(rowGroup);
        if (chunk == null) {
            return true;
        }
        IntegerBlock block = reader.getBlock(blockIndex);
        return block.minimum() <= block.maximum()
                && switch (keys) {
                    case IntegerKeyFilter integers -> integers.mayOverlap(block.minimum(), block.maximum());
                    case TextKeyFilter strings
                    when chunk.encoding() == Chunk.Encoding.DICTIONARY ->
                        strings.mayOverlap(
                                copyEntry(chunk, (int) block.minimum()), copyEntry(chunk, (int) block.maximum()));
                    case TextKeyFilter strings -> {
                        Payload payload = chunk.payloads().get(blockIndex);
                        yield strings.mayOverlap(payload.lowerBound(), payload.upperBound());
                    }
                };
    }

    void filterRows(RowRange range, RowSelection selection) {
        Chunk chunk = findChunk(range.rowGroup());
        if (chunk == null || (passRate > MAX_USEFUL_PASS_RATE && ++skippedBlockCount % SAMPLING_INTERVAL != 0)) {
            return;
        }
        int testedCount = selection.getCount();
        switch (keys) {
            case IntegerKeyFilter integers
            when !integers.acceptsDistances() -> {
                results = Buffers.ensureCapacity(results, testedCount);
                long[] values = ((LongVector) reader.readVector(range, selection)).values();
                integers.testValues(values, testedCount, results);
                selection.retainAccepted(results);
            }
            case IntegerKeyFilter integers -> {
                IntegerBlock block = reader.getBlock(range.blockIndex());
                int[] distances = reader.getIntegerReader().readDistances(range, block, selection);
                integers.testDistances(distances, testedCount, block.minimum(), block.step());
                selection.retainAccepted(distances);
            }
            case TextKeyFilter strings -> {
                testStrings(strings, reader.readVector(range, selection), testedCount);
                selection.retainAccepted(results);
            }
        }
        passRate += (selection.getCount() - passRate * testedCount) / RowGroup.BLOCK_ROW_COUNT;
    }

    /** Fills {@link #results}. A NULL may pass. */
    private void testStrings(TextKeyFilter filter, Vector values, int rowCount) {
        results = Buffers.ensureCapacity(results, rowCount);
        if (!(values instanceof DictionaryVector(int[] codes, Dictionary current, var _))) {
            testAllStrings(filter, (TextVector) values, rowCount, results);
            return;
        }
        if (!current.equals(dictionary)) {
            dictionary = current;
            remainingRowCount = Math.ceilDiv(current.getSize(), ENTRIES_PER_TESTED_ROW);
        }
        if (remainingRowCount > 0) {
            remainingRowCount -= rowCount;
            if (remainingRowCount > 0) {
                filter.testStrings(current.getEntries(), codes, rowCount, results, hasher);
                return;
            }
            resultByEntry = Buffers.ensureCapacity(resultByEntry, current.getSize());
            testAllStrings(filter, current.getEntries(), current.getSize(), resultByEntry);
        }
        Gatherer.gatherInts(resultByEntry, codes, 0, rowCount, results, 0);
    }

    private void testAllStrings(TextKeyFilter filter, TextVector strings, int count, int[] target) {
        for (int index = 0; index < count; index++) {
            target[index] = index;
        }
        filter.testStrings(strings, target, count, target, hasher);
    }

    private static byte[] copyEntry(Chunk chunk, int code) {
        TextVector entries = chunk.requireDictionary().getEntries();
        return Arrays.copyOfRange(entries.bytes(), entries.offsets()[code], entries.offsets()[code + 1]);
    }

    /** Returns null unless the row group stores the column in an encoding that {@link #keys} can test. */
    private @Nullable Chunk findChunk(RowGroup rowGroup) {
        Chunk chunk = reader.findChunk(rowGroup);
        return chunk != null
                        && (keys instanceof TextKeyFilter ? chunk.isText() : chunk.encoding() == Chunk.Encoding.INTEGER)
                ? chunk
                : null;
    }
}
