package gangway.expression.evaluation;

import com.google.common.collect.Lists;
import com.google.common.collect.ObjectArrays;
import gangway.columnar.DataType;
import gangway.columnar.Dictionary;
import gangway.columnar.TextVector;
import gangway.columnar.TypeKind.Representation;
import gangway.columnar.VectorBuilder;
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
import gangway.expression.Expression.InList;
import gangway.expression.Expression.IsNull;
import gangway.expression.Expression.Not;
import gangway.expression.Expression.Or;
import gangway.expression.Expression.Parameter;
import gangway.expression.Expressions;
import gangway.expression.Volatility;
import gangway.expression.kernel.BooleanKernels;
import gangway.expression.kernel.CastKernels;
import gangway.expression.kernel.Casts;
import gangway.expression.kernel.ComparisonKernel;
import gangway.expression.kernel.InSetKernel;
import gangway.expression.kernel.Kernel;
import gangway.expression.kernel.RoundedDivisionKernel;
import gangway.expression.kernel.TextKernels;
import gangway.expression.library.FunctionCatalog;
import gangway.expression.library.FunctionDefinition;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

/** Translates an expression to a tree of nodes. Buffers are allocated on first use, so this takes microseconds. */
final class NodeCompiler {
    private static final int NO_COLUMN = -1;
    private static final int INELIGIBLE = -2;

    private final EvaluationContext context;
    /** False inside a {@link DictionaryNode}, which already covers its subexpressions. */
    private final boolean usesDictionaries;

    NodeCompiler(EvaluationContext context) {
        this(context, true);
    }

    private NodeCompiler(EvaluationContext context, boolean usesDictionaries) {
        this.context = context;
        this.usesDictionaries = usesDictionaries;
    }

    Node compileValue(Expression expression) {
        return compileNode(expression, false);
    }

    /** Compiles a predicate whose consumer does not distinguish NULL from false. */
    Node compileCondition(Expression expression) {
        return compileNode(expression, true);
    }

    private Node compileNode(Expression expression, boolean isNullFalse) {
        int textColumnIndex = usesDictionaries ? findSoleTextColumn(expression) : NO_COLUMN;
        if (textColumnIndex >= 0 && !isEager(expression)) {
            Node node = new NodeCompiler(context, false).compileValue(Expressions.remapColumns(expression, _ -> 0));
            return new DictionaryNode(textColumnIndex, node, expression.type());
        }
        return switch (expression) {
            case ColumnReference(int index, DataType _) -> (batch, _) -> batch.getColumn(index);
            case Constant constant -> new ConstantNode(constant);
            case Parameter parameter ->
                throw new IllegalArgumentException("parameter at index %s is not bound".formatted(parameter.index()));
            case Call call -> {
                FunctionDefinition definition = FunctionCatalog.getDefinition(call.signature());
                yield compileKernel(definition.createKernel(call, context), definition.isStrict(), call.arguments());
            }
            case Cast cast
            when RoundedDivisionKernel.canCompute(cast) -> {
                Call division = (Call) cast.operand();
                Kernel kernel =
                        FunctionCatalog.getDefinition(division.signature()).createKernel(division, context);
                yield compileKernel(new RoundedDivisionKernel(cast, kernel, context), true, division.arguments());
            }
            case Cast cast ->
                CastKernels.isIdentity(cast.operand().type(), cast.type())
                        ? compileValue(cast.operand())
                        : new KernelNode(CastKernels.createKernel(cast, context), true, compileValue(cast.operand()));
            case Comparison comparison -> compileComparison(comparison);
            case And and -> new LogicalNode(true, compileOperands(and.operands(), isNullFalse), isNullFalse);
            case Or or -> new LogicalNode(false, compileOperands(or.operands(), isNullFalse), isNullFalse);
            case Not not -> new KernelNode(BooleanKernels.createNot(), true, compileValue(not.operand()));
            case IsNull isNull -> new KernelNode(BooleanKernels.createIsNull(), false, compileValue(isNull.operand()));
            case InList inList -> compileInList(inList, isNullFalse);
            case ArrayComparison comparison ->
                compileKernel(
                        new ArrayComparisonKernel(comparison, new NodeCompiler(context, false)),
                        false,
                        Expressions.getChildren(comparison));
            case Case choice -> compileCase(choice);
            case Coalesce coalesce -> new CoalesceNode(compileOperands(coalesce.operands(), false), coalesce.type());
        };
    }

    private Node compileKernel(Kernel kernel, boolean isStrict, List<Expression> arguments) {
        Node[] nodes = new Node[arguments.size()];
        for (int index = 0; index < nodes.length; index++) {
            nodes[index] = compileValue(arguments.get(index));
        }
        return new KernelNode(kernel, isStrict, nodes);
    }

    private Operand[] compileOperands(List<Expression> expressions, boolean isNullFalse) {
        Operand[] operands = new Operand[expressions.size()];
        for (int index = 0; index < operands.length; index++) {
            operands[index] =
                    new Operand(compileNode(expressions.get(index), isNullFalse), isEager(expressions.get(index)));
        }
        return operands;
    }

    private Node compileComparison(Comparison comparison) {
        int scale = Math.max(getComparisonScale(comparison.left()), getComparisonScale(comparison.right()));
        Expression left = alignScale(comparison.left(), scale);
        Expression right = alignScale(comparison.right(), scale);
        ComparisonOperator operator = comparison.operator();
        ComparisonKernel kernel = new ComparisonKernel(operator, left.type(), right.type());
        return compileKernel(
                operator.isStrict() ? kernel : BooleanKernels.createDistinct(operator, kernel),
                operator.isStrict(),
                List.of(left, right));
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
        return operand.type().hasFixedScale()
                ? new Cast(operand, DataType.ofNumeric(DataType.UNSPECIFIED, scale), false)
                : operand;
    }

    /** Tests the non-null constants as one set, and each other member with its own comparison. */
    private Node compileInList(InList inList, boolean isNullFalse) {
        List<Object> constants = new ArrayList<>();
        List<Expression> comparisons = new ArrayList<>();
        for (Expression member : inList.members()) {
            if (member instanceof Constant(Object value, DataType _) && value != null) {
                constants.add(value);
            } else {
                comparisons.add(new Comparison(ComparisonOperator.EQUAL, inList.operand(), member));
            }
        }
        Node inSet = new KernelNode(
                new InSetKernel(inList.operand().type(), constants), true, compileValue(inList.operand()));
        if (comparisons.isEmpty()) {
            return inSet;
        }
        return new LogicalNode(
                false,
                ObjectArrays.concat(new Operand(inSet, false), compileOperands(comparisons, isNullFalse)),
                isNullFalse);
    }

    private Node compileCase(Case choice) {
        List<Expression> results = new ArrayList<>(Lists.transform(choice.branches(), Case.Branch::result));
        results.add(choice.otherwise());
        Operand[] conditions = compileOperands(Lists.transform(choice.branches(), Case.Branch::condition), true);
        // Every row reaches the first condition, so it needs no exclusions of its own.
        conditions[0] = new Operand(conditions[0].node(), true);
        for (Expression result : results) {
            if (!(result instanceof Constant(String _, DataType _))) {
                return new CaseNode(conditions, compileOperands(results, false), choice.type());
            }
        }
        return compileLabelCase(conditions, results);
    }

    /** Emits constant strings as a dictionary vector, which is cheaper both to build and to group by. */
    private Node compileLabelCase(Operand[] conditions, List<Expression> labels) {
        VectorBuilder entries = new VectorBuilder(DataType.TEXT);
        List<Expression> indexes = new ArrayList<>();
        for (Expression label : labels) {
            indexes.add(new Constant((long) entries.getRowCount(), DataType.INTEGER));
            entries.appendValue(((Constant) label).value());
        }
        Kernel lookup = TextKernels.createLookup(new Dictionary((TextVector) entries.build(), labels.size()));
        return new KernelNode(
                lookup, true, new CaseNode(conditions, compileOperands(indexes, false), DataType.INTEGER));
    }

    /** See {@link Operand#isEager}. */
    private static boolean isEager(Expression expression) {
        boolean isCheap = switch (expression) {
            case ColumnReference _, Constant _, And _, Or _, Not _, IsNull _ -> true;
            case Comparison comparison ->
                comparison.left().type().getRepresentation() == Representation.LONG
                        || comparison.left().type().hasFixedScale();
            case Cast cast -> CastKernels.isIdentity(cast.operand().type(), cast.type());
            default -> false;
        };
        for (Expression child : Expressions.getChildren(expression)) {
            isCheap = isCheap && isEager(child);
        }
        return isCheap;
    }

    /** Returns the index of the only column of a non-volatile expression if that column is text, else a negative. */
    private static int findSoleTextColumn(Expression expression) {
        if (expression instanceof ColumnReference column) {
            // A dictionary may hold the empty string in place of NULL, which is not a valid json or bytea value.
            return Casts.isString(column.type().kind()) ? column.index() : INELIGIBLE;
        }
        if (expression instanceof Call call
                && FunctionCatalog.getDefinition(call.signature()).getVolatility() == Volatility.VOLATILE) {
            return INELIGIBLE;
        }
        int columnIndex = NO_COLUMN;
        for (Expression child : Expressions.getChildren(expression)) {
            int childIndex = findSoleTextColumn(child);
            if (childIndex == INELIGIBLE || (childIndex >= 0 && columnIndex >= 0 && childIndex != columnIndex)) {
                return INELIGIBLE;
            }
            columnIndex = Math.max(columnIndex, childIndex);
        }
        return columnIndex;
    }
}
