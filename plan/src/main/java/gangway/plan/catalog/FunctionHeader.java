package gangway.plan.catalog;

import gangway.columnar.DataType;
import gangway.columnar.SinceVersion;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a SQL function has beside the name, result columns and query of its {@link ViewDefinition}.
 *
 * @param isStrict whether a NULL argument gives NULL, or no rows, without running the query
 * @param usesCallerPath whether the query's names resolve in the search path of the calling statement, and not in its own
 * @param binding null before cluster version 2, which stored no dependencies of a function
 */
public record FunctionHeader(
        List<Parameter> parameters,
        Result result,
        boolean isStrict,
        boolean usesCallerPath,
        Volatility volatility,
        @SinceVersion(2) @Nullable Binding binding) {
    /**
     * How the function's dependencies apply.
     *
     * @param hasReturnBody whether its query calls and reads its dependencies, as that of a view does. Other tables resolve by name.
     * @param pathSetting the schemas of {@code SET search_path}, or null
     * @param resultRelation the original name of the dependency whose current columns the function returns, or null
     */
    public record Binding(
            boolean hasReturnBody,
            @Nullable List<String> pathSetting,
            @Nullable QualifiedName resultRelation) {}

    /** Precedes the expression of a {@code RETURN} body in the function's query. */
    public static final String RETURN_PREFIX = "SELECT ";

    /** {@code name} is empty if the parameter has none. {@code type} has no length, precision or scale. */
    public record Parameter(
            String name, DataType type, @Nullable String defaultSql) {}

    public enum Result {
        VALUE,
        SET_OF_VALUES,
        TABLE
    }

    /** The declaration, which only the system catalogs show. The planner derives the volatility from the query. */
    public enum Volatility {
        VOLATILE,
        STABLE,
        IMMUTABLE
    }

    /** Returns the name under which the catalog keeps one overload of the function {@code name}. */
    public static QualifiedName formatSignature(QualifiedName name, List<DataType> parameterTypes) {
        return new QualifiedName(
                name.schema(),
                parameterTypes.stream()
                        .map(DataType::toString)
                        .collect(Collectors.joining(", ", name.name() + "(", ")")));
    }

    /** The inverse of {@link #formatSignature}. The name of a relation is returned unchanged, unless it has a parenthesis. */
    public static QualifiedName removeParameterTypes(QualifiedName signature) {
        int endIndex = signature.name().lastIndexOf('(');
        return endIndex < 0
                ? signature
                : new QualifiedName(signature.schema(), signature.name().substring(0, endIndex));
    }

    public List<DataType> getParameterTypes() {
        return parameters.stream().map(Parameter::type).toList();
    }

    public FunctionHeader withParameters(List<Parameter> newParameters) {
        return new FunctionHeader(newParameters, result, isStrict, usesCallerPath, volatility, binding);
    }

    public FunctionHeader withBinding(Binding newBinding) {
        return new FunctionHeader(parameters, result, isStrict, usesCallerPath, volatility, newBinding);
    }
}
