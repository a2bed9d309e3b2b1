package gangway.planner.relational;

import static com.google.common.base.Preconditions.checkArgument;

import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rel.type.RelDataTypeSystem;
import org.apache.calcite.sql.type.AbstractSqlType;
import org.apache.calcite.sql.type.SqlTypeFactoryImpl;
import org.apache.calcite.sql.type.SqlTypeName;

/** Converts between {@link DataType} and Calcite's types. Every converted type is nullable. */
public final class TypeBridge {
    static final RelDataTypeFactory TYPE_FACTORY = new SqlTypeFactoryImpl(RelDataTypeSystem.DEFAULT);
    private static final RelDataType BOOLEAN =
            TYPE_FACTORY.createTypeWithNullability(TYPE_FACTORY.createSqlType(SqlTypeName.BOOLEAN), true);

    private TypeBridge() {}

    public static RelDataType toRelType(DataType type) {
        // createTypeWithNullability interns its result. Calcite compares types by identity.
        return type.kind() == TypeKind.BOOLEAN
                ? BOOLEAN
                : TYPE_FACTORY.createTypeWithNullability(new OpaqueType(type), true);
    }

    public static DataType toDataType(RelDataType type) {
        if (type instanceof OpaqueType opaqueType) {
            return opaqueType.dataType;
        }
        checkArgument(type.getSqlTypeName() == SqlTypeName.BOOLEAN, "type %s was derived by Calcite", type);
        return DataType.BOOLEAN;
    }

    public static RelDataType toRowType(List<DataType> types) {
        return TYPE_FACTORY.createStructType(
                types.stream().map(TypeBridge::toRelType).toList(),
                IntStream.range(0, types.size()).mapToObj(index -> "c" + index).toList());
    }

    public static List<DataType> getColumnTypes(RelNode rel) {
        return rel.getRowType().getFieldList().stream()
                .map(field -> toDataType(field.getType()))
                .toList();
    }

    static RelDataType appendColumns(RelNode input, Stream<DataType> types) {
        return toRowType(Stream.concat(getColumnTypes(input).stream(), types).toList());
    }

    private static final class OpaqueType extends AbstractSqlType {
        private final DataType dataType;

        OpaqueType(DataType dataType) {
            super(SqlTypeName.OTHER, true, null);
            this.dataType = dataType;
            computeDigest();
        }

        @Override
        protected void generateTypeString(StringBuilder text, boolean withDetail) {
            // DataType.toString omits the scale of a numeric without a precision.
            DataType scalarType = dataType.kind() == TypeKind.ARRAY ? dataType.requireElementType() : dataType;
            text.append(dataType).append(" scale ").append(scalarType.scale());
        }
    }
}
