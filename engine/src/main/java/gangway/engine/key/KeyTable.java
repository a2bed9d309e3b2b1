package gangway.engine.key;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.DataType;
import gangway.columnar.Gatherer;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.engine.vector.Selections;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Numbers keys of any types.
 *
 * <p>The table adapts to its data: it packs each key into as few bits as the values seen so far need, indexes an array
 * while the keys are dense, and hashes otherwise. One thread inserts; afterwards each {@link KeyFinder} may run on its own.
 */
public final class KeyTable implements KeyNumbering {
    private static final int MAX_ARRAY_SLOTS_PER_KEY = 32;
    private static final int MIN_ARRAY_BIT_COUNT = 8;
    private static final int MAX_ARRAY_BIT_COUNT = 28;

    private final List<DataType> types;
    private final KeyEncoder[] encoders;
    /** The first value of each key, for columns whose equal values can differ in form, such as 1.0 and 1.00. */
    private final @Nullable VectorBuilder[] firstValues;

    private final PackedKeyIndex.Workspace workspace = new PackedKeyIndex.Workspace();
    private final FieldReader fields;
    private @Nullable KeyRuns runs;
    private @Nullable KeyLayout layout;
    private PackedKeyIndex index = new ArrayKeyIndex(0, new long[1][0], 0);
    private long nextDensityCheckKeyCount;
    private int expectedKeyCount;

    public KeyTable(List<DataType> types) {
        this.types = types;
        encoders = new KeyEncoder[types.size()];
        firstValues = new VectorBuilder[types.size()];
        fields = new FieldReader(types.size());
        for (int columnIndex = 0; columnIndex < encoders.length; columnIndex++) {
            DataType type = types.get(columnIndex);
            encoders[columnIndex] = KeyEncoder.create(type);
            firstValues[columnIndex] = switch (type.getRepresentation()) {
                case LONG, TEXT -> null;
                case DOUBLE, NUMERIC, OBJECT -> new VectorBuilder(type);
            };
        }
    }

    @Override
    public void expectKeys(int keyCount) {
        expectedKeyCount = keyCount;
    }

    @Override
    public int getKeyCount() {
        return index.keyCount;
    }

    @Override
    public void insertKeys(Vector[] keys, int rowCount, int[] ids) {
        if (index instanceof HashKeyIndex) {
            runs = runs == null ? new KeyRuns(types) : runs;
            runs.findKeys(keys, rowCount, ids, this::insertRows);
        } else {
            insertRows(keys, rowCount, ids);
        }
    }

    private void insertRows(Vector[] keys, int rowCount, int[] ids) {
        LongVector[] codes = encodeKeys(encoders, keys, rowCount);
        if (index instanceof HashKeyIndex && getKeyCount() >= nextDensityCheckKeyCount) {
            nextDensityCheckKeyCount = 2L * getKeyCount();
            KeyLayout narrowLayout = KeyLayout.createNarrow(computeRanges(codes, rowCount), layout);
            if (isDense(narrowLayout, rowCount)) {
                rebuildIndex(narrowLayout, rowCount);
            }
        }
        if (layout == null || !packKeys(codes, rowCount, workspace)) {
            CodeRange[] ranges = computeRanges(codes, rowCount);
            KeyLayout narrowLayout = KeyLayout.createNarrow(ranges, layout);
            rebuildIndex(
                    isDense(narrowLayout, rowCount) ? narrowLayout : narrowLayout.widenFields(ranges, layout),
                    rowCount);
            checkState(packKeys(codes, rowCount, workspace), "keys do not fit the layout computed from their ranges");
        }
        int firstNewId = getKeyCount();
        index.insertKeys(workspace, rowCount, ids);
        int newKeyCount = getKeyCount() - firstNewId;
        for (int columnIndex = 0; columnIndex < keys.length && newKeyCount > 0; columnIndex++) {
            VectorBuilder values = firstValues[columnIndex];
            if (values != null) {
                workspace.selection = Buffers.ensureCapacity(workspace.selection, rowCount);
                Selections.selectFirstRows(ids, firstNewId, newKeyCount, workspace.selection);
                values.appendSelected(keys[columnIndex], workspace.selection, 0, newKeyCount);
            }
        }
    }

    @Override
    public Vector[] getKeys(int startId, int count) {
        return decodeKeys(index.keyWords, startId, count, (slice, values) -> slice.appendRange(values, startId, count));
    }

    @Override
    public Vector[] gatherKeys(int[] ids, int count) {
        long[][] words = workspace.words;
        for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
            words[wordIndex] = Buffers.ensureCapacity(words[wordIndex], count);
            Gatherer.gatherLongs(index.keyWords[wordIndex], ids, 0, count, words[wordIndex], 0);
        }
        return decodeKeys(words, 0, count, (slice, values) -> slice.appendSelected(values, ids, 0, count));
    }

    @Override
    public void clear() {
        index.clear();
        for (int columnIndex = 0; columnIndex < encoders.length; columnIndex++) {
            encoders[columnIndex] = encoders[columnIndex] instanceof TextKeyEncoder text
                    ? text.createSuccessor()
                    : KeyEncoder.create(types.get(columnIndex));
            VectorBuilder values = firstValues[columnIndex];
            if (values != null) {
                values.clear();
            }
        }
    }

    @Override
    public long getRetainedBytes() {
        long retainedBytes = index.getRetainedBytes();
        for (int columnIndex = 0; columnIndex < encoders.length; columnIndex++) {
            VectorBuilder values = firstValues[columnIndex];
            retainedBytes +=
                    encoders[columnIndex].getRetainedBytes() + (values == null ? 0 : values.getRetainedBytes());
        }
        return retainedBytes;
    }

    @Override
    public long getGrowthBytes() {
        long growthBytes = 0;
        for (KeyEncoder encoder : encoders) {
            growthBytes = Math.max(growthBytes, encoder.getGrowthBytes());
        }
        return growthBytes;
    }

    @Override
    public KeyFinder createFinder() {
        return new Finder();
    }

    private final class Finder implements KeyFinder {
        private final KeyEncoder[] encoderViews = new KeyEncoder[encoders.length];
        private final PackedKeyIndex.Workspace probeWorkspace = new PackedKeyIndex.Workspace();

        private Finder() {
            Arrays.setAll(encoderViews, columnIndex -> encoders[columnIndex].createReadOnlyView());
        }

        @Override
        public void findKeys(Vector[] keys, int rowCount, int[] ids) {
            KeyLayout currentLayout = layout;
            if (currentLayout == null) {
                Arrays.fill(ids, 0, rowCount, -1);
                return;
            }
            LongVector[] codes = encodeKeys(encoderViews, keys, rowCount);
            boolean fits = packKeys(codes, rowCount, probeWorkspace);
            index.findKeys(probeWorkspace, rowCount, ids);
            for (int columnIndex = 0; !fits && columnIndex < codes.length; columnIndex++) {
                currentLayout.getField(columnIndex).rejectOutliers(codes[columnIndex], rowCount, ids);
            }
        }
    }

    /** Decodes packed keys. {@code copier} appends the same keys from a column of {@link #firstValues}. */
    private Vector[] decodeKeys(long[][] words, int startIndex, int count, BiConsumer<VectorBuilder, Vector> copier) {
        Vector[] keys = new Vector[encoders.length];
        for (int columnIndex = 0; columnIndex < keys.length; columnIndex++) {
            VectorBuilder values = firstValues[columnIndex];
            if (values != null) {
                VectorBuilder slice = new VectorBuilder(values.getType());
                copier.accept(slice, values.build());
                keys[columnIndex] = slice.build();
            } else {
                LongVector codes = fields.unpackCodes(requireNonNull(layout), columnIndex, words, startIndex, count);
                keys[columnIndex] = encoders[columnIndex].decodeValues(codes, count);
            }
        }
        return keys;
    }

    private static LongVector[] encodeKeys(KeyEncoder[] encoders, Vector[] keys, int rowCount) {
        LongVector[] codes = new LongVector[keys.length];
        for (int columnIndex = 0; columnIndex < keys.length; columnIndex++) {
            codes[columnIndex] = encoders[columnIndex].encodeValues(keys[columnIndex], rowCount);
        }
        return codes;
    }

    private boolean packKeys(LongVector[] codes, int rowCount, PackedKeyIndex.Workspace target) {
        return requireNonNull(layout).packKeys(codes, rowCount, target);
    }

    private boolean isDense(KeyLayout candidate, int rowCount) {
        int bitCount = candidate.getBitCount();
        return bitCount <= MIN_ARRAY_BIT_COUNT
                || (bitCount <= MAX_ARRAY_BIT_COUNT
                        && (1 << bitCount) / MAX_ARRAY_SLOTS_PER_KEY
                                <= Math.max(expectedKeyCount, getKeyCount() + rowCount));
    }

    /** Returns the range of each column over the stored keys and {@code codes}. */
    private CodeRange[] computeRanges(LongVector[] codes, int rowCount) {
        CodeRange[] ranges = new CodeRange[codes.length];
        for (int columnIndex = 0; columnIndex < codes.length; columnIndex++) {
            ranges[columnIndex] = new CodeRange();
            ranges[columnIndex].includeCodes(codes[columnIndex], rowCount);
            for (int startId = 0; startId < getKeyCount(); startId += Batch.MAX_ROW_COUNT) {
                int count = Math.min(Batch.MAX_ROW_COUNT, getKeyCount() - startId);
                ranges[columnIndex].includeCodes(unpackCodes(columnIndex, startId, count), count);
            }
        }
        return ranges;
    }

    private void rebuildIndex(KeyLayout newLayout, int rowCount) {
        int keyCount = getKeyCount();
        long[][] keyWords = newLayout.getWordCount() == index.keyWords.length
                ? index.keyWords
                : new long[newLayout.getWordCount()][keyCount];
        LongVector[] codes = new LongVector[encoders.length];
        for (int startId = 0; startId < keyCount; startId += Batch.MAX_ROW_COUNT) {
            int count = Math.min(Batch.MAX_ROW_COUNT, keyCount - startId);
            for (int columnIndex = 0; columnIndex < codes.length; columnIndex++) {
                codes[columnIndex] = unpackCodes(columnIndex, startId, count);
            }

            checkState(newLayout.packKeys(codes, count, workspace), "stored keys do not fit the new layout");
            for (int wordIndex = 0; wordIndex < keyWords.length; wordIndex++) {
                System.arraycopy(workspace.words[wordIndex], 0, keyWords[wordIndex], startId, count);
            }
        }
        layout = newLayout;
        index = isDense(newLayout, rowCount)
                ? new ArrayKeyIndex(newLayout.getBitCount(), keyWords, keyCount)
                : new HashKeyIndex(newLayout.getBitCount(), keyWords, keyCount, expectedKeyCount);
        nextDensityCheckKeyCount = 2L * Math.max(expectedKeyCount, keyCount + rowCount);
    }

    private LongVector unpackCodes(int columnIndex, int startId, int count) {
        return fields.unpackCodes(requireNonNull(layout), columnIndex, index.keyWords, startId, count);
    }
}
