package gangway.expression.function;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import gangway.columnar.ClusterVersion;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.expression.AggregateFunction;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expressions;
import gangway.expression.Volatility;
import gangway.expression.WindowFunction;
import gangway.expression.kernel.Casts;
import gangway.expression.library.DeclaredType;
import gangway.expression.library.FunctionCatalog;
import gangway.expression.library.FunctionDefinition;
import gangway.expression.library.FunctionSignature;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Resolves calls by name. Errors are 42883 (no such overload) and 42725 (ambiguous), without a position. */
public final class FunctionRegistry {
    /** Built on first use, which on a worker is rarely ever: evaluation looks definitions up by signature. */
    private static final class NameIndex {
        static final ImmutableListMultimap<String, FunctionSignature> OVERLOADS = Multimaps.index(
                Lists.transform(FunctionCatalog.getAllDefinitions(), FunctionDefinition::getSignature),
                FunctionSignature::name);
    }

    /** These are not functions in PostgreSQL, so their results keep the modifiers that their arguments have in common. */
    private static final Set<String> MODIFIER_PRESERVING_FORMS =
            Set.of("array", "array_subscript", "array_slice", "greatest", "least");

    private FunctionRegistry() {}

    /** Returns the overloads of all kinds of function by name, without operators and ordinality variants. */
    public static ImmutableListMultimap<String, FunctionSignature> listOverloads() {
        return ImmutableListMultimap.<String, FunctionSignature>builder()
                .putAll(Multimaps.filterKeys(
                        NameIndex.OVERLOADS,
                        name -> Ascii.isLowerCase(name.charAt(0))
                                && !name.endsWith(FunctionDefinition.ORDINALITY_SUFFIX)))
                .putAll(AggregateSignatures.listOverloads())
                .build();
    }

    /** Returns the kind of the functions with the lower-case, unqualified {@code name}. */
    public static Optional<FunctionKind> findKind(String name) {
        List<FunctionSignature> overloads = listActiveOverloads(name);
        if (!overloads.isEmpty()) {
            return Optional.of(
                    FunctionCatalog.getDefinition(overloads.getFirst().id()).returnsSet()
                            ? FunctionKind.SET_RETURNING
                            : FunctionKind.SCALAR);
        }
        return AggregateSignatures.findAggregate(name)
                .map(_ -> FunctionKind.AGGREGATE)
                .or(() -> AggregateSignatures.findWindowFunction(name).map(_ -> FunctionKind.WINDOW))
                .or(() -> findCastTarget(name).map(_ -> FunctionKind.SCALAR));
    }

    /**
     * Resolves a scalar or set-returning function; the latter always gives a {@link Call}. SQL's special syntax maps
     * to PostgreSQL's names: {@code extract(text, x)}, {@code substring}, {@code position(string, substring)},
     * {@code overlay}, {@code btrim}, {@code timezone(zone, x)}, {@code like_escape}, {@code similar_to_escape},
     * {@code overlaps}, {@code greatest} and {@code least}. Keywords such as {@code current_date} are functions without
     * arguments, and subscripts are {@code array_subscript(array, index)} and {@code array_slice(array, from, to)}.
     */
    public static Expression resolveFunction(String name, List<Expression> arguments) {
        if (name.equals("nullif") && arguments.size() == 2) {
            return SpecialForms.createNullIf(arguments.get(0), arguments.get(1));
        }
        if (name.equals("greatest") || name.equals("least")) {
            // Throws 42804 for mismatched arguments, where overload resolution would throw 42883.
            DataType _ = TypeCoercion.getCommonTypeOf(Ascii.toUpperCase(name), arguments);
        }
        if (name.equals("unnest")
                && arguments.size() == 1
                && arguments.getFirst().type().kind() == TypeKind.ARRAY) {
            // A set-returning call cannot be enclosed in a cast.
            return resolveCall(name, false, List.of(TypeCoercion.removeLimits(arguments.getFirst())));
        }
        Optional<DataType> castTarget = findCastTarget(name)
                .filter(target -> arguments.size() == 1
                        && TypeCoercion.canCoerce(arguments.getFirst().type(), target, CoercionContext.EXPLICIT));
        return castTarget.isPresent()
                ? TypeCoercion.coerce(arguments.getFirst(), castTarget.get(), CoercionContext.EXPLICIT)
                : resolveCall(name, false, arguments);
    }

    /** Returns the one of {@code typesByOverload} that a call with {@code arguments} means, or throws 42883 or 42725. */
    public static <T> ResolvedCall<T> chooseOverload(
            String name, Map<T, List<DataType>> typesByOverload, List<Expression> arguments) {
        List<T> overloads = List.copyOf(typesByOverload.keySet());
        List<FunctionSignature> signatures = Streams.mapWithIndex(
                        typesByOverload.values().stream(),
                        (types, index) -> new FunctionSignature(
                                Long.toString(index),
                                name,
                                types.stream()
                                        .<DeclaredType>map(DeclaredType.Concrete::new)
                                        .toList(),
                                types.size(),
                                false,
                                new DeclaredType.Concrete(DataType.UNKNOWN)))
                .toList();
        ResolvedCall<FunctionSignature> call = new OverloadResolver(name, false, arguments).resolveCall(signatures);
        return new ResolvedCall<>(overloads.get(signatures.indexOf(call.function())), call.arguments(), call.type());
    }

    /** Returns whether a built-in function or special form would take an unqualified call with arguments of {@code types}. */
    public static boolean acceptsCall(String name, List<DataType> types) {
        if (findKind(name).orElse(FunctionKind.SCALAR) != FunctionKind.SCALAR
                || Set.of("coalesce", "grouping").contains(name)) {
            return true;
        }
        try {
            var _ = resolveFunction(
                    name,
                    types.stream()
                            .<Expression>map(type -> new Expression.Constant(null, type))
                            .toList());
            return true;
        } catch (SqlException exception) {
            return exception.getState() != SqlState.UNDEFINED_FUNCTION;
        }
    }

    /** Returns a set-returning call that numbers the rows of the set-returning function {@code name} from 1. */
    public static Expression resolveOrdinality(String name, List<Expression> arguments) {
        return resolveCall(name + FunctionDefinition.ORDINALITY_SUFFIX, false, arguments);
    }

    /** Resolves a binary operator such as + or ~~. Any {@link ComparisonOperator} symbol gives a {@link Comparison}. */
    public static Expression resolveOperator(String symbol, Expression left, Expression right) {
        ComparisonOperator operator = ComparisonOperator.findBySymbol(symbol).orElse(null);
        if (operator == null) {
            return resolveCall(symbol, true, List.of(left, right));
        }
        DataType type = ComparisonTypes.getComparisonType(operator.isStrict() ? symbol : "=", left, right);

        return new Comparison(
                operator, ComparisonTypes.coerceToFamily(left, type), ComparisonTypes.coerceToFamily(right, type));
    }

    public static Expression resolvePrefixOperator(String symbol, Expression operand) {
        return resolveCall(symbol, true, List.of(operand));
    }

    /** Resolves an aggregate, with the arguments in the order that {@link AggregateFunction} states. */
    public static ResolvedCall<AggregateFunction> resolveAggregate(String name, List<Expression> arguments) {
        OverloadResolver resolver = new OverloadResolver(name, false, arguments);
        AggregateFunction function =
                AggregateSignatures.findAggregate(name).orElseThrow(resolver::createUndefinedError);
        ResolvedCall<FunctionSignature> call = resolver.resolveCall(AggregateSignatures.getOverloads(function));
        return AggregateSignatures.refineCall(function, call.arguments(), call.type());
    }

    public static ResolvedCall<WindowFunction> resolveWindowFunction(String name, List<Expression> arguments) {
        OverloadResolver resolver = new OverloadResolver(name, false, arguments);
        WindowFunction function =
                AggregateSignatures.findWindowFunction(name).orElseThrow(resolver::createUndefinedError);
        ResolvedCall<FunctionSignature> call = resolver.resolveCall(AggregateSignatures.getOverloads(function));
        return new ResolvedCall<>(function, call.arguments(), call.type());
    }

    /** Returns whether {@code expression} calls a volatile function. */
    public static boolean isVolatile(Expression expression) {
        return Expressions.containsNode(
                expression,
                node -> node instanceof Expression.Variable || (node instanceof Call call && isVolatileCall(call)));
    }

    /** Returns whether the function of {@code call} itself is volatile, whatever its arguments. */
    public static boolean isVolatileCall(Call call) {
        return FunctionCatalog.getDefinition(call.signature()).getVolatility() == Volatility.VOLATILE;
    }

    /** Returns whether {@code expression} looks up a relation, schema, role or privilege. */
    public static boolean readsCatalog(Expression expression) {
        return Expressions.containsNode(
                expression,
                node -> node instanceof Call call
                        && FunctionCatalog.getDefinition(call.signature()).readsCatalog());
    }

    /** Returns whether {@code expression} calls a function that a worker cannot evaluate. */
    public static boolean callsServer(Expression expression) {
        return Expressions.containsNode(
                expression,
                node -> node instanceof Call call
                        && FunctionCatalog.getDefinition(call.signature()).callsServer());
    }

    /** Returns whether {@code expression} depends on its columns alone, and on no setting or clock. */
    public static boolean isImmutable(Expression expression) {
        return !Expressions.containsNode(expression, node -> switch (node) {
            case Call call -> FunctionCatalog.getDefinition(call.signature()).getVolatility() != Volatility.IMMUTABLE;
            // The text form of a value can depend on the session's styles.
            case Expression.Cast(Expression operand, DataType type, boolean _) ->
                Casts.isString(operand.type().kind()) != Casts.isString(type.kind())
                        || type.kind() == TypeKind.ARRAY
                        || Casts.getVolatility(operand.type(), type) != Volatility.IMMUTABLE;
            case Expression.ArrayComparison _, Expression.Variable _ -> true;
            default -> false;
        });
    }

    /**
     * Returns whether {@code expression} may read the statement's time, its session or the server, beyond the time zone and the text
     * styles. A cast from text does, because the text may be {@code 'today'}.
     */
    public static boolean readsStatementState(Expression expression) {
        return Expressions.containsNode(expression, node -> switch (node) {
            case Call call -> FunctionCatalog.getDefinition(call.signature()).readsStatementState();
            case Expression.Cast(Expression operand, DataType type, boolean _) ->
                Casts.parsesDateTime(operand.type(), type);
            default -> false;
        });
    }

    /** Returns whether {@code call} itself changes the state of a session or of the cluster. */
    public static boolean hasSideEffect(Call call) {
        return FunctionCatalog.getDefinition(call.signature()).hasSideEffect();
    }

    public static boolean containsSideEffect(Expression expression) {
        return Expressions.containsNode(expression, node -> node instanceof Call call && hasSideEffect(call));
    }

    /** Returns whether {@code call} is NULL whenever one of its arguments is. */
    public static boolean isStrict(Call call) {
        return FunctionCatalog.getDefinition(call.signature()).isStrict();
    }

    private static Expression resolveCall(String name, boolean isOperator, List<Expression> arguments) {
        ResolvedCall<FunctionSignature> call =
                new OverloadResolver(name, isOperator, arguments).resolveCall(listActiveOverloads(name));
        FunctionDefinition definition =
                FunctionCatalog.getDefinition(call.function().id());
        Expression result = definition.createCall(call.arguments(), call.type());
        return definition.returnsSet() || MODIFIER_PRESERVING_FORMS.contains(name)
                ? result
                : TypeCoercion.removeLimits(result);
    }

    private static List<FunctionSignature> listActiveOverloads(String name) {
        return NameIndex.OVERLOADS.get(name).stream()
                .filter(overload -> ClusterVersion.isActive(
                        FunctionCatalog.getDefinition(overload.id()).getClusterVersion()))
                .toList();
    }

    /** Returns the target of a function-style cast such as {@code date(x)}. */
    private static Optional<DataType> findCastTarget(String name) {
        return Arrays.stream(TypeKind.values())
                .filter(kind -> kind.getArrayOid() != 0 && kind.getCatalogName().equals(name))
                .findFirst()
                .map(DataType::of);
    }
}
