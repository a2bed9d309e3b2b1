package gangway.sql.bound;

import gangway.columnar.DataType;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.And;
import gangway.expression.Expression.Case;
import gangway.expression.Expression.Or;
import gangway.expression.Expressions;
import gangway.sql.algebra.AggregateComputation;
import gangway.sql.algebra.OrderKey;
import gangway.sql.algebra.WindowComputation;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The scalar nodes that only the bound tree has. Calls, casts, comparisons, {@code AND}, {@code OR}, {@code NOT}, {@code IN}
 * lists, searched {@code CASE} and {@code coalesce} are the ordinary nodes of {@link Expression}, with their implicit casts.
 *
 * <p>A {@code level} is the nesting depth of a query block. It starts again in a view.
 */
public sealed interface BoundExpression extends Expression.Extension {
    /** A node whose type is always boolean. */
    sealed interface Test extends BoundExpression {
        @Override
        default DataType type() {
            return DataType.BOOLEAN;
        }
    }

    /** The column at {@code index} of the {@link BoundItem} with the number {@code item}, in the block at {@code level}. */
    record Column(int level, int item, int index, DataType type) implements BoundExpression {
        /** The index of a column that is TRUE, or NULL where an outer join found no row of the item. */
        public static final int ROW_MARKER = -1;
    }

    /** The key at {@code index} of the {@link QueryTree.Grouping} at {@code level}. It is NULL in a grouping set that lacks it. */
    record GroupKey(int level, int index, DataType type) implements BoundExpression {}

    /** Like {@link GroupKey}, for the value that a volatile key has in an input row. An aggregate's operand may read it. */
    record InputKey(int level, int index, DataType type) implements BoundExpression {}

    /** The value at {@code index} of {@link QueryTree.Select#windowKeys}. */
    record WindowKey(int index, DataType type) implements BoundExpression {}

    /** The result column at {@code index} of the query to which the enclosing node applies, as a set operation does to an input. */
    record ResultColumn(int index, DataType type) implements BoundExpression {}

    /** The operand of the innermost {@link SimpleCase} that has this node in a condition. */
    record CaseOperand(DataType type) implements BoundExpression {}

    /** {@code CASE operand WHEN ...}. Each condition compares a {@link CaseOperand} with the written value. */
    record SimpleCase(Expression operand, List<Case.Branch> branches, Expression otherwise) implements BoundExpression {
        @Override
        public DataType type() {
            return otherwise.type();
        }

        @Override
        public Expression mapChildren(UnaryOperator<Expression> mapper) {
            return new SimpleCase(
                    mapper.apply(operand),
                    branches.stream()
                            .map(branch ->
                                    new Case.Branch(mapper.apply(branch.condition()), mapper.apply(branch.result())))
                            .toList(),
                    mapper.apply(otherwise));
        }
    }

    /** A call of the SQL function {@code functionId}. {@code body} reads the {@code arguments} as {@link FunctionArgument}s. */
    record FunctionCall(long functionId, List<Expression> arguments, Expression body) implements BoundExpression {
        @Override
        public DataType type() {
            return body.type();
        }

        @Override
        public Expression mapChildren(UnaryOperator<Expression> mapper) {
            return new FunctionCall(functionId, arguments.stream().map(mapper).toList(), mapper.apply(body));
        }
    }

    /** An argument of the innermost call whose body has this node. {@code depth} counts the bodies around that call. */
    record FunctionArgument(int depth, int index, DataType type) implements BoundExpression {}

    record NullIf(Expression left, Expression right, DataType type) implements BoundExpression {
        @Override
        public Expression mapChildren(UnaryOperator<Expression> mapper) {
            return new NullIf(mapper.apply(left), mapper.apply(right), type);
        }
    }

    /** {@code +operand} or {@code operand COLLATE spelling}, which has the operand's value but is another group key. */
    record Identity(String spelling, Expression operand) implements BoundExpression {
        @Override
        public DataType type() {
            return operand.type();
        }

        @Override
        public Expression mapChildren(UnaryOperator<Expression> mapper) {
            return new Identity(spelling, mapper.apply(operand));
        }
    }

    /** {@code IS TRUE}, {@code IS FALSE} or, if {@code value} is null, {@code IS UNKNOWN}. */
    record TruthTest(Expression operand, @Nullable Boolean value) implements Test {
        @Override
        public Expression mapChildren(UnaryOperator<Expression> mapper) {
            return new TruthTest(mapper.apply(operand), value);
        }
    }

    /** {@code IS NOT NULL}, {@code NOT LIKE} and the like. The text does not contain {@code test}, so the children are the operands of its comparisons. */
    record NegatedTest(Expression test) implements Test {
        @Override
        public Expression mapChildren(UnaryOperator<Expression> mapper) {
            return new NegatedTest(mapOperands(test, mapper));
        }

        private static Expression mapOperands(Expression part, UnaryOperator<Expression> mapper) {
            return Expressions.mapChildren(
                    part, part instanceof And || part instanceof Or ? inner -> mapOperands(inner, mapper) : mapper);
        }
    }

    /** {@code <}, {@code <=}, {@code >} or {@code >=} of two rows. The fields at each index are of one family. */
    record RowComparison(ComparisonOperator operator, List<Expression> left, List<Expression> right) implements Test {
        @Override
        public Expression mapChildren(UnaryOperator<Expression> mapper) {
            return new RowComparison(
                    operator,
                    left.stream().map(mapper).toList(),
                    right.stream().map(mapper).toList());
        }
    }

    /** An aggregate of the block at {@code level}, which may enclose the block in which the call is written. */
    record AggregateCall(int level, AggregateComputation computation) implements BoundExpression {
        @Override
        public DataType type() {
            return computation.type();
        }

        @Override
        public Expression mapChildren(UnaryOperator<Expression> mapper) {
            return new AggregateCall(level, computation.mapExpressions(mapper));
        }
    }

    /** {@code GROUPING(keys)} of the block at {@code level}. Each of {@code keys} is a {@link GroupKey} once that block is bound. */
    record GroupingCall(int level, List<Expression> keys) implements BoundExpression {
        @Override
        public DataType type() {
            return DataType.INTEGER;
        }

        @Override
        public Expression mapChildren(UnaryOperator<Expression> mapper) {
            return new GroupingCall(level, keys.stream().map(mapper).toList());
        }
    }

    record WindowCall(WindowComputation computation, List<Expression> partitionBy, List<OrderKey> orderBy)
            implements BoundExpression {
        @Override
        public DataType type() {
            return computation.type();
        }

        @Override
        public Expression mapChildren(UnaryOperator<Expression> mapper) {
            return mapParts(mapper, mapper);
        }

        public WindowCall mapParts(UnaryOperator<Expression> operandMapper, UnaryOperator<Expression> keyMapper) {
            return new WindowCall(
                    computation.mapExpressions(operandMapper),
                    partitionBy.stream().map(keyMapper).toList(),
                    OrderKey.mapExpressions(orderBy, keyMapper));
        }
    }

    /** A call that returns a set. Its children are the arguments of {@code call}. */
    record SetReturningCall(Expression call) implements BoundExpression {
        @Override
        public DataType type() {
            return call.type();
        }

        @Override
        public Expression mapChildren(UnaryOperator<Expression> mapper) {
            return new SetReturningCall(Expressions.mapChildren(call, mapper));
        }
    }

    /** A node that contains a query. The expressions of the query are not its children; {@link BoundTrees} reaches them. */
    sealed interface Sublink extends BoundExpression {
        /** Nodes of one block with the same id read one evaluation of the query, as the fields of {@code (a, b) = (SELECT ...)} do. */
        int id();

        QueryTree query();

        Sublink withQuery(int newId, QueryTree newQuery);
    }

    /** The result column at {@code columnIndex} of the only row of {@code query}, or NULL if it has none. */
    record ScalarSublink(int id, QueryTree query, int columnIndex, DataType type) implements Sublink {
        @Override
        public Sublink withQuery(int newId, QueryTree newQuery) {
            return new ScalarSublink(newId, newQuery, columnIndex, type);
        }
    }

    record ArraySublink(int id, QueryTree query, DataType type) implements Sublink {
        @Override
        public Sublink withQuery(int newId, QueryTree newQuery) {
            return new ArraySublink(newId, newQuery, type);
        }
    }

    record ExistsSublink(int id, QueryTree query) implements Sublink, Test {
        @Override
        public Sublink withQuery(int newId, QueryTree newQuery) {
            return new ExistsSublink(newId, newQuery);
        }
    }

    /** {@code ANY} or {@code ALL}. {@code test} compares the operand with the {@link ResultColumn}s of {@code query}. */
    record QuantifiedSublink(int id, QueryTree query, Expression test, boolean isAll) implements Sublink, Test {
        @Override
        public Sublink withQuery(int newId, QueryTree newQuery) {
            return new QuantifiedSublink(newId, newQuery, test, isAll);
        }

        @Override
        public Expression mapChildren(UnaryOperator<Expression> mapper) {
            return new QuantifiedSublink(id, query, mapper.apply(test), isAll);
        }
    }
}
