package gangway.coordinator.ddl;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.coordinator.pgcatalog.Identifiers;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.SessionState;
import gangway.expression.Expression;
import gangway.expression.SessionValues;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.Spread;
import gangway.plan.catalog.TableDefinition;
import gangway.sql.analysis.Analyzer;
import gangway.sql.analysis.StoredTexts;
import gangway.sql.analysis.TypeNames;
import gangway.sql.syntax.AlterAction;
import gangway.sql.syntax.SqlText;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Plans the drops and type changes of one {@code ALTER TABLE}. A converted column is a new column that an {@code UPDATE} fills. */
final class ColumnRedefinition {
    private static final ImmutableList<TypeKind> INTEGER_KINDS =
            ImmutableList.of(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT);
    private static final ImmutableSet<TypeKind> STRING_KINDS = Sets.immutableEnumSet(TypeKind.TEXT, TypeKind.VARCHAR);

    private final SessionState session;
    private final TableDefinition table;
    private final Map<String, ColumnDefinition> finalColumns = new LinkedHashMap<>();
    private final List<ColumnDefinition> interimColumns;
    private final List<String> assignments = new ArrayList<>();

    ColumnRedefinition(SessionState session, TableDefinition table) {
        this.session = session;
        this.table = table;
        interimColumns = new ArrayList<>(table.columns());
        table.columns().forEach(column -> finalColumns.put(column.name(), column));
    }

    boolean hasColumn(String name) {
        return finalColumns.containsKey(name);
    }

    void dropColumn(AlterAction.DropColumn action) {
        ColumnDefinition column = requireColumn(action.columnName());
        requireOutsideDistributionKey(table, table.findColumnIndex(column.name()));
        new DependentViews(session, table, column).prepareDrop(action.isCascade());
        finalColumns.remove(column.name());
    }

    void dropDefault(String name) {
        finalColumns.put(name, requireColumn(name).withDefault(null));
    }

    void dropNotNull(String name) {
        finalColumns.put(name, requireColumn(name).withNullable(true));
    }

    void changeType(AlterAction.SetColumnType action, SessionValues sessionValues) {
        ColumnDefinition current = requireColumn(action.columnName());
        int columnIndex = table.findColumnIndex(current.name());
        ColumnDefinition old = table.columns().get(columnIndex);
        if (!current.type().equals(old.type())) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED, "cannot alter type of column \"%s\" twice".formatted(old.name()));
        }
        new DependentViews(session, table, old).checkTypeChange();
        // Throws if an earlier release left the default unbound, so that this session does not supply its value.
        Expression _ = Analyzer.analyzeDefault(current);
        DataType newType = TypeNames.resolveType(action.type());
        boolean keepsValues = action.usingText() == null && preservesStoredValues(old.type(), newType);
        ColumnDefinition column = new ColumnDefinition(
                keepsValues ? old.id() : table.nextColumnId() + assignments.size(),
                old.name(),
                newType,
                current.isNullable(),
                old.type().getOid() == newType.getOid() ? current.defaultSql() : StoredTexts.getTypedDefault(current),
                keepsValues ? old.missingValue() : null);
        finalColumns.put(
                old.name(),
                TableDefinitions.bindDefault(column, table.name(), session.getCatalogView(), sessionValues));
        if (!keepsValues) {
            requireOutsideDistributionKey(table, columnIndex);
            interimColumns.add(column.toInterimColumn(chooseInterimName(column)));
            assignments.add(SqlText.quoteIdentifier(interimColumns.getLast().name()) + " = "
                    + requireNonNullElse(action.usingText(), SqlText.quoteIdentifier(old.name())));
        }
    }

    private String chooseInterimName(ColumnDefinition column) {
        return IntStream.iterate(0, attempt -> attempt + 1)
                .mapToObj(attempt -> "$converted%s_%s".formatted(column.id(), attempt))
                .filter(name -> table.findColumnIndex(name) < 0)
                .findFirst()
                .orElseThrow();
    }

    /** Returns the statement that fills the converted columns among {@link #getInterimColumns}, or null if there are none. */
    @Nullable
    String findUpdateSql() {
        return assignments.isEmpty()
                ? null
                : "UPDATE %s SET %s".formatted(Identifiers.quoteName(table.name()), String.join(", ", assignments));
    }

    List<ColumnDefinition> getInterimColumns() {
        return interimColumns;
    }

    List<ColumnDefinition> getFinalColumns() {
        return List.copyOf(finalColumns.values());
    }

    private ColumnDefinition requireColumn(String name) {
        ColumnDefinition column = finalColumns.get(name);
        if (column == null) {
            throw CatalogView.createMissingColumnError(table, name);
        }
        return column;
    }

    /** Returns whether every value of {@code oldType} is valid, and has the same representation, in {@code newType}. */
    static boolean preservesStoredValues(DataType oldType, DataType newType) {
        if (INTEGER_KINDS.contains(oldType.kind())) {
            return INTEGER_KINDS.indexOf(newType.kind()) >= INTEGER_KINDS.indexOf(oldType.kind());
        }
        boolean isSameFamily = (STRING_KINDS.contains(oldType.kind()) && STRING_KINDS.contains(newType.kind()))
                || (oldType.hasFixedScale() && newType.hasFixedScale() && oldType.scale() == newType.scale());
        boolean isWider = newType.precision() == DataType.UNSPECIFIED
                || (oldType.precision() != DataType.UNSPECIFIED && newType.precision() >= oldType.precision());
        return oldType.equals(newType) || (isSameFamily && isWider);
    }

    static void requireOutsideDistributionKey(TableDefinition table, int columnIndex) {
        Spread spread = table.distribution().spread();
        ColumnDefinition column = table.columns().get(columnIndex);
        if (spread.mode() == Spread.Mode.FIXED_COLUMN && spread.columnId() == column.id()) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "dropping or converting the spread column \"%s\" is not supported".formatted(column.name()),
                    "First run ALTER TABLE ... SET (spread_by = 'auto').");
        }
        if (table.getDistributionColumnIndexes().contains(columnIndex)) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "dropping or converting the distribution column \"%s\" is not supported".formatted(column.name()),
                    "Choose another key first, with ALTER TABLE ... SET DISTRIBUTED BY.");
        }
    }
}
