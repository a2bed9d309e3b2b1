package gangway.coordinator.ddl;

import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.ShardCountPolicy;
import gangway.coordinator.pgcatalog.SequenceNames;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.SettingValue;
import gangway.expression.SessionValues;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.Spread;
import gangway.plan.catalog.TableDefinition;
import gangway.sql.analysis.OutputColumn;
import gangway.sql.analysis.StoredTexts;
import gangway.sql.analysis.TypeNames;
import gangway.sql.syntax.Option;
import gangway.sql.syntax.SchemaStatement;
import gangway.sql.syntax.SqlText;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Validates the columns and the distribution that a statement gives a table. */
public final class TableDefinitions {
    private static final int MAX_COLUMN_COUNT = 1600;

    private TableDefinitions() {}

    static ColumnDefinition createColumn(
            int columnId,
            SchemaStatement.ColumnSpecification specification,
            QualifiedName tableName,
            CatalogView view,
            SessionValues session) {
        ColumnDefinition column = new ColumnDefinition(
                columnId,
                specification.name(),
                TypeNames.resolveType(specification.type()),
                !specification.isNotNull(),
                specification.defaultText(),
                null);
        return bindDefault(column, tableName, view, session);
    }

    /** Validates and binds a default. An error has no position, since that would refer to the text of the default alone. */
    static ColumnDefinition bindDefault(
            ColumnDefinition column, QualifiedName tableName, CatalogView view, SessionValues session) {
        // A regclass literal may name the table that is being created.
        Relation table = new TableDefinition(0, tableName, List.of(), new Distribution.Replicated());
        try {
            return StoredTexts.bindDefault(
                    // Without its cast, a sequence name is left to SequenceDefaults.
                    SequenceNames.mapNames(column, UnaryOperator.identity()),
                    name -> name.equals(tableName) ? table : view.findRelation(name),
                    view.getSearchPath(),
                    session);
        } catch (SqlException exception) {
            throw new SqlException(exception.getError().withPosition(0), exception);
        }
    }

    /** Returns the columns of a relation that a query defines. {@code columnNames} renames the leading ones. */
    public static List<ColumnDefinition> deriveColumns(
            List<OutputColumn> outputs, List<String> columnNames, UnaryOperator<DataType> typeMapping) {
        if (columnNames.size() > outputs.size()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "too many column names were specified");
        }
        List<ColumnDefinition> columns = new ArrayList<>();
        for (int index = 0; index < outputs.size(); index++) {
            String name = index < columnNames.size()
                    ? columnNames.get(index)
                    : outputs.get(index).name();
            columns.add(new ColumnDefinition(
                    index, name, typeMapping.apply(outputs.get(index).type()), true));
        }
        checkColumns(columns);
        return columns;
    }

    /** The scale that the analyzer derives for an expression must not round the values that are inserted later. */
    public static DataType toStoredType(DataType type) {
        if (type.elementType() != null) {
            return DataType.ofArray(toStoredType(type.elementType()));
        }
        return type.hasFixedScale() && type.precision() == DataType.UNSPECIFIED ? DataType.NUMERIC : type;
    }

    static void checkColumns(List<ColumnDefinition> columns) {
        if (columns.size() > MAX_COLUMN_COUNT) {
            throw new SqlException(
                    SqlState.TOO_MANY_COLUMNS, "tables can have at most %s columns".formatted(MAX_COLUMN_COUNT));
        }
        Set<String> names = new HashSet<>();
        for (ColumnDefinition column : columns) {
            if (!names.add(column.name())) {
                throw new SqlException(
                        SqlState.DUPLICATE_COLUMN, "column \"%s\" specified more than once".formatted(column.name()));
            }
            if (column.type().kind() == TypeKind.VOID || column.type().kind() == TypeKind.UNKNOWN) {
                throw new SqlException(
                        SqlState.INVALID_TABLE_DEFINITION,
                        "column \"%s\" has pseudo-type %s".formatted(column.name(), column.type()));
            }
        }
    }

    public static Distribution createDistribution(
            SchemaStatement.TableLayout layout, List<ColumnDefinition> columns, Catalog catalog) {
        int shardCount = ShardCountPolicy.getDefaultShardCount(catalog);
        Spread spread = Spread.DEFAULT;
        for (Option option : layout.options()) {
            if (option.name().equals(SpreadOption.NAME)) {
                spread = SpreadOption.parseOption(option, columns, layout.distributionColumns());
                continue;
            }
            if (!option.name().equals("shards")) {
                throw SqlText.createError(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "unrecognized parameter \"%s\"".formatted(option.name()),
                        option.position());
            }
            if (layout.isReplicated()) {
                throw SqlText.createError(
                        SqlState.INVALID_TABLE_DEFINITION,
                        "a replicated table cannot have the parameter \"shards\"",
                        option.position());
            }
            shardCount = new SettingValue(option.name(), option.requireValue())
                    .parseInteger(1, ShardCountPolicy.MAX_SHARD_COUNT);
        }
        if (layout.isReplicated()) {
            return new Distribution.Replicated();
        }
        if (layout.distributionColumns().isEmpty()) {
            return new Distribution.Unkeyed(shardCount);
        }
        return new Distribution.Hashed(
                layout.distributionColumns().stream()
                        .map(name -> findColumnId(columns, name))
                        .distinct()
                        .toList(),
                shardCount,
                spread);
    }

    private static int findColumnId(List<ColumnDefinition> columns, String name) {
        return columns.stream()
                .filter(column -> column.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new SqlException(
                        SqlState.UNDEFINED_COLUMN,
                        "column \"%s\" named in DISTRIBUTED BY does not exist".formatted(name)))
                .id();
    }
}
