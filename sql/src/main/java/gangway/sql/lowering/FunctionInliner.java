package gangway.sql.lowering;

import gangway.expression.Expression;
import gangway.expression.Expression.Constant;
import gangway.expression.function.FunctionRegistry;
import gangway.sql.algebra.Definition;
import gangway.sql.algebra.QueryNodes;
import gangway.sql.syntax.FromItem.JoinKind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Lowers the bodies of SQL functions with their arguments in place. An argument that is volatile or has a subquery becomes a column,
 * which the caller's query computes once for each call.
 */
final class FunctionInliner {
    private final LoweringContext context;
    private List<Expression> arguments = List.of();

    FunctionInliner(LoweringContext context) {
        this.context = context;
    }

    Expression getArgument(int index) {
        context.limits.countRepetition(List.of(arguments.get(index)));
        return arguments.get(index);
    }

    Expression lowerCall(List<Expression> callArguments, Supplier<Expression> bodyLowering) {
        List<Definition<Expression>> definitions = new ArrayList<>();
        Expression result = lowerBody(callArguments, definitions, bodyLowering);
        // A query of the body would have computed a value that it found among these for each of its own rows.
        definitions.forEach(context::addSharedValue);
        return result;
    }

    LoweredQuery lowerScan(List<Expression> callArguments, Supplier<LoweredQuery> bodyLowering) {
        List<Definition<Expression>> definitions = new ArrayList<>();
        LoweredQuery rows = lowerBody(callArguments, definitions, bodyLowering);
        if (definitions.isEmpty()) {
            return rows;
        }
        NodeBuilder builder = new NodeBuilder(context, QueryNodes.createSingleRow());
        List<Definition<Expression>> prepared = Definition.mapValues(definitions, builder::prepareExpression);
        return new LoweredQuery(
                new JoinLowerer(context)
                        .lowerJoin(
                                JoinKind.INNER,
                                QueryNodes.addColumns(builder.getNode(), prepared),
                                rows.getUnsortedNode(),
                                Constant.TRUE),
                rows.columns(),
                rows.ordering());
    }

    private <T> T lowerBody(
            List<Expression> callArguments, List<Definition<Expression>> definitions, Supplier<T> bodyLowering) {
        List<Expression> outerArguments = arguments;
        arguments = new ArrayList<>(callArguments);
        arguments.replaceAll(argument -> {
            boolean isVolatile = FunctionRegistry.isVolatile(argument);
            if (!isVolatile && !context.containsSubquery(argument)) {
                return argument;
            }
            definitions.add(context.allocator.defineColumn(argument));
            if (isVolatile || context.allocator.readsVolatileOperand(argument)) {
                context.allocator.addVolatileOperand(definitions.getLast().column());
            }
            return definitions.getLast().column();
        });
        T result = bodyLowering.get();
        arguments = outerArguments;
        return result;
    }
}
