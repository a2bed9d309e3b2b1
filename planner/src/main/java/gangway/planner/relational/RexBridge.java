package gangway.planner.relational;

import gangway.columnar.DataType;
import gangway.expression.Expression;
import gangway.expression.Expression.And;
import gangway.expression.Expression.Coalesce;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Constant;
import gangway.expression.Expression.IsNull;
import gangway.expression.Expression.Not;
import gangway.expression.Expression.Or;
import gangway.expression.Expressions;
import gangway.plan.node.AggregateCall;
import gangway.plan.node.SortKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.calcite.rel.RelCollation;
import org.apache.calcite.rel.RelCollations;
import org.apache.calcite.rel.RelFieldCollation;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;

/** Converts between {@link Expression} and Calcite's row expressions. A round trip preserves the expression. */
public final class RexBridge {
    public static final RexBuilder REX_BUILDER = new RexBuilder(TypeBridge.TYPE_FACTORY);

    private RexBridge() {}

    public static RexNode toRex(Expression expression) {
        RelDataType type = TypeBridge.toRelType(expression.type());
        if (expression instanceof ColumnReference column) {
            return new RexInputRef(column.index(), type);
        }
        if (expression instanceof Not(IsNull(Expression operand))) {
            return REX_BUILDER.makeCall(type, SqlStdOperatorTable.IS_NOT_NULL, List.of(toRex(operand)));
        }
        SqlOperator operator = switch (expression) {
            case And _ -> SqlStdOperatorTable.AND;
            case Or _ -> SqlStdOperatorTable.OR;
            case Not _ -> SqlStdOperatorTable.NOT;
            case IsNull _ -> SqlStdOperatorTable.IS_NULL;
            default -> new ExpressionOperator(expression);
        };
        List<RexNode> operands = new ArrayList<>();
        for (Expression child : Expressions.getChildren(expression)) {
            operands.add(toRex(child));
        }
        boolean isConnective = expression instanceof And || expression instanceof Or;
        if (isConnective && operands.size() == 1) {
            return operands.getFirst();
        }
        return REX_BUILDER.makeCall(type, operator, isConnective ? RexUtil.flatten(operands, operator) : operands);
    }

    /** Like {@link #toRex}, but gives Calcite's own literal for TRUE, which its rules recognize as no condition. */
    public static RexNode toCondition(Expression condition) {
        return condition.equals(Constant.TRUE) ? REX_BUILDER.makeLiteral(true) : toRex(condition);
    }

    public static Expression toExpression(RexNode rex) {
        DataType type = TypeBridge.toDataType(rex.getType());
        return switch (rex) {
            case RexInputRef reference -> new ColumnReference(reference.getIndex(), type);
            case RexLiteral literal -> new Constant(literal.getValueAs(Boolean.class), type);
            case RexCall call -> convertCall(call);
            default -> throw new IllegalArgumentException("rex " + rex + " has no Expression form");
        };
    }

    private static Expression convertCall(RexCall call) {
        List<Expression> operands = new ArrayList<>();
        for (RexNode operand : call.getOperands()) {
            operands.add(toExpression(operand));
        }
        if (call.getOperator() instanceof ExpressionOperator operator) {
            return operator.createExpression(operands);
        }
        Expression first = operands.getFirst();
        return switch (call.getKind()) {
            case AND -> new And(List.copyOf(operands));
            case OR -> new Or(List.copyOf(operands));
            case NOT -> new Not(first);
            case IS_NULL -> new IsNull(first);
            case IS_NOT_NULL -> new Not(new IsNull(first));
            case IS_TRUE -> new Coalesce(List.of(first, Constant.FALSE), DataType.BOOLEAN);

            case CAST -> first; // Calcite adds a cast only to change nullability.
            default -> throw new IllegalArgumentException("call " + call + " has no Expression form");
        };
    }

    public static List<SortKey> toSortKeys(RelCollation collation) {
        return collation.getFieldCollations().stream()
                .map(key -> new SortKey(
                        key.getFieldIndex(),
                        key.direction.isDescending(),
                        key.nullDirection == RelFieldCollation.NullDirection.FIRST))
                .toList();
    }

    public static RelCollation toCollation(List<SortKey> keys) {
        // Calcite requires distinct columns. A repeated column does not affect the order.
        Map<Integer, RelFieldCollation> collations = new LinkedHashMap<>();
        for (SortKey key : keys) {
            collations.putIfAbsent(
                    key.column(),
                    new RelFieldCollation(
                            key.column(),
                            key.isDescending()
                                    ? RelFieldCollation.Direction.DESCENDING
                                    : RelFieldCollation.Direction.ASCENDING,
                            key.isNullsFirst()
                                    ? RelFieldCollation.NullDirection.FIRST
                                    : RelFieldCollation.NullDirection.LAST));
        }
        return RelCollations.of(List.copyOf(collations.values()));
    }

    public static AggregateCall toAggregateCall(org.apache.calcite.rel.core.AggregateCall call, RelNode input) {
        return new AggregateCall(
                ((AggregateOperator) call.getAggregation()).getFunction(),
                List.copyOf(call.getArgList()),
                call.getArgList().stream()
                        .map(TypeBridge.getColumnTypes(input)::get)
                        .toList(),
                call.isDistinct(),
                call.hasFilter() ? call.filterArg : AggregateCall.NO_FILTER,
                toSortKeys(call.getCollation()),
                TypeBridge.toDataType(call.getType()));
    }

    static org.apache.calcite.rel.core.AggregateCall toCalciteCall(AggregateCall call) {
        RelDataType type = TypeBridge.toRelType(call.resultType());
        return org.apache.calcite.rel.core.AggregateCall.create(
                new AggregateOperator(call.function(), type),
                call.isDistinct(),
                false,
                false,
                List.of(),
                call.argumentColumns(),
                call.filterColumn(),
                null,
                toCollation(call.orderBy()),
                type,
                null);
    }
}
