package gangway.formats.file;

import dev.hardwood.reader.ColumnReader;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.SchemaNode;
import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A top-level column of a Parquet file. A scalar or a list of scalars has its own type, and any other value is JSON.
 *
 * @param leaves in the order of the schema
 */
record ParquetField(SchemaNode node, List<ParquetColumn> leaves) {
    private static final DataType JSONB = DataType.of(TypeKind.JSONB);

    static List<ColumnSchema> listLeaves(SchemaNode node) {
        return switch (node) {
            case SchemaNode.PrimitiveNode leaf -> List.of(leaf.column());
            case SchemaNode.GroupNode group ->
                group.children().stream()
                        .flatMap(child -> listLeaves(child).stream())
                        .toList();
        };
    }

    String getName() {
        return node.name();
    }

    /** Returns the column if the field is a scalar or a list of scalars, and otherwise null. */
    @Nullable
    ParquetColumn findSimpleColumn() {
        boolean isSimple = !(node instanceof SchemaNode.GroupNode group)
                || (group.getListElement() instanceof SchemaNode.PrimitiveNode leaf && leaf.maxRepetitionLevel() == 1);
        return isSimple ? leaves.getFirst() : null;
    }

    /** Returns the type for a new table. */
    DataType getType() {
        ParquetColumn column = findSimpleColumn();
        return column != null ? column.type : JSONB;
    }

    /** Returns the type of {@link #convertBatch}. The text of JSON is not yet validated or normalized. */
    DataType getTypeFor(DataType targetType) {
        ParquetColumn column = findColumnFor(targetType);
        return column != null ? column.getTypeFor(targetType) : DataType.of(TypeKind.JSON);
    }

    /** {@code getReader} takes a leaf's index in the file, and {@code locator} describes a row index. */
    Vector convertBatch(DataType targetType, IntFunction<ColumnReader> getReader, IntFunction<String> locator)
            throws LoadException {
        ParquetColumn column = findColumnFor(targetType);
        return column != null
                ? column.convertBatch(getReader.apply(column.getIndex()), locator)
                : new NestedValues(this, getReader, locator).convertBatch();
    }

    private @Nullable ParquetColumn findColumnFor(DataType targetType) {
        boolean isJsonTarget = targetType.kind() == TypeKind.JSON || targetType.kind() == TypeKind.JSONB;
        return isJsonTarget && getType().kind() == TypeKind.ARRAY ? null : findSimpleColumn();
    }
}
