package gangway.sql.analysis;

import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.And;
import gangway.expression.Expression.Case;
import gangway.expression.Expression.Constant;
import gangway.expression.Expression.IsNull;
import gangway.expression.Expression.Not;
import gangway.expression.Expression.Or;
import gangway.expression.Expression.Parameter;
import gangway.expression.Expressions;
import gangway.expression.function.CoercionContext;
import gangway.expression.function.FunctionKind;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.function.SpecialForms;
import gangway.expression.function.TypeCoercion;
import gangway.sql.algebra.OrderKey;
import gangway.sql.algebra.QueryNodes;
import gangway.sql.bound.BoundExpression.CaseOperand;
import gangway.sql.bound.BoundExpression.Identity;
import gangway.sql.bound.BoundExpression.NegatedTest;
import gangway.sql.bound.BoundExpression.SimpleCase;
import gangway.sql.bound.BoundExpression.TruthTest;
import gangway.sql.bound.BoundTrees;
import gangway.sql.syntax.NumberLiterals;
import gangway.sql.syntax.SortItem;
import gangway.sql.syntax.SqlExpression;
import gangway.sql.syntax.SqlExpression.ArraySubquery;
import gangway.sql.syntax.SqlExpression.ArrayValue;
import gangway.sql.syntax.SqlExpression.BooleanTest;
import gangway.sql.syntax.SqlExpression.CaseExpression;
import gangway.sql.syntax.SqlExpression.Collate;
import gangway.sql.syntax.SqlExpression.ColumnName;
import gangway.sql.syntax.SqlExpression.Conjunction;
import gangway.sql.syntax.SqlExpression.DefaultValue;
import gangway.sql.syntax.SqlExpression.Disjunction;
import gangway.sql.syntax.SqlExpression.DistinctTest;
import gangway.sql.syntax.SqlExpression.Exists;
import gangway.sql.syntax.SqlExpression.FieldSelection;
import gangway.sql.syntax.SqlExpression.FunctionCall;
import gangway.sql.syntax.SqlExpression.InValues;
import gangway.sql.syntax.SqlExpression.Literal;
import gangway.sql.syntax.SqlExpression.LiteralKind;
import gangway.sql.syntax.SqlExpression.NamedArgument;
import gangway.sql.syntax.SqlExpression.Negation;
import gangway.sql.syntax.SqlExpression.NullTest;
import gangway.sql.syntax.SqlExpression.OperatorCall;
import gangway.sql.syntax.SqlExpression.ParameterReference;
import gangway.sql.syntax.SqlExpression.QualifiedInterval;
import gangway.sql.syntax.SqlExpression.QuantifiedArray;
import gangway.sql.syntax.SqlExpression.QuantifiedSubquery;
import gangway.sql.syntax.SqlExpression.RowValue;
import gangway.sql.syntax.SqlExpression.ScalarSubquery;
import gangway.sql.syntax.SqlExpression.Slice;
import gangway.sql.syntax.SqlExpression.Star;
import gangway.sql.syntax.SqlExpression.Subscript;
import gangway.sql.syntax.SqlExpression.TypeCast;
import gangway.sql.syntax.SqlExpression.WhenClause;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Resolves the scalar expressions of one scope. */
final class ExpressionAnalyzer {
    private static final Set<String> CODE_POINT_COLLATIONS = Set.of("default", "C", "POSIX", "ucs_basic", "pg_c_utf8");

    private final AnalysisContext context;
    private final Scope scope;

    ExpressionAnalyzer(AnalysisContext context, Scope scope) {
        this.context = context;
        this.scope = scope;
    }

    Expression analyzeExpression(SqlExpression expression) {
        context.limits.countExpressions(1);
        Expression result = AnalysisContext.locateErrors(expression.position(), () -> resolveExpression(expression));
        context.parameters.recordInferredTypes(result);
        context.references.recordExpression(scope, expression, result);
        return result;
    }

    List<Expression> analyzeExpressions(List<SqlExpression> expressions) {
        List<Expression> results = new ArrayList<>(expressions.size());
        for (SqlExpression expression : expressions) {
            results.add(analyzeExpression(expression));
        }
        return results;
    }

    /** Returns {@code call}, a call of the built-in function {@code name}, under the search path of the enclosing SQL function. */
    Expression applyPathSetting(String name, Expression call) {
        return PathFunctions.replaceCall(name, call, context.pathSetting);
    }

    /** Analyzes the boolean argument of {@code construct}, which is TRUE if it is absent. */
    Expression analyzeCondition(String construct, @Nullable SqlExpression condition) {
        return condition == null
                ? Constant.TRUE
                : AnalysisContext.locateErrors(
                        condition.position(),
                        () -> SpecialForms.requireBoolean(construct, analyzeExpression(condition)));
    }

    /** Returns the fields of a row constructor, or any other expression as the only field. */
    List<Expression> analyzeRow(SqlExpression expression) {
        RowAnalyzer.AnalyzedRow row = expression instanceof RowValue ? analyzeIfRow(expression) : null;
        return row == null ? List.of(analyzeExpression(expression)) : Field.getValues(row.fields());
    }

    RowAnalyzer.@Nullable AnalyzedRow analyzeIfRow(SqlExpression expression) {
        return RowAnalyzer.analyzeIfRow(context, scope, expression, this::analyzeExpression);
    }

    /** Like {@link #analyzeRow}, but a subquery gives {@code fieldCount} fields. */
    List<Expression> analyzeRowOrSubquery(SqlExpression expression, int fieldCount) {
        return expression instanceof ScalarSubquery subquery
                ? new SubqueryAnalyzer(context, scope).analyzeSingleRow(subquery.query(), fieldCount)
                : analyzeRow(expression);
    }

    /** A row sorts by its fields, in each of which NULL is the greatest value. */
    List<OrderKey> analyzeSortItems(List<SortItem> items) {
        return items.stream()
                .flatMap(item -> analyzeRow(item.expression()).stream().map(value -> createOrderKey(value, item)))
                .toList();
    }

    static OrderKey createOrderKey(Expression value, SortItem item) {
        Expression key = Literals.resolveUnknown(value);
        Expression _ = FunctionRegistry.resolveOperator("<", key, key); // Throws unless the type has an order.
        return new OrderKey(
                key,
                item.isDescending(),
                item.expression() instanceof RowValue ? item.isDescending() : item.isNullsFirst());
    }

    private Expression resolveExpression(SqlExpression expression) {
        return switch (expression) {
            case Literal literal -> resolveLiteral(literal);
            case QualifiedInterval interval -> new CastAnalyzer(this).analyzeInterval(interval);
            case ParameterReference parameter -> resolveParameter(parameter.number());
            case ColumnName column -> scope.resolveColumn(column.parts(), context.laterColumnNames);
            case OperatorCall call -> resolveOperator(call.symbol(), call.operands());
            case Conjunction conjunction -> new And(analyzeConditions("AND", conjunction, conjunction.operands()));
            case Disjunction disjunction -> new Or(analyzeConditions("OR", disjunction, disjunction.operands()));
            case Negation negation -> resolveNegation(negation);
            case NullTest test -> resolveNullTest(test);
            case BooleanTest test -> resolveBooleanTest(test);
            case DistinctTest test -> resolveDistinctTest(test);
            case SqlExpression.RangeTest test -> resolveRangeTest(test);
            case InValues in -> resolveInValues(in);
            case QuantifiedArray comparison ->
                SpecialForms.createArrayComparison(
                        comparison.symbol(),
                        analyzeExpression(comparison.operand()),
                        analyzeExpression(comparison.array()),
                        comparison.isAll());
            case QuantifiedSubquery comparison ->
                new SubqueryAnalyzer(context, scope).analyzeQuantified(comparison, analyzeRow(comparison.operand()));
            case Exists exists -> new SubqueryAnalyzer(context, scope).analyzeExists(exists.query());
            case ScalarSubquery subquery ->
                new SubqueryAnalyzer(context, scope)
                        .analyzeSingleRow(subquery.query(), 1)
                        .getFirst();
            case ArraySubquery subquery -> new SubqueryAnalyzer(context, scope).analyzeArray(subquery.query());
            case ArrayValue array -> SpecialForms.createArray(analyzeExpressions(array.elements()));
            case Subscript subscript -> resolveSubscript(subscript);
            case Slice slice -> resolveSlice(slice);
            case FieldSelection selection -> resolveFieldSelection(selection);
            case TypeCast cast ->
                new CastAnalyzer(this).analyzeCast(new RegclassLiterals(context, scope).qualifyCast(cast));
            case Collate collate -> resolveCollate(collate);
            case CaseExpression choice -> resolveCase(choice);
            case FunctionCall call -> new CallAnalyzer(context, scope).analyzeCall(call);
            case Star star -> scope.resolveScalarStar(star);
            case RowValue _ -> throw SqlException.createUnsupported("a row value in this context");
            case NamedArgument _ -> throw SqlException.createUnsupported("a named argument of this function");
            case DefaultValue _ ->
                throw new SqlException(SqlState.SYNTAX_ERROR, "DEFAULT is not allowed in this context");
        };
    }

    /** Coerces the argument of {@code construct}, which must not use columns, to {@code type}. */
    static Expression coerceConstantArgument(String construct, Expression argument, DataType type) {
        if (BoundTrees.readsRows(argument)) {
            throw new SqlException(
                    SqlState.INVALID_COLUMN_REFERENCE, "argument of " + construct + " must not contain variables");
        }
        if (!TypeCoercion.canCoerce(argument.type(), type, CoercionContext.ASSIGNMENT)) {
            throw new SqlException(
                    SqlState.DATATYPE_MISMATCH,
                    "argument of %s must be type %s, not type %s".formatted(construct, type, argument.type()));
        }
        return TypeCoercion.coerce(argument, type, CoercionContext.ASSIGNMENT);
    }

    private Expression resolveNegation(Negation negation) {
        Expression operand = analyzeCondition("NOT", negation.operand());
        // PostgreSQL reads IS NOT DISTINCT FROM, and NOT IN with a subquery, as a prefix NOT.
        boolean isImplied = negation.isInfix()
                && !(negation.operand() instanceof DistinctTest || negation.operand() instanceof QuantifiedSubquery);
        return isImplied ? new NegatedTest(operand) : new Not(operand);
    }

    private List<Expression> analyzeConditions(String construct, SqlExpression chain, List<SqlExpression> conditions) {
        List<Expression> results = new ArrayList<>();
        for (SqlExpression condition : conditions) {
            results.add(analyzeCondition(construct, condition));
        }
        if (conditions.getFirst().getClass() == chain.getClass()) {
            // PostgreSQL parses (a AND b) AND c as a AND b AND c.
            results.addAll(0, Expressions.getChildren(results.removeFirst()));
        }
        return results;
    }

    private Expression resolveLiteral(Literal literal) {
        Constant constant = Literals.convertLiteral(literal);
        Parameter parameter =
                scope.isStoredText() ? null : context.parameters.parameterizeLiteral(literal, constant.type());
        return parameter == null ? constant : parameter;
    }

    private Expression resolveParameter(int number) {
        if (number <= scope.functionArguments().size()) {
            return scope.functionArguments().get(number - 1);
        }
        if (scope.isStoredText()) {
            throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + number);
        }
        return context.parameters.getClientParameter(number);
    }

    private Expression resolveOperator(String symbol, List<SqlExpression> operands) {
        if (operands.size() == 2) {
            List<Expression> left = analyzeRow(operands.getFirst());
            return RowComparisons.compareRows(symbol, left, analyzeRowOrSubquery(operands.getLast(), left.size()));
        }
        if (symbol.equals("-")
                && operands.getFirst() instanceof Literal literal
                && literal.kind() == LiteralKind.NUMBER
                && NumberLiterals.isTypeSignDependent(literal.text())) {
            return Literals.convertNumber("-" + literal.text());
        }
        Expression operand = analyzeExpression(operands.getFirst());
        Expression result = FunctionRegistry.resolvePrefixOperator(symbol, operand);
        return symbol.equals("+") && BoundTrees.readsRows(operand) ? new Identity(symbol, result) : result;
    }

    private Expression resolveNullTest(NullTest test) {
        Namespace.Table table = scope.findWholeRow(test.operand(), context.references);
        List<Expression> fields = table == null ? analyzeRow(test.operand()) : readWholeRow(table);
        return Expressions.combineConjuncts(fields.stream()
                .<Expression>map(field -> test.isNegated() ? new NegatedTest(new IsNull(field)) : new IsNull(field))
                .toList());
    }

    private Expression resolveDistinctTest(DistinctTest test) {
        String symbol = ComparisonOperator.DISTINCT.getSymbol();
        Namespace.Table left = scope.findWholeRow(test.left(), context.references);
        Namespace.Table right = scope.findWholeRow(test.right(), context.references);
        if (left == null || right == null) {
            return resolveOperator(symbol, List.of(test.left(), test.right()));
        }
        // A missing row is distinct from a row of NULLs.
        return RowComparisons.compareRows(
                symbol,
                QueryNodes.concatenate(readWholeRow(left), List.of(left.rowMarker())),
                QueryNodes.concatenate(readWholeRow(right), List.of(right.rowMarker())));
    }

    private List<Expression> readWholeRow(Namespace.Table table) {
        context.references.recordWholeRow(Field.getValues(table.rowFields()));
        return Field.getValues(Field.selectVisible(table.rowFields()));
    }

    private Expression resolveBooleanTest(BooleanTest test) {
        Boolean value = test.value();
        return new TruthTest(
                analyzeCondition(value == null ? "IS UNKNOWN" : value ? "IS TRUE" : "IS FALSE", test.operand()), value);
    }

    private Expression resolveRangeTest(SqlExpression.RangeTest test) {
        List<Expression> operand = analyzeRow(test.operand());
        List<Expression> start = analyzeRowOrSubquery(test.start(), operand.size());
        Expression isAfterStart = RowComparisons.compareRows(">=", operand, start);
        if (test.operand() instanceof ParameterReference) {
            // The first comparison decides the type of the parameter.
            context.parameters.recordInferredTypes(isAfterStart);
            operand = analyzeRow(test.operand());
        }
        List<Expression> end = analyzeRowOrSubquery(test.end(), operand.size());
        Expression isInRange = new And(List.of(isAfterStart, RowComparisons.compareRows("<=", copyRow(operand), end)));
        if (!test.isSymmetric()) {
            return isInRange;
        }

        Expression isInReversedRange = new And(List.of(
                RowComparisons.compareRows(">=", copyRow(operand), copyRow(end)),
                RowComparisons.compareRows("<=", copyRow(operand), copyRow(start))));
        return new Or(List.of(isInRange, isInReversedRange));
    }

    /** PostgreSQL expands {@code BETWEEN}, and {@code IN} of rows, to comparisons that each evaluate their operands. */
    private List<Expression> copyRow(List<Expression> fields) {
        return fields.stream().map(context::copyValue).toList();
    }

    private Expression resolveInValues(InValues in) {
        List<Expression> operand = analyzeRow(in.operand());
        if (!(in.operand() instanceof RowValue)) {
            return SpecialForms.createInList(operand.getFirst(), analyzeExpressions(in.values()));
        }
        List<Expression> disjuncts = in.values().stream()
                .map(value -> RowComparisons.compareRows("=", copyRow(operand), analyzeRow(value)))
                .toList();
        return disjuncts.size() == 1 ? disjuncts.getFirst() : new Or(disjuncts);
    }

    private Expression resolveSubscript(Subscript subscript) {
        Expression container = analyzeExpression(subscript.array());
        if (container.type().kind() != TypeKind.JSONB) {
            boolean isZeroBased =
                    container.type().kind() == TypeKind.NAME || container.type().isCatalogVector();
            return FunctionRegistry.resolveFunction(
                    isZeroBased ? "vector_subscript" : "array_subscript",
                    List.of(container, analyzeIndex(subscript.index())));
        }
        Expression key =
                TypeCoercion.coerce(analyzeExpression(subscript.index()), DataType.TEXT, CoercionContext.ASSIGNMENT);
        return FunctionRegistry.resolveFunction("jsonb_extract_path", List.of(container, key));
    }

    private Expression resolveSlice(Slice slice) {
        Expression start = slice.start() == null ? Literals.createInteger(1) : analyzeIndex(slice.start());
        Expression end = slice.end() == null ? Literals.createInteger(Integer.MAX_VALUE) : analyzeIndex(slice.end());
        return FunctionRegistry.resolveFunction("array_slice", List.of(analyzeExpression(slice.array()), start, end));
    }

    private Expression analyzeIndex(SqlExpression index) {
        return TypeCoercion.coerce(analyzeExpression(index), DataType.INTEGER, CoercionContext.ASSIGNMENT);
    }

    private Expression resolveFieldSelection(FieldSelection selection) {
        Expression operand = analyzeExpression(selection.operand());
        List<Field> fields = Field.selectByName(
                operand instanceof CompositeValue composite ? composite.fields() : List.of(), selection.fieldName());
        if (fields.isEmpty()) {
            throw new SqlException(
                    SqlState.WRONG_OBJECT_TYPE,
                    "column notation .%s applied to a value that has no such field".formatted(selection.fieldName()));
        }
        return fields.getFirst().value();
    }

    private Expression resolveCollate(Collate collate) {
        if (!CODE_POINT_COLLATIONS.contains(collate.collation())) {
            throw SqlException.createUnsupported("collation \"" + collate.collation() + "\"");
        }
        Expression operand = analyzeExpression(collate.operand());
        return BoundTrees.readsRows(operand) ? new Identity(collate.collation(), operand) : operand;
    }

    private Expression resolveCase(CaseExpression choice) {
        Expression operand =
                choice.operand() == null ? null : Literals.resolveUnknown(analyzeExpression(choice.operand()));

        List<Case.Branch> branches = new ArrayList<>();
        for (WhenClause clause : choice.clauses()) {
            Expression condition = operand == null
                    ? analyzeCondition("CASE/WHEN", clause.condition())
                    : FunctionRegistry.resolveOperator(
                            "=", new CaseOperand(operand.type()), analyzeExpression(clause.condition()));
            branches.add(new Case.Branch(condition, analyzeExpression(clause.result())));
        }
        Case searched = (Case) SpecialForms.createCase(
                branches, choice.elseResult() == null ? null : analyzeExpression(choice.elseResult()));
        Expression result =
                operand == null ? searched : new SimpleCase(operand, searched.branches(), searched.otherwise());
        Clause.rejectCalls(result, "CASE", FunctionKind.SET_RETURNING);
        return result;
    }
}
