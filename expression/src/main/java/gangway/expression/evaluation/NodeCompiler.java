package gangway.expression.evaluation;

import static java.util.Objects.requireNonNull;

import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.expression.Checkpoints;
import gangway.expression.ComparisonOperator;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import gangway.expression.Expression.And;
import gangway.expression.Expression.ArrayComparison;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.Case;
import gangway.expression.Expression.Cast;
import gangway.expression.Expression.Coalesce;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expression.Constant;
import gangway.expression.Expression.Extension;
import gangway.expression.Expression.InList;
import gangway.expression.Expression.IsNull;
import gangway.expression.Expression.Let;
import gangway.expression.Expression.Not;
import gangway.expression.Expression.Or;
import gangway.expression.Expression.Parameter;
import gangway.expression.Expression.Variable;
import gangway.expression.Expressions;
import gangway.expression.kernel.BooleanKernels;
import gangway.expression.kernel.CastKernels;
import gangway.expression.kernel.ComparisonKernel;
import gangway.expression.kernel.InSetKernel;
import gangway.expression.kernel.Kernel;
import gangway.expression.kernel.RankKernel;
import gangway.expression.library.FunctionCatalog;
import gangway.expression.library.FunctionDefinition;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Translates an expression to a tree of nodes. Buffers are allocated on first use, so this takes microseconds. */
final class NodeCompiler {
    private static final int STEPS_PER_NODE = 256;

    private int stepCount;
    static final int MAX_COMPARED_NUMERIC_COUNT = 10;
    private static final String CONCATENATION = "||(text,text)";

    private final EvaluationContext context;
    private final Map<Expression, SharedNode.Result> sharedResults;

    private final Optimization optimization;
    private final Map<Integer, LetNode> letNodesById = new HashMap<>();

    private TextEqualities textEqualities = new TextEqualities(List.of());

    private enum Optimization {
        NONE,
        /** Inside a {@link MemoizingNode}, which already covers its subexpressions. */
        ALL_BUT_MEMOIZATION,
        ALL
    }

    private NodeCompiler(
            Map<Expression, SharedNode.Result> sharedResults, EvaluationContext context, Optimization optimization) {
        this.context = context;
        this.optimization = optimization;
        this.sharedResults = sharedResults;
    }

    /**
     * Returns one node for each expression. They share results for as long as they get the same {@link Batch} object.
     *
     * @param isNullFalse whether the expressions are predicates whose consumer does not distinguish NULL from false
     */
    static List<Node> compileNodes(List<Expression> expressions, boolean isNullFalse, EvaluationContext context) {
        List<Expression> prepared = new ArrayList<>(expressions);
        prepared.replaceAll(expression -> Expressions.rewriteBottomUp(expression, MemoKeys::exposeDate));
        NodeCompiler compiler = new NodeCompiler(SharedNode.findRepetitions(prepared), context, Optimization.ALL);
        compiler.textEqualities = new TextEqualities(prepared);
        List<Node> nodes = new ArrayList<>(prepared.size());
        for (Expression expression : prepared) {
            nodes.add(compiler.compileNode(expression, isNullFalse));
        }
        return nodes;
    }

    /** Compiles an expression that another node evaluates on batches of its own. */
    static Node compileFunction(Expression expression, boolean isNullFalse, EvaluationContext context) {
        return new NodeCompiler(
                        SharedNode.findRepetitions(Expressions.getChildren(expression)),
                        context,
                        Optimization.ALL_BUT_MEMOIZATION)
                .compileNode(expression, isNullFalse);
    }

    /** Compiles an expression that is evaluated for few rows, for which no optimization would pay. */
    static Node compileLiterally(Expression expression, EvaluationContext context) {
        return new NodeCompiler(Map.of(), context, Optimization.NONE).compileValue(expression);
    }

    private Node compileValue(Expression expression) {
        return compileNode(expression, false);
    }

    private Node compileNode(Expression expression, boolean isNullFalse) {
        stepCount = Checkpoints.passIfDue(stepCount + STEPS_PER_NODE);
        SharedNode.Result result = sharedResults.isEmpty() ? null : sharedResults.get(expression);
        return result == null
                ? compileUnshared(expression, isNullFalse)
                : new SharedNode(compileUnshared(expression, false), result);
    }

    private Node compileUnshared(Expression expression, boolean isNullFalse) {
        Node equality = textEqualities.compileEquality(expression, this::compileRanks);
        if (equality != null) {
            return equality;
        }
        Expression key = optimization == Optimization.ALL
                        && !(expression instanceof ColumnReference || expression instanceof Constant)
                        && !comparesSharedValues(expression)
                ? MemoKeys.findKey(expression)
                : null;
        if (key != null) {
            Expression function = MemoKeys.replaceKey(expression, key);
            return new MemoizingNode(
                    compileValue(key), key.type(), function, compileFunction(function, isNullFalse, context), context);
        }
        EstimatedProducts product = optimization == Optimization.NONE ? null : EstimatedProducts.findIn(expression);
        if (product != null) {
            return new EstimatedProductsNode(product, compileValues(product.listFactors()), context);
        }
        return switch (expression) {
            case ColumnReference(int index, DataType _) -> (batch, _) -> batch.getColumn(index);
            case Constant constant -> new ConstantNode(constant);
            case Parameter parameter ->
                throw new IllegalArgumentException("parameter at index %s is not bound".formatted(parameter.index()));
            case Call call -> {
                FunctionDefinition definition = FunctionCatalog.getDefinition(call.signature());
                yield compileKernel(definition.createKernel(call, context), definition.isStrict(), getOperands(call));
            }
            case Cast cast ->
                CastKernels.isIdentity(cast.operand().type(), cast.type())
                        ? compileValue(cast.operand())
                        : new KernelNode(CastKernels.createKernel(cast, context), true, compileValue(cast.operand()));
            case Comparison comparison -> compileComparison(comparison);
            case And and -> compileLogical(true, and.operands(), isNullFalse);
            case Or or -> compileLogical(false, or.operands(), isNullFalse);
            case Not not -> new KernelNode(BooleanKernels.createNot(), true, compileValue(not.operand()));
            case IsNull isNull -> new KernelNode(BooleanKernels.createIsNull(), false, compileValue(isNull.operand()));
            case InList inList -> compileInList(inList, isNullFalse);
            case ArrayComparison comparison ->
                compileKernel(
                        new ArrayComparisonKernel(comparison, context), false, Expressions.getChildren(comparison));
            case Case choice -> new CaseCompiler(this, context, optimization != Optimization.NONE).compileCase(choice);
            case Coalesce coalesce -> new CoalesceNode(compileOperands(coalesce.operands(), false), coalesce.type());
            case Let let -> {
                LetNode node = new LetNode(compileValue(let.value()));
                letNodesById.put(let.id(), node);
                node.setBody(compileNode(let.body(), isNullFalse));
                yield node;
            }
            case Variable variable ->
                requireNonNull(letNodesById.get(variable.id())).createVariable();
            case Extension _ -> throw new IllegalArgumentException("expression is not lowered: " + expression);
        };
    }

    /** Such a condition costs less than a lookup of its own, as each month of a pivot by {@code extract(month FROM day)} does. */
    private boolean comparesSharedValues(Expression expression) {
        return switch (expression) {
            case And _, Or _, Not _ ->
                Expressions.getChildren(expression).stream().allMatch(this::comparesSharedValues);
            case Comparison comparison ->
                comparison.right() instanceof Constant
                        && sharedResults.containsKey(comparison.left())
                        && Operand.comparesLongs(comparison);
            default -> false;
        };
    }

    /** Returns the arguments of {@code call}. Those of nested concatenations are flattened, so that each byte is copied once. */
    private static List<Expression> getOperands(Call call) {
        if (!call.signature().equals(CONCATENATION)) {
            return call.arguments();
        }
        List<Expression> operands = new ArrayList<>();
        for (Expression argument : call.arguments()) {
            operands.addAll(
                    argument instanceof Call nested && nested.signature().equals(CONCATENATION)
                            ? getOperands(nested)
                            : List.of(argument));
        }
        return operands;
    }

    private Node compileKernel(Kernel kernel, boolean isStrict, List<Expression> arguments) {
        return new KernelNode(kernel, isStrict, compileValues(arguments));
    }

    private Node[] compileValues(List<Expression> expressions) {
        Node[] nodes = new Node[expressions.size()];
        for (int index = 0; index < nodes.length; index++) {
            nodes[index] = compileValue(expressions.get(index));
        }
        return nodes;
    }

    Operand[] compileOperands(List<Expression> expressions, boolean isNullFalse) {
        Operand[] operands = new Operand[expressions.size()];
        for (int index = 0; index < operands.length; index++) {
            Expression expression = expressions.get(index);
            operands[index] = new Operand(
                    compileNode(expression, isNullFalse),
                    Operand.isEager(expression) || isSharedColumnTest(expression) || isSharedAmount(expression));
        }
        return operands;
    }

    /** A repeated test such as {@code status = 'paid'} cannot fail, and only an evaluation of all rows is shared. */
    private boolean isSharedColumnTest(Expression expression) {
        KeyTest test = !sharedResults.isEmpty() && sharedResults.containsKey(expression)
                ? KeyTest.fromCondition(expression)
                : null;
        return test != null && test.key() instanceof ColumnReference;
    }

    /** Each period of a report repeats an amount such as {@code coalesce(debit, 0) - coalesce(credit, 0)} under its own condition. */
    private boolean isSharedAmount(Expression expression) {
        return !sharedResults.isEmpty() && sharedResults.containsKey(expression) && Operand.isBoundedAmount(expression);
    }

    private Node compileLogical(boolean isConjunction, List<Expression> operands, boolean isNullFalse) {
        return new LogicalNode(
                isConjunction,
                new OperandOrder(operands, compileOperands(operands, isNullFalse), isConjunction),
                isNullFalse);
    }

    private Node compileComparison(Comparison comparison) {
        int scale = Math.max(getComparisonScale(comparison.left()), getComparisonScale(comparison.right()));
        Expression left = alignScale(comparison.left(), scale);
        Expression right = alignScale(comparison.right(), scale);
        ComparisonOperator operator = comparison.operator();
        ComparisonKernel kernel = new ComparisonKernel(operator, left.type(), right.type());
        // Two saturated operands would be equal.
        boolean canSaturate = !(isTimestampPromotion(left) && isTimestampPromotion(right));
        return new KernelNode(
                operator.isStrict() ? kernel : BooleanKernels.createDistinct(operator, kernel),
                operator.isStrict(),
                canSaturate ? compileComparedValue(left) : compileValue(left),
                canSaturate ? compileComparedValue(right) : compileValue(right));
    }

    Node compileComparedValue(Expression operand) {
        if (!(operand instanceof Cast cast && CastKernels.isTimestampPromotion(cast))) {
            return compileValue(operand);
        }
        Expression key = optimization == Optimization.ALL ? MemoKeys.findKey(cast) : null;
        if (key == null) {
            return new KernelNode(
                    CastKernels.createSaturatingKernel(cast, context), true, compileValue(cast.operand()));
        }
        Expression function = MemoKeys.replaceKey(cast, key);
        Node compiledFunction =
                new NodeCompiler(Map.of(), context, Optimization.ALL_BUT_MEMOIZATION).compileComparedValue(function);
        return new MemoizingNode(compileValue(key), key.type(), function, compiledFunction, context);
    }

    /** Returns the node that applies {@code kernel} to {@code key}, once for each entry of a dictionary. */
    Node compileRanks(Expression key, RankKernel kernel) {
        Node keyNode = compileComparedValue(key);
        if (key.type().getRepresentation() != TypeKind.Representation.TEXT) {
            return new KernelNode(kernel, false, keyNode);
        }
        return new MemoizingNode(
                keyNode,
                key.type(),
                new MemoizingNode.FunctionTraits(DataType.INTEGER, /* hasCalls= */ true, /* canFail= */ false),
                new KernelNode(kernel, false, (batch, _) -> batch.getColumn(0)),
                context);
    }

    private static boolean isTimestampPromotion(Expression operand) {
        return operand instanceof Cast cast && CastKernels.isTimestampPromotion(cast);
    }

    private static int getComparisonScale(Expression operand) {
        return operand instanceof Constant(BigDecimal value, DataType _)
                ? Math.max(value.scale(), 0)
                : operand.type().scale();
    }

    /** Gives a numeric operand {@code scale} if possible, so that the comparison runs on unscaled longs. */
    private static Expression alignScale(Expression operand, int scale) {
        if (operand instanceof Constant(BigDecimal value, DataType _)) {
            return Constant.ofNumeric(value.setScale(scale));
        }
        return operand.type().hasFixedScale() && operand.type().scale() != scale
                ? new Cast(operand, DataType.ofNumeric(DataType.UNSPECIFIED, scale), false)
                : operand;
    }

    /** Tests the non-null constants as one set, and each other member with its own comparison. */
    private Node compileInList(InList inList, boolean isNullFalse) {
        // A set of numerics without a fixed scale is searched with boxed values.
        boolean usesSet = !inList.operand().type().equals(DataType.NUMERIC)
                || inList.members().size() > MAX_COMPARED_NUMERIC_COUNT
                || !(inList.operand() instanceof ColumnReference);
        List<Object> values = new ArrayList<>();
        List<Expression> constants = new ArrayList<>();
        List<Expression> tests = new ArrayList<>();
        for (Expression member : inList.members()) {
            if (usesSet && member instanceof Constant(Object value, DataType _) && value != null) {
                values.add(value);
                constants.add(member);
            } else {
                tests.add(new Comparison(ComparisonOperator.EQUAL, inList.operand(), member));
            }
        }
        if (tests.isEmpty()) {
            return new KernelNode(
                    new InSetKernel(inList.operand().type(), values), true, compileComparedValue(inList.operand()));
        }
        if (!constants.isEmpty()) {
            tests.addFirst(new InList(inList.operand(), constants));
        }
        return compileLogical(false, tests, isNullFalse);
    }
}
