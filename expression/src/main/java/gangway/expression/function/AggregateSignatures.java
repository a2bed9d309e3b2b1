package gangway.expression.function;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.expression.AggregateFunction;
import gangway.expression.Expression;
import gangway.expression.WindowFunction;
import gangway.expression.library.FunctionSignature;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** The names and signatures of the aggregate and window functions. */
final class AggregateSignatures {
    private static final ImmutableMap<String, AggregateFunction> AGGREGATES_BY_NAME =
            ImmutableMap.<String, AggregateFunction>builder()
                    .putAll(indexByName(AggregateFunction.values()))
                    .put("every", AggregateFunction.BOOL_AND)
                    .put("variance", AggregateFunction.VAR_SAMP)
                    .put("stddev", AggregateFunction.STDDEV_SAMP)
                    .buildOrThrow();
    private static final ImmutableMap<String, WindowFunction> WINDOW_FUNCTIONS_BY_NAME = ImmutableMap.copyOf(
            Maps.filterValues(indexByName(WindowFunction.values()), function -> !function.ignoresNulls()));

    private AggregateSignatures() {}

    static Optional<AggregateFunction> findAggregate(String name) {
        return Optional.ofNullable(AGGREGATES_BY_NAME.get(name));
    }

    static Optional<WindowFunction> findWindowFunction(String name) {
        return Optional.ofNullable(WINDOW_FUNCTIONS_BY_NAME.get(name));
    }

    static ImmutableListMultimap<String, FunctionSignature> listOverloads() {
        ImmutableListMultimap.Builder<String, FunctionSignature> overloads = ImmutableListMultimap.builder();
        AGGREGATES_BY_NAME.forEach((name, function) -> overloads.putAll(name, getOverloads(function)));
        WINDOW_FUNCTIONS_BY_NAME.forEach((name, function) -> overloads.putAll(name, getOverloads(function)));
        return overloads.build();
    }

    static List<FunctionSignature> getOverloads(AggregateFunction function) {
        return switch (function) {
            case COUNT -> parseOverloads("(any?) int8");
            case APPROX_COUNT_DISTINCT -> parseOverloads("(any) int8");
            case SUM ->
                parseOverloads(
                        "(int2) int8",
                        "(int4) int8",
                        "(int8) numeric",
                        "(numeric) numeric",
                        "(float4) float4",
                        "(float8) float8",
                        "(interval) interval");
            case AVG ->
                parseOverloads(
                        "(int2) numeric",
                        "(int4) numeric",
                        "(int8) numeric",
                        "(numeric) numeric",
                        "(float8) float8",
                        "(interval) interval");
            case MIN, MAX, ANY_VALUE, MODE -> parseOverloads("(anyelement) anyelement");
            case BOOL_AND, BOOL_OR -> parseOverloads("(bool) bool");
            case BIT_AND, BIT_OR, BIT_XOR -> parseOverloads("(int2) int2", "(int4) int4", "(int8) int8");
            case VAR_SAMP, VAR_POP, STDDEV_SAMP, STDDEV_POP ->
                parseOverloads(
                        "(int2) numeric", "(int4) numeric", "(int8) numeric", "(numeric) numeric", "(float8) float8");
            case REGR_COUNT -> parseOverloads("(float8,float8) int8");
            case CORR,
                    COVAR_POP,
                    COVAR_SAMP,
                    REGR_AVGX,
                    REGR_AVGY,
                    REGR_INTERCEPT,
                    REGR_R2,
                    REGR_SLOPE,
                    REGR_SXX,
                    REGR_SXY,
                    REGR_SYY -> parseOverloads("(float8,float8) float8");
            case GANGWAY_STATISTICS -> parseOverloads("(anyelement) text");
            case STRING_AGG -> parseOverloads("(text,text) text");
            case ARRAY_AGG -> parseOverloads("(anyelement) anyarray");
            case PERCENTILE_CONT -> parseOverloads("(float8,float8) float8", "(interval,float8) interval");
            case PERCENTILE_DISC -> parseOverloads("(anyelement,float8) anyelement");
        };
    }

    static List<FunctionSignature> getOverloads(WindowFunction function) {
        return switch (function) {
            case ROW_NUMBER, RANK, DENSE_RANK -> parseOverloads("() int8");
            case PERCENT_RANK, CUME_DIST -> parseOverloads("() float8");
            case NTILE -> parseOverloads("(int4) int4");
            case LAG, LEAD, LAG_IGNORE_NULLS, LEAD_IGNORE_NULLS ->
                parseOverloads("(anyelement,int4?,anyelement?) anyelement");
            case FIRST_VALUE, LAST_VALUE, FIRST_VALUE_IGNORE_NULLS, LAST_VALUE_IGNORE_NULLS ->
                parseOverloads("(anyelement) anyelement");
            case NTH_VALUE, NTH_VALUE_IGNORE_NULLS -> parseOverloads("(anyelement,int4) anyelement");
        };
    }

    /** Applies the rules that a declaration cannot express: a sum's scale, and numeric input for a variance. */
    static ResolvedCall<AggregateFunction> refineCall(
            AggregateFunction function, List<Expression> arguments, DataType type) {
        if (type.kind() == TypeKind.VARCHAR
                && (function == AggregateFunction.MIN || function == AggregateFunction.MAX)) {
            return new ResolvedCall<>(
                    function, List.of(TypeCoercion.coerceToKind(arguments.getFirst(), DataType.TEXT)), DataType.TEXT);
        }
        if (type.kind() != TypeKind.NUMERIC) {
            return new ResolvedCall<>(function, arguments, type);
        }
        Expression numeric = TypeCoercion.coerceToKind(arguments.getFirst(), DataType.NUMERIC);
        return switch (function) {
            case SUM ->
                new ResolvedCall<>(
                        function,
                        arguments,
                        DataType.ofNumeric(DataType.UNSPECIFIED, numeric.type().scale()));
            case VAR_SAMP, VAR_POP, STDDEV_SAMP, STDDEV_POP -> new ResolvedCall<>(function, List.of(numeric), type);
            default -> new ResolvedCall<>(function, arguments, type);
        };
    }

    private static List<FunctionSignature> parseOverloads(String... declarations) {
        return Arrays.stream(declarations)
                .map(FunctionSignature::parseDeclaration)
                .toList();
    }

    private static <F extends Enum<F>> ImmutableMap<String, F> indexByName(F[] functions) {
        return Maps.uniqueIndex(Arrays.asList(functions), function -> Ascii.toLowerCase(function.name()));
    }
}
