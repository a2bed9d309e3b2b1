package gangway.expression.evaluation;

import com.google.common.collect.Lists;
import gangway.columnar.Values;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.And;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.Case;
import gangway.expression.Expression.Cast;
import gangway.expression.Expression.Coalesce;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expression.Constant;
import gangway.expression.Expression.InList;
import gangway.expression.Expression.IsNull;
import gangway.expression.Expression.Not;
import gangway.expression.Expression.Or;
import gangway.expression.SessionValues;
import gangway.expression.kernel.Casts;
import gangway.expression.pattern.LikePattern;
import gangway.expression.value.Integers;
import gangway.expression.value.Numerics;
import gangway.expression.value.Texts;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** The reference for the vectorized evaluator: evaluates one row of boxed values, lazily and with no kernels. */
record RowInterpreter(List<Object> row) {
    Object evaluate(Expression expression) {
        return switch (expression) {
            case ColumnReference column -> row.get(column.index());
            case Constant constant -> constant.value();
            case And and -> evaluateLogical(and.operands(), false);
            case Or or -> evaluateLogical(or.operands(), true);
            case Not not -> evaluate(not.operand()) instanceof Boolean value ? !value : null;
            case IsNull isNull -> evaluate(isNull.operand()) == null;
            case InList inList ->
                evaluateLogical(
                        Lists.transform(
                                inList.members(),
                                member -> new Comparison(ComparisonOperator.EQUAL, inList.operand(), member)),
                        true);
            case Coalesce coalesce ->
                coalesce.operands().stream()
                        .map(this::evaluate)
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null);
            case Case choice ->
                evaluate(choice.branches().stream()
                        .filter(branch -> evaluate(branch.condition()) instanceof Boolean isTrue && isTrue)
                        .map(Case.Branch::result)
                        .findFirst()
                        .orElse(choice.otherwise()));
            case Cast cast ->
                Optional.ofNullable(evaluate(cast.operand()))
                        .map(Casts.createConverter(
                                cast.operand().type(), cast.type(), cast.isExplicit(), SessionValues.DEFAULT))
                        .orElse(null);
            case Comparison comparison -> {
                Object left = evaluate(comparison.left());
                Object right = evaluate(comparison.right());
                yield (comparison.operator().isStrict() && (left == null || right == null))
                        ? null
                        : comparison.operator().acceptsOrder(Values.compareValues(left, right));
            }
            case Call call ->
                evaluateCall(
                        call,
                        evaluate(call.arguments().getFirst()),
                        evaluate(call.arguments().getLast()));
            default -> throw new IllegalArgumentException("unexpected expression " + expression);
        };
    }

    private Boolean evaluateLogical(List<Expression> operands, boolean decidingValue) {
        Boolean result = !decidingValue;
        for (Expression operand : operands) {
            if (!(evaluate(operand) instanceof Boolean value)) {
                result = null;
            } else if (value == decidingValue) {
                return value;
            }
        }
        return result;
    }

    private static Object evaluateCall(Call call, Object first, Object last) {
        if (call.getName().equals("nullif")) {
            return Values.compareValues(first, last) == 0 ? null : first;
        }
        if (first == null || last == null) {
            return null;
        }
        if (call.getName().equals("~~")) {
            return new LikePattern((String) last).matches((String) first);
        }
        if (first instanceof String text) {
            return last instanceof Long count
                    ? Texts.getSlice(text, 0, count < 0 ? Texts.getLength(text) + count : count)
                    : text + last;
        }
        BigDecimal left = new BigDecimal(first.toString());
        BigDecimal right = new BigDecimal(last.toString());
        BigDecimal result = switch (call.getName()) {
            case "+" -> left.add(right);
            case "-" -> call.arguments().size() == 1 ? left.negate() : left.subtract(right);
            case "*" -> left.multiply(right);
            case "/" -> first instanceof Long ? Numerics.divideToInteger(left, right) : Numerics.divide(left, right);
            case "%" -> Numerics.computeRemainder(left, right);
            default -> left.abs();
        };
        return first instanceof Long
                ? Long.valueOf(Integers.roundNumeric(result, call.type().kind()))
                : result;
    }
}
