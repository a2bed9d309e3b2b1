package gangway.sql.analysis;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.Constant;
import gangway.expression.Expressions;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.text.SortKeys;
import gangway.plan.catalog.TableConstraint;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.RowChange;
import gangway.sql.algebra.ColumnAllocator;
import gangway.sql.algebra.NumericScales;
import gangway.sql.algebra.QueryNodes;
import gangway.sql.algebra.SortKeyComparisons;
import gangway.sql.bound.BoundExpression.Column;
import gangway.sql.bound.BoundExpression.Sublink;
import gangway.sql.bound.BoundTrees;
import gangway.sql.lowering.Lowering;
import gangway.sql.syntax.DataStatement;
import gangway.sql.syntax.FromItem;
import gangway.sql.syntax.ObjectName;
import gangway.sql.syntax.QueryBody;
import gangway.sql.syntax.SqlExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Binds the {@link RowLogic} of a write. */
final class RowLogicAnalyzer {
    private static final ImmutableSet<TypeKind> INTEGER_KINDS =
            Sets.immutableEnumSet(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT);
    private static final ImmutableSet<TypeKind> STRING_KINDS = Sets.immutableEnumSet(TypeKind.TEXT, TypeKind.VARCHAR);

    private static final int MAX_INPUT_ROW_COUNT = 256;

    private final AnalysisContext context;
    private final Scope scope;
    private final WriteAnalyzer writes;
    private final WriteAnalyzer.TargetScan target;
    private final TableDefinition table;

    private @Nullable RowChange change;
    private List<Expression> inputValues = List.of();
    private List<Field> returnedFields = List.of();
    private boolean isOrdered;

    RowLogicAnalyzer(AnalysisContext context, Scope scope, WriteAnalyzer writes, WriteAnalyzer.TargetScan target) {
        this.context = context;
        this.scope = scope;
        this.writes = writes;
        this.target = target;
        table = target.table();
    }

    RowLogic getLogic() {
        return new RowLogic(change, inputValues, Field.getValues(returnedFields), isOrdered);
    }

    void setOrdered(boolean newIsOrdered) {
        isOrdered = newIsOrdered;
    }

    List<String> getReturnedNames() {
        return Lists.transform(returnedFields, Field::name);
    }

    /** Completes lowered expressions that read one row, as the rewrites of a statement's tree would. */
    static Expression applyFinalRewrites(Expression value) {
        return SortKeyComparisons.rewriteExpression(new NumericScales(new ColumnAllocator()).rewriteOutput(value));
    }

    /** Records the {@code VALUES} of an {@code INSERT}, unless they need a plan, or are enough to fill a write by themselves. */
    void analyzeInsertedRows(List<List<Expression>> rows) {
        if (rows.size() <= MAX_INPUT_ROW_COUNT && !Iterables.any(Iterables.concat(rows), RowLogicAnalyzer::needsPlan)) {
            inputValues = Lowering.lowerValues(ImmutableList.copyOf(Iterables.concat(rows)));
        }
    }

    void analyzeConflictAction(DataStatement.OnConflict clause) {
        List<List<Integer>> keys = AnalysisContext.locateErrors(clause.position(), () -> resolveKeys(clause));
        if (clause.constraintName() != null || !clause.columnNames().isEmpty()) {
            context.readRelations.add(table);
        }
        if (clause.assignments().isEmpty()) {
            change = keys.isEmpty()
                    ? null
                    : new RowChange(RowChange.Kind.INSERT_OR_SKIP, keys, Constant.TRUE, List.of());
            return;
        }
        WriteAnalyzer.TargetScan excluded = writes.scanTarget(new FromItem.TableReference(
                new ObjectName(List.of(table.name().name()), clause.position()),
                new FromItem.Alias("excluded", List.of())));
        Namespace names =
                target.source().namespace().combineWith(excluded.source().namespace());
        List<Expression> values = new ArrayList<>(target.replaceValues(writes.analyzeAssignments(
                clause.assignments(), new ExpressionAnalyzer(context, scope.createChild(names, Clause.UPDATE)))));
        values.add(new ExpressionAnalyzer(context, scope.createChild(names, Clause.WHERE))
                .analyzeCondition("WHERE", clause.where()));
        rejectSubqueries(values, "ON CONFLICT", "Use MERGE.");
        change = createChange(
                RowChange.Kind.INSERT_OR_UPDATE, keys.getFirst(), lowerValues(values, List.of(target, excluded)));
    }

    private List<List<Integer>> resolveKeys(DataStatement.OnConflict clause) {
        List<TableConstraint.Key> keys = table.listEnforcedKeys();
        String name = clause.constraintName();
        if (name == null && clause.columnNames().isEmpty()) {
            return keys.stream().map(TableConstraint.Key::columnIds).toList();
        }
        if (name != null
                && !Iterables.any(
                        table.constraints(), constraint -> constraint.name().equals(name))) {
            throw new SqlException(
                    SqlState.UNDEFINED_OBJECT,
                    "constraint \"%s\" for table \"%s\" does not exist"
                            .formatted(name, table.name().name()));
        }
        Set<Integer> columnIds = Set.copyOf(Lists.transform(
                clause.columnNames(), column -> writes.resolveColumn(column).id()));
        return List.of(keys.stream()
                .filter(key -> key.name().equals(name) || columnIds.equals(Set.copyOf(key.columnIds())))
                .findFirst()
                .orElseThrow(() -> new SqlException(
                        SqlState.INVALID_COLUMN_REFERENCE,
                        "there is no unique or exclusion constraint matching the ON CONFLICT specification",
                        "ON CONFLICT needs an enforced PRIMARY KEY or UNIQUE constraint with exactly these columns."))
                .columnIds());
    }

    /** Records an {@code UPDATE} or, without {@code newValues}, a {@code DELETE}, if its condition fixes the shard of its rows. */
    void analyzeModificationByKey(Expression condition, List<Expression> newValues) {
        List<Expression> values = QueryNodes.concatenate(newValues, List.of(condition));
        if (Iterables.any(values, RowLogicAnalyzer::needsPlan)) {
            return;
        }
        Map<Integer, Expression> valuesByColumnId = findEquatedValues(condition);
        List<Integer> key = table.listEnforcedKeys().stream()
                .map(TableConstraint.Key::columnIds)
                .filter(valuesByColumnId.keySet()::containsAll)
                .findFirst()
                .orElse(List.copyOf(valuesByColumnId.keySet()));
        boolean keepsKey = newValues.isEmpty()
                || key.stream()
                        .map(table::getColumnIndex)
                        .allMatch(index -> newValues
                                .get(index)
                                .equals(target.fields().get(index).value()));
        if (key.isEmpty() || !keepsKey || !table.distribution().isShardDeterminedBy(key)) {
            return;
        }
        change = createChange(
                newValues.isEmpty() ? RowChange.Kind.DELETE : RowChange.Kind.UPDATE,
                key,
                lowerValues(values, List.of(target)));
        inputValues = Lowering.lowerValues(table.columns().stream()
                .map(column -> key.contains(column.id())
                        ? requireNonNull(valuesByColumnId.get(column.id()))
                        : new Constant(null, column.type()))
                .toList());
    }

    private Map<Integer, Expression> findEquatedValues(Expression condition) {
        Map<Integer, Expression> valuesByColumnId = new TreeMap<>();
        for (Expression conjunct : Expressions.splitConjuncts(condition)) {
            if (conjunct
                            instanceof
                            Expression.Comparison(ComparisonOperator operator, Expression left, Expression right)
                    && operator == ComparisonOperator.EQUAL) {
                addEquatedValue(left, right, valuesByColumnId);
                addEquatedValue(right, left, valuesByColumnId);
            }
        }
        return valuesByColumnId;
    }

    private void addEquatedValue(Expression operand, Expression value, Map<Integer, Expression> valuesByColumnId) {
        Expression source = operand instanceof Expression.Cast cast && !cast.isExplicit() ? cast.operand() : operand;
        int index = Field.getValues(target.fields()).indexOf(source);
        if (index >= 0
                && haveSameValues(source.type(), operand.type())
                && haveSameValues(source.type(), value.type())
                && !BoundTrees.readsRows(value)
                && !FunctionRegistry.isVolatile(value)) {
            valuesByColumnId.put(table.columns().get(index).id(), value);
        }
    }

    /** Returns whether equal values of the two types have the same form in a vector. */
    private static boolean haveSameValues(DataType left, DataType right) {
        return (left.equals(right) && !SortKeys.isRequiredFor(left))
                || INTEGER_KINDS.containsAll(List.of(left.kind(), right.kind()))
                || STRING_KINDS.containsAll(List.of(left.kind(), right.kind()));
    }

    /** {@code hasOtherItems} says that the statement reads further tables, whose columns {@code *} would include. */
    void analyzeReturning(List<QueryBody.SelectItem> items, boolean hasOtherItems) {
        Scope names = scope.createChild(target.source().namespace(), Clause.RETURNING);
        List<Field> fields = new ArrayList<>();
        try {
            for (QueryBody.SelectItem item : items) {
                if (!(item.expression() instanceof SqlExpression.Star star)) {
                    Expression value = Literals.resolveUnknown(
                            new ExpressionAnalyzer(context, names).analyzeExpression(item.expression()));
                    fields.add(new Field(context.columnNames.deriveName(item, /* isStoredView= */ false), value));
                } else if (star.qualifier().isEmpty() && hasOtherItems) {
                    throw SqlException.createUnsupported("RETURNING * in a statement that reads other tables");
                } else {
                    fields.addAll(
                            star.qualifier().isEmpty()
                                    ? names.namespace().fields()
                                    : names.resolveTable(star.qualifier()).fields());
                }
            }
        } catch (SqlException exception) {
            throw hasOtherItems
                    ? new SqlException(
                            exception.getError().withHint("RETURNING can read only the columns of the written table."),
                            exception)
                    : exception;
        }
        TargetList.checkColumnCount(fields.size());
        List<Expression> values = Field.getValues(fields);
        rejectSubqueries(values, "RETURNING", "Use a separate query.");
        if (Iterables.any(values, BoundTrees::readsRows)) {
            context.readRelations.add(table);
        }
        returnedFields = Field.replaceValues(fields, lowerValues(values, List.of(target)));
    }

    /** {@code values} has the new values, and then the condition. */
    private static RowChange createChange(RowChange.Kind kind, List<Integer> key, List<Expression> values) {
        return new RowChange(kind, List.of(key), values.getLast(), List.copyOf(values.subList(0, values.size() - 1)));
    }

    /** Returns {@code values} over a row that has the columns of each of {@code rows}. */
    private List<Expression> lowerValues(List<Expression> values, List<WriteAnalyzer.TargetScan> rows) {
        UnaryOperator<Expression> reader = node -> node instanceof Column column
                ? new Expression.ColumnReference(
                        Iterables.indexOf(rows, row -> row.hasColumn(column))
                                        * table.columns().size()
                                + column.index(),
                        column.type())
                : node;
        return Lowering.lowerValues(values.stream()
                .map(value -> {
                    Expressions.visitNodes(value, CompositeValue::rejectNode);
                    return Expressions.rewriteBottomUp(value, reader);
                })
                .toList());
    }

    private static boolean needsPlan(Expression value) {
        return hasSubquery(value) || FunctionRegistry.readsCatalog(value) || FunctionRegistry.containsSideEffect(value);
    }

    private static boolean hasSubquery(Expression value) {
        return Expressions.containsNode(value, Sublink.class::isInstance);
    }

    static void rejectSubqueries(List<Expression> values, String clause, String hint) {
        if (Iterables.any(values, RowLogicAnalyzer::hasSubquery)) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED, "a subquery in %s is not supported".formatted(clause), hint);
        }
    }
}
