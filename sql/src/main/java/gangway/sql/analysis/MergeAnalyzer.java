package gangway.sql.analysis;

import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.TypeKind;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.And;
import gangway.expression.Expression.Case;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expression.Constant;
import gangway.expression.Expression.IsNull;
import gangway.expression.Expression.Not;
import gangway.expression.Expressions;
import gangway.plan.node.PlanNode.TableWrite.Operation;
import gangway.sql.algebra.QueryNodes;
import gangway.sql.bound.BoundExpression.Column;
import gangway.sql.bound.BoundExpression.Sublink;
import gangway.sql.bound.BoundItem;
import gangway.sql.syntax.DataStatement;
import gangway.sql.syntax.FromItem;
import gangway.sql.syntax.FromItem.JoinKind;
import gangway.sql.syntax.MergeClause;
import gangway.sql.syntax.MergeClause.MatchKind;
import gangway.sql.syntax.SqlExpression;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds {@code MERGE} as one join of source and target, in which each row selects a clause. */
final class MergeAnalyzer {
    /** A clause that writes. {@code values} has the new value of each column, and whether the row is deleted. */
    private record RowChange(Operation operation, List<Expression> values) {}

    private final AnalysisContext context;
    private final Scope scope;
    private final DataStatement.Merge merge;
    private final WriteAnalyzer writes;
    private final WriteAnalyzer.TargetScan target;
    private final Source source;
    /** Is NULL where the join found no source row. */
    private final Expression sourceMarker;

    MergeAnalyzer(AnalysisContext context, Scope scope, DataStatement.Merge merge) {
        this.context = context;
        this.scope = scope;
        this.merge = merge;
        writes = new WriteAnalyzer(context, scope, merge.table().name());
        target = writes.scanTarget(merge.table());

        Source rows = new FromAnalyzer(context, scope).analyzeFromList(List.of(merge.source()));
        int number = scope.block().createItemNumber();
        sourceMarker = Source.readRowMarker(scope, number);
        source = new Source(new BoundItem.Extended(number, rows.item(), List.of()), rows.namespace());
    }

    WriteAnalyzer.Result analyzeMerge() {
        BoundItem.Join join = joinInputs();
        Expression noChange = new Constant(null, DataType.INTEGER);
        List<Case.Branch> choices = new ArrayList<>();
        List<RowChange> changes = new ArrayList<>();
        for (MergeClause clause : merge.clauses()) {
            ExpressionAnalyzer expressions = new ExpressionAnalyzer(
                    context, scope.createChild(getVisibleNames(clause.matchKind()), Clause.MERGE));
            Expression condition = new And(List.of(
                    createMatchTest(clause.matchKind()), expressions.analyzeCondition("WHEN", clause.condition())));
            RowChange change = analyzeAction(clause.action(), expressions);
            choices.add(new Case.Branch(condition, change == null ? noChange : Literals.createInteger(changes.size())));
            if (change != null) {
                changes.add(change);
            }
        }
        Expression choice = new Case(choices, noChange, DataType.INTEGER);
        int number = scope.block().createItemNumber();
        Expression changeIndex = new Column(scope.block().level, number, 0, DataType.INTEGER);
        context.readRelations.add(target.table());
        Set<Operation> actions = Set.copyOf(Lists.transform(changes, RowChange::operation));
        if (!merge.returning().isEmpty() && actions.contains(Operation.DELETE)) {
            throw SqlException.createUnsupported("RETURNING in a MERGE that deletes");
        }
        RowLogicAnalyzer logic = new RowLogicAnalyzer(context, scope, writes, target);
        logic.analyzeReturning(merge.returning(), /* hasOtherItems= */ true);
        return WriteAnalyzer.Result.of(
                scope,
                new BoundItem.Extended(number, join, List.of(choice)),
                new Not(new IsNull(changeIndex)),
                QueryNodes.concatenate(target.rowId(), selectValues(changeIndex, changes)),
                new AnalyzedStatement.Write(
                        target.table(), Operation.MERGE, actions, false, listKeyColumnIds(join), logic.getLogic()),
                logic.getReturnedNames());
    }

    /** Preserves the unmatched rows of an input only if a clause applies to them. */
    private BoundItem.Join joinInputs() {
        List<MatchKind> matchKinds = Lists.transform(merge.clauses(), MergeClause::matchKind);
        JoinKind kind = matchKinds.contains(MatchKind.NOT_MATCHED_BY_TARGET) ? JoinKind.LEFT : JoinKind.INNER;
        if (matchKinds.contains(MatchKind.NOT_MATCHED_BY_SOURCE)) {
            kind = kind == JoinKind.LEFT ? JoinKind.FULL : JoinKind.RIGHT;
        }
        FromItem.JoinedTable join =
                new FromItem.JoinedTable(kind, merge.source(), merge.table(), merge.condition(), List.of(), false);
        return (BoundItem.Join) new JoinAnalyzer(context, scope)
                .analyzeJoin(join, source, target.source())
                .item();
    }

    /** Returns the target's columns that the condition equates with source values. Missing one only adds conflicts. */
    private List<Integer> listKeyColumnIds(BoundItem.Join join) {
        Set<Expression> operands = new HashSet<>();

        for (Expression conjunct : Expressions.splitConjuncts(join.condition())) {
            if (conjunct instanceof Comparison(ComparisonOperator operator, Expression left, Expression right)
                    && operator == ComparisonOperator.EQUAL) {
                if (readsOnlySource(right)) {
                    operands.add(removeWideningCast(left));
                }
                if (readsOnlySource(left)) {
                    operands.add(removeWideningCast(right));
                }
            }
        }
        List<Expression> values = target.replaceValues(Map.of());
        return IntStream.range(0, values.size())
                .filter(index -> operands.contains(values.get(index)))
                .mapToObj(index -> target.table().columns().get(index).id())
                .toList();
    }

    private boolean readsOnlySource(Expression expression) {
        return !Expressions.containsNode(
                expression,
                node -> node instanceof Sublink || (node instanceof Column column && target.hasColumn(column)));
    }

    private static Expression removeWideningCast(Expression expression) {
        return expression instanceof Expression.Cast(Expression operand, DataType type, boolean _)
                        && ((operand.type().equals(DataType.INTEGER) && type.equals(DataType.BIGINT))
                                || (operand.type().kind() == TypeKind.VARCHAR && type.equals(DataType.TEXT)))
                ? operand
                : expression;
    }

    private Namespace getVisibleNames(MatchKind matchKind) {
        return switch (matchKind) {
            case MATCHED -> source.namespace().combineWith(target.source().namespace());
            case NOT_MATCHED_BY_TARGET -> source.namespace();
            case NOT_MATCHED_BY_SOURCE -> target.source().namespace();
        };
    }

    private Expression createMatchTest(MatchKind matchKind) {
        Expression lacksTarget = new IsNull(target.rowId().getFirst());
        Expression lacksSource = new IsNull(sourceMarker);
        return switch (matchKind) {
            case MATCHED -> new And(List.of(new Not(lacksTarget), new Not(lacksSource)));
            case NOT_MATCHED_BY_TARGET -> lacksTarget;
            case NOT_MATCHED_BY_SOURCE -> lacksSource;
        };
    }

    private @Nullable RowChange analyzeAction(MergeClause.Action action, ExpressionAnalyzer expressions) {
        return switch (action) {
            case MergeClause.InsertAction(List<String> columnNames, List<SqlExpression> row) ->
                createChange(
                        Operation.INSERT,
                        writes.analyzeInsertedRow(writes.mapValueIndexes(columnNames, row.size()), row, expressions));
            case MergeClause.UpdateAction update ->
                createChange(
                        Operation.UPDATE,
                        target.replaceValues(writes.analyzeAssignments(update.assignments(), expressions)));
            case MergeClause.DeleteAction _ -> createDeletion();
            case MergeClause.NoAction _ -> null;
        };
    }

    private RowChange createDeletion() {
        return createChange(
                Operation.DELETE, Lists.transform(target.table().getColumnTypes(), type -> new Constant(null, type)));
    }

    private static RowChange createChange(Operation operation, List<Expression> newValues) {
        return new RowChange(
                operation,
                QueryNodes.concatenate(
                        newValues, List.of(new Constant(operation == Operation.DELETE, DataType.BOOLEAN))));
    }

    private List<Expression> selectValues(Expression changeIndex, List<RowChange> changes) {
        List<Expression> values = new ArrayList<>();
        for (Expression defaultValue : createDeletion().values()) {
            List<Case.Branch> branches = new ArrayList<>();
            for (RowChange change : changes) {
                Expression isSelected =
                        new Comparison(ComparisonOperator.EQUAL, changeIndex, Literals.createInteger(branches.size()));
                branches.add(new Case.Branch(isSelected, change.values().get(values.size())));
            }
            values.add(branches.isEmpty() ? defaultValue : new Case(branches, defaultValue, defaultValue.type()));
        }
        return values;
    }
}
