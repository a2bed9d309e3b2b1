package gangway.columnar;

import org.jspecify.annotations.Nullable;

/** Copies selected rows of one column into reused buffers, and keeps dictionary encoding. Not thread-safe. */
public final class Gatherer {
    private final VectorBuilder builder;
    private long[] longs = {};
    private int[] codes = {};
    private boolean[] nulls = {};

    public Gatherer(DataType type) {
        builder = new VectorBuilder(type);
    }

    /** Returns the rows at the first {@code count} indexes of {@code selection}, valid until the next call. */
    public Vector gather(Vector source, int[] selection, int count) {
        if (source instanceof DictionaryVector(int[] sourceCodes, Dictionary dictionary, boolean[] sourceNulls)) {
            codes = Buffers.ensureCapacity(codes, count);
            gatherInts(sourceCodes, selection, 0, count, codes, 0);
            return new DictionaryVector(codes, dictionary, gatherNulls(sourceNulls, selection, count));
        }
        builder.clear();
        builder.appendSelected(source, selection, 0, count);
        return builder.build();
    }

    /** Returns {@code count} rows from {@code startIndex}, valid until the next call. */
    public Vector gatherRange(Vector source, int startIndex, int count) {
        if (source instanceof DictionaryVector(int[] sourceCodes, Dictionary dictionary, boolean[] sourceNulls)) {
            codes = Buffers.ensureCapacity(codes, count);
            System.arraycopy(sourceCodes, startIndex, codes, 0, count);
            if (sourceNulls != null) {
                nulls = Buffers.ensureCapacity(nulls, count);
                System.arraycopy(sourceNulls, startIndex, nulls, 0, count);
            }
            return new DictionaryVector(codes, dictionary, sourceNulls == null ? null : nulls);
        }
        builder.clear();
        builder.appendRange(source, startIndex, count);
        return builder.build();
    }

    /** Returns the selected rows, valid as long as {@code source} is and until the next call. */
    public Vector gather(Vector source, RowSelection selection) {
        if (selection.isWholeBatch()) {
            return source;
        }
        if (source instanceof LongVector integers && !selection.isSparse()) {
            longs = Buffers.ensureCapacity(longs, selection.getBatchRowCount());
            selection.gatherLongs(integers.values(), longs);
            return new LongVector(longs, gatherNulls(source.nulls(), selection));
        }
        if (source instanceof DictionaryVector encoded && !selection.isSparse()) {
            codes = Buffers.ensureCapacity(codes, selection.getBatchRowCount());
            selection.gatherInts(encoded.codes(), codes);
            return new DictionaryVector(codes, encoded.dictionary(), gatherNulls(source.nulls(), selection));
        }
        return gather(source, selection.getRows(), selection.getCount());
    }

    private boolean @Nullable [] gatherNulls(boolean @Nullable [] source, int[] selection, int count) {
        if (source == null) {
            return null;
        }
        nulls = Buffers.ensureCapacity(nulls, count);
        gatherFlags(source, selection, 0, count, nulls, 0);
        return nulls;
    }

    private boolean @Nullable [] gatherNulls(boolean @Nullable [] source, RowSelection selection) {
        if (source == null) {
            return null;
        }
        nulls = Buffers.ensureCapacity(nulls, selection.getBatchRowCount());
        selection.gatherFlags(source, nulls);
        return nulls;
    }

    public static void gatherInts(
            int[] source, int[] selection, int offset, int count, int[] target, int targetOffset) {
        for (int index = 0; index < count; index++) {
            target[targetOffset + index] = source[selection[offset + index]];
        }
    }

    public static void gatherLongs(
            long[] source, int[] selection, int offset, int count, long[] target, int targetOffset) {
        for (int index = 0; index < count; index++) {
            target[targetOffset + index] = source[selection[offset + index]];
        }
    }

    public static void gatherDoubles(
            double[] source, int[] selection, int offset, int count, double[] target, int targetOffset) {
        for (int index = 0; index < count; index++) {
            target[targetOffset + index] = source[selection[offset + index]];
        }
    }

    public static void gatherFlags(
            boolean[] source, int[] selection, int offset, int count, boolean[] target, int targetOffset) {
        for (int index = 0; index < count; index++) {
            target[targetOffset + index] = source[selection[offset + index]];
        }
    }

    static void gatherBytes(byte[] source, int[] selection, int offset, int count, byte[] target, int targetOffset) {
        for (int index = 0; index < count; index++) {
            target[targetOffset + index] = source[selection[offset + index]];
        }
    }
}
