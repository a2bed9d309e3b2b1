package gangway.engine.vector;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.Dictionary;
import gangway.columnar.DictionaryVector;
import gangway.columnar.LongVector;
import gangway.columnar.TextVector;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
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

    private static Vector createNulls(DataType type) {
        VectorBuilder builder = new VectorBuilder(type);
        while (builder.getRowCount() < Batch.MAX_ROW_COUNT) {
            builder.appendNull();
        }
        return builder.build();
    }
}
