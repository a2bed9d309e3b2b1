package gangway.engine;

import com.google.common.collect.Lists;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.DecimalVector;
import gangway.columnar.Dictionary;
import gangway.columnar.DictionaryVector;
import gangway.columnar.DoubleVector;
import gangway.columnar.IntervalVector;
import gangway.columnar.LongVector;
import gangway.columnar.ObjectVector;
import gangway.columnar.TextVector;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.engine.context.BatchReader;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;

/** Reads rows in randomly chosen vector classes, with garbage under NULLs, and overwrites each batch after its use. */
final class RandomEncodingReader implements BatchReader {
    private final List<DataType> types;
    private final Queue<List<List<Object>>> morsels;
    private final Random random;
    private final Map<Integer, Dictionary> dictionaryByColumn = new HashMap<>();
    private Vector[] columns = {};

    RandomEncodingReader(List<DataType> types, Queue<List<List<Object>>> morsels, Random random) {
        this.types = types;
        this.morsels = morsels;
        this.random = random;
    }

    @Override
    public Batch readBatch() {
        Arrays.asList(columns).forEach(RandomEncodingReader::overwriteVector);
        List<List<Object>> rows = morsels.poll();
        if (rows == null) {
            return null;
        }
        columns = Batch.fromRows(types, rows).columns();
        Arrays.setAll(columns, index -> encodeColumn(index, Lists.transform(rows, row -> row.get(index))));
        return new Batch(rows.size(), columns);
    }

    private Vector encodeColumn(int columnIndex, List<Object> values) {
        Vector vector = columns[columnIndex];
        if (vector instanceof TextVector && random.nextInt(3) > 0) {
            vector = encodeDictionary(columnIndex, values, vector.nulls());
        } else if (types.get(columnIndex).hasFixedScale() && random.nextInt(4) == 0) {
            vector = new ObjectVector(values.toArray(), vector.nulls());
        }
        for (int rowIndex = 0; rowIndex < values.size(); rowIndex++) {
            if (vector.isNull(rowIndex) && vector instanceof LongVector longs) {
                longs.values()[rowIndex] = random.nextBoolean() ? random.nextLong() : random.nextInt(3);
            } else if (vector.isNull(rowIndex) && vector instanceof DoubleVector doubles) {
                doubles.values()[rowIndex] = Double.NaN;
            }
        }
        return vector.nulls() == null && random.nextInt(20) == 0
                ? vector.withNulls(new boolean[values.size()])
                : vector;
    }

    /** Reuses the column's previous dictionary if it has every value. */
    private Vector encodeDictionary(int columnIndex, List<Object> values, boolean[] nulls) {
        Set<Object> distinctValues = new HashSet<>(values);
        distinctValues.remove(null);
        Dictionary dictionary = dictionaryByColumn.get(columnIndex);
        if (dictionary == null || !indexEntries(dictionary).keySet().containsAll(distinctValues)) {
            VectorBuilder entries = new VectorBuilder(DataType.TEXT);
            entries.appendValue("unused");
            distinctValues.forEach(entries::appendValue);
            dictionary = new Dictionary((TextVector) entries.build(), entries.getRowCount());
            dictionaryByColumn.put(columnIndex, dictionary);
        }
        Map<Object, Integer> codeByValue = indexEntries(dictionary);
        return new DictionaryVector(
                values.stream()
                        .mapToInt(value -> codeByValue.getOrDefault(value, 0))
                        .toArray(),
                dictionary,
                nulls);
    }

    private static Map<Object, Integer> indexEntries(Dictionary dictionary) {
        Map<Object, Integer> codeByValue = new HashMap<>();
        for (int code = 0; code < dictionary.getSize(); code++) {
            codeByValue.put(dictionary.getEntries().getString(code), code);
        }
        return codeByValue;
    }

    private static void overwriteVector(Vector vector) {
        switch (vector) {
            case LongVector longs -> Arrays.fill(longs.values(), -77);
            case DoubleVector doubles -> Arrays.fill(doubles.values(), -77);
            case TextVector text -> Arrays.fill(text.bytes(), (byte) '?');
            case DictionaryVector encoded -> Arrays.fill(encoded.codes(), 0);
            case DecimalVector decimals -> Arrays.fill(decimals.lows(), -77);
            case IntervalVector intervals -> Arrays.fill(intervals.micros(), -77);
            case ObjectVector objects -> Arrays.fill(objects.values(), null);
        }
        if (vector.nulls() != null) {
            Arrays.fill(vector.nulls(), true);
        }
    }
}
