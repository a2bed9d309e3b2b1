package gangway.sql.analysis;

import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.Case;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expressions;
import gangway.expression.function.FunctionKind;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.function.SpecialForms;
import gangway.expression.function.TypeCoercion;
import gangway.sql.bound.BoundExpression.NullIf;
import gangway.sql.bound.BoundExpression.SetReturningCall;
import gangway.sql.syntax.SqlExpression;
import gangway.sql.syntax.SqlExpression.FunctionCall;
import gangway.sql.syntax.SqlExpression.Literal;
import gangway.sql.syntax.SqlExpression.NamedArgument;
import gangway.sql.syntax.SqlParser;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** Binds function calls. */
final class CallAnalyzer {
    private static final List<String> MAKE_INTERVAL_PARAMETERS =
            List.of("years", "months", "weeks", "days", "hours", "mins", "secs");
    private static final Set<String> RELATION_SIZE_FUNCTIONS =
            Set.of("pg_relation_size", "pg_table_size", "pg_total_relation_size");
    private static final int MAX_GROUPING_ARGUMENT_COUNT = 31;

    private final AnalysisContext context;
    private final Scope scope;
    private final ExpressionAnalyzer expressions;

    CallAnalyzer(AnalysisContext context, Scope scope) {
        this.context = context;
        this.scope = scope;
        this.expressions = new ExpressionAnalyzer(context, scope);
    }

    /** Returns the name in the registry. A schema other than a system schema stays in it, so that lookup fails. */
    static String getFunctionName(FunctionCall call) {
        String schema = call.name().getQualifier();
        return "pg_catalog".equals(schema) || "information_schema".equals(schema)
                ? call.name().getName()
                : call.name().toString();
    }

    Expression analyzeCall(FunctionCall call) {
        String name = getFunctionName(call);
        FunctionKind kind = FunctionRegistry.findKind(name).orElse(FunctionKind.SCALAR);
        if (JsonAnalyzer.buildsJson(name)) {
            return new JsonAnalyzer(context, scope).analyzeCall(name, call);
        }
        if (name.startsWith("percentile_")
                && call.isWithinGroup()
                && call.arguments().size() == 1
                && removeFloatCast(call.arguments().getFirst()) instanceof SqlExpression.ArrayValue fractions) {
            return analyzePercentiles(call, fractions.elements());
        }
        if (call.window() != null || kind == FunctionKind.AGGREGATE) {
            Scope argumentScope = call.window() == null ? scope : scope.withClause(Clause.WINDOW);
            return TypeCoercion.removeLimits(bindOperatorCall(
                    name, kind, call, new AggregateAnalyzer(context, argumentScope).analyzeArguments(call)));
        }
        if (kind == FunctionKind.WINDOW) {
            throw call.isWithinGroup()
                    ? SqlException.createUnsupported("the hypothetical-set aggregate " + name)
                    : new SqlException(
                            SqlState.WRONG_OBJECT_TYPE, "window function " + name + " requires an OVER clause");
        }
        Expression result = analyzeFunction(name, call);
        rejectAggregateClauses(name, call);
        return kind == FunctionKind.SET_RETURNING ? createSetReturningCall(result) : result;
    }

    /** Binds a call of the aggregate or window function {@code name}, with the clauses of {@code call}. */
    Expression bindOperatorCall(String name, FunctionKind kind, FunctionCall call, List<Expression> arguments) {
        if (call.window() == null) {
            return new AggregateAnalyzer(context, scope).analyzeAggregate(name, call, arguments);
        }
        scope.clause().checkAllowed(FunctionKind.WINDOW);
        return new WindowAnalyzer(context, scope.withClause(Clause.WINDOW)).analyzeCall(name, kind, call, arguments);
    }

    static void rejectAggregateClauses(String name, FunctionCall call) {
        if (call.isDistinct() || call.filter() != null || !call.orderBy().isEmpty() || call.window() != null) {
            throw new SqlException(
                    SqlState.WRONG_OBJECT_TYPE,
                    "DISTINCT, ORDER BY, FILTER or OVER specified, but " + name + " is not an aggregate function");
        }
    }

    private static SqlExpression removeFloatCast(SqlExpression expression) {
        return expression instanceof SqlExpression.TypeCast cast
                        && cast.type().name().equals("float8")
                ? cast.operand()
                : expression;
    }

    /** Returns the array of one percentile for each of {@code fractions}, which is NULL if there is no value. */
    private Expression analyzePercentiles(FunctionCall call, List<SqlExpression> fractions) {
        List<Expression> percentiles = fractions.stream()
                .map(fraction -> analyzeCall(new FunctionCall(
                        call.name(),
                        List.of(fraction),
                        call.isDistinct(),
                        call.orderBy(),
                        true,
                        call.filter(),
                        call.window(),
                        false)))
                .toList();
        checkArgumentCount(call.name().getName(), !percentiles.isEmpty());
        Expression hasValues = new Expression.Not(new Expression.IsNull(SpecialForms.createCoalesce(percentiles)));
        return SpecialForms.createCase(
                List.of(new Expression.Case.Branch(hasValues, SpecialForms.createArray(percentiles))), null);
    }

    /** The function gets the type as that of a NULL argument. */
    private Expression analyzeInputTest(String name, List<SqlExpression> arguments) {
        checkArgumentCount(name, arguments.size() == 2);
        if (!(arguments.getLast() instanceof SqlExpression.Literal typeName)
                || typeName.kind() != SqlExpression.LiteralKind.STRING) {
            throw SqlException.createUnsupported("a type name of " + name + " that is not a string literal");
        }
        DataType type = TypeNames.resolveType(SqlParser.parseTypeName(typeName.text()));
        return FunctionRegistry.resolveFunction(
                name,
                List.of(expressions.analyzeExpression(arguments.getFirst()), new Expression.Constant(null, type)));
    }

    private Expression analyzeFunction(String name, FunctionCall call) {
        if (name.equals("pg_input_is_valid")) {
            return analyzeInputTest(name, call.arguments());
        }
        if (RELATION_SIZE_FUNCTIONS.contains(name)
                && call.arguments().size() == 1
                && call.arguments().getFirst() instanceof Literal literal) {
            return expressions.applyPathSetting(
                    name,
                    FunctionRegistry.resolveFunction(
                            name,
                            List.of(expressions.analyzeExpression(
                                    new RegclassLiterals(context, scope).qualifyLiteral(literal)))));
        }
        if (!name.equals("make_interval") && call.arguments().stream().anyMatch(NamedArgument.class::isInstance)) {
            FunctionCallAnalyzer functions = new FunctionCallAnalyzer(context, scope, call);
            if (functions.hasOverloads()) {
                return functions.analyzeValue(functions.analyzeArguments());
            }
        }
        List<Expression> arguments = name.equals("make_interval")
                ? analyzeIntervalFields(call.arguments())
                : analyzeScalarArguments(name, call.arguments());
        return switch (name) {
            case "coalesce" -> {
                checkArgumentCount(name, !arguments.isEmpty());
                Expression result = SpecialForms.createCoalesce(arguments);
                Clause.rejectCalls(result, "COALESCE", FunctionKind.SET_RETURNING);
                yield result;
            }
            case "nullif" -> {
                checkArgumentCount(name, arguments.size() == 2);
                yield createNullIf(arguments.getFirst(), arguments.getLast());
            }
            case "grouping" -> {
                checkArgumentCount(name, !arguments.isEmpty() && arguments.size() <= MAX_GROUPING_ARGUMENT_COUNT);
                yield new AggregateAnalyzer(context, scope).analyzeGrouping(arguments);
            }
            case "_pg_expandarray" -> {
                checkArgumentCount(name, arguments.size() == 1);
                yield expandArray(arguments.getFirst());
            }
            case "pg_typeof" ->
                arguments.size() == 1 && Literals.isUnknown(arguments.getFirst())
                        ? new Expression.Constant("unknown", DataType.TEXT)
                        : FunctionRegistry.resolveFunction(name, arguments);
            default -> resolveCall(name, call, arguments);
        };
    }

    /** No SQL function has parameter types that a built-in function of its name accepts, so only other calls search the catalog. */
    private Expression resolveCall(String name, FunctionCall call, List<Expression> arguments) {
        try {
            Expression resolved = FunctionRegistry.resolveFunction(name, arguments);
            if (scope.isStoredText() && resolved instanceof Call builtIn) {
                StoredCommands.checkCall(
                        name,
                        builtIn,
                        /* isInCalledFunction= */ context.viewDepth == 0 && !context.functionStack.isEmpty());
            }
            return assignId(
                    scope.hasCreatorPath() && PathFunctions.hasUnqualifiedSequence(name, resolved)
                            ? PathFunctions.replaceCall(name, resolved, scope.searchPath())
                            : expressions.applyPathSetting(name, resolved),
                    call);
        } catch (SqlException exception) {
            if (exception.getState() == SqlState.UNDEFINED_FUNCTION) {
                FunctionCallAnalyzer functions = new FunctionCallAnalyzer(context, scope, call);
                if (functions.hasOverloads()) {
                    return functions.analyzeValue(arguments);
                }
            }
            throw exception;
        }
    }

    private Expression assignId(Expression resolved, FunctionCall syntax) {
        return resolved instanceof Call call && call.id() == Call.NO_ID && FunctionRegistry.isVolatileCall(call)
                ? call.withId(context.getCallId(syntax))
                : resolved;
    }

    /** Takes the coerced operands from the expansion. */
    private static Expression createNullIf(Expression left, Expression right) {
        Expression expansion = SpecialForms.createNullIf(left, right);
        List<Expression> parts = Expressions.getChildren(expansion);
        return expansion instanceof Case choice
                ? new NullIf(choice.otherwise(), ((Comparison) parts.getFirst()).right(), expansion.type())
                : new NullIf(parts.getFirst(), parts.getLast(), expansion.type());
    }

    /** A literal that fixes the scale of a numeric result stays a constant, so that the result is computed on longs. So does the name of a setting, which decides whether two calls conflict. */
    private List<Expression> analyzeScalarArguments(String name, List<SqlExpression> arguments) {
        int constantIndex = switch (name) {
            case "extract", "current_setting", "set_config" -> 0;
            case "round", "trunc" -> 1;
            default -> -1;
        };
        List<Expression> results = new ArrayList<>();
        for (SqlExpression argument : arguments) {
            results.add(
                    results.size() == constantIndex && argument instanceof Literal literal
                            ? Literals.convertLiteral(literal)
                            : expressions.analyzeExpression(argument));
        }
        return results;
    }

    private static void checkArgumentCount(String name, boolean isValid) {
        if (!isValid) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "wrong number of arguments for " + name);
        }
    }

    /** Returns all arguments of {@code make_interval}, which may be named and default to 0. */
    private List<Expression> analyzeIntervalFields(List<SqlExpression> arguments) {
        List<Expression> fields =
                new ArrayList<>(Collections.nCopies(MAKE_INTERVAL_PARAMETERS.size(), Literals.createInteger(0)));
        BitSet assigned = new BitSet();
        for (int index = 0; index < arguments.size(); index++) {
            SqlExpression argument = arguments.get(index);
            int fieldIndex =
                    argument instanceof NamedArgument named ? MAKE_INTERVAL_PARAMETERS.indexOf(named.name()) : index;
            if (fieldIndex < 0 || fieldIndex >= fields.size() || assigned.get(fieldIndex)) {
                throw new SqlException(
                        SqlState.UNDEFINED_FUNCTION,
                        "make_interval takes each of " + MAKE_INTERVAL_PARAMETERS + " at most once");
            }
            assigned.set(fieldIndex);
            fields.set(
                    fieldIndex,
                    expressions.analyzeExpression(argument instanceof NamedArgument named ? named.value() : argument));
        }
        return fields;
    }

    /** Returns the record of each element {@code x} and its subscript {@code n}. */
    private Expression expandArray(Expression array) {
        context.hasCompositeValue = true;
        return new CompositeValue(List.of(
                new Field("x", createSetReturningCall(FunctionRegistry.resolveFunction("unnest", List.of(array)))),
                new Field("n", createSetReturningCall(createSubscripts(array)))));
    }

    static Expression createSubscripts(Expression array) {
        return FunctionRegistry.resolveFunction("generate_subscripts", List.of(array, Literals.createInteger(1)));
    }

    private Expression createSetReturningCall(Expression call) {
        scope.clause().checkAllowed(FunctionKind.SET_RETURNING);
        return new SetReturningCall(call);
    }
}
