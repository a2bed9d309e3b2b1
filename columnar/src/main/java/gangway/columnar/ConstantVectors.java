package gangway.columnar;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;

/** Shared, read-only vectors of one batch's length. */
public final class ConstantVectors {
    public static final LongVector ONES = new LongVector(
            LongStream.generate(() -> 1).limit(Batch.MAX_ROW_COUNT).toArray(), null);

    private static final LongVector NULL_LONGS = (LongVector) createNulls(DataType.BIGINT);
    private static final Vector NULL_TEXTS = new DictionaryVector(
            new int[Batch.MAX_ROW_COUNT],
            new Dictionary((TextVector) createNulls(DataType.TEXT), 1),
            NULL_LONGS.nulls());

    private static final Map<TypeKind, Vector> NULLS_BY_KIND = new ConcurrentHashMap<>();

    private ConstantVectors() {}

    public static Vector getNulls(DataType type) {
        if (type.getRepresentation() == TypeKind.Representation.LONG || type.hasFixedScale()) {
            return NULL_LONGS;
        }
        return type.getRepresentation() == TypeKind.Representation.TEXT
                ? NULL_TEXTS
                : NULLS_BY_KIND.computeIfAbsent(type.kind(), _ -> createNulls(type));
    }

    /** Returns whether {@code vector} has exactly one batch of NULL flags, all set, so that its row count does not matter. */
    public static boolean isConstantNull(Vector vector) {
        return Arrays.equals(vector.nulls(), NULL_LONGS.nulls());
    }

    /** Returns whether the first {@code count} {@code flags} are set, and few enough for a constant vector. */
    static boolean areAllSet(boolean[] flags, int count) {
        return count <= Batch.MAX_ROW_COUNT
                && Arrays.equals(flags, 0, count, requireNonNull(NULL_LONGS.nulls()), 0, count);
    }

    private static Vector createNulls(DataType type) {
        VectorBuilder builder = new VectorBuilder(type);
        while (builder.getRowCount() < Batch.MAX_ROW_COUNT) {
            builder.appendNull();
        }
        return builder.build();
    }
}
