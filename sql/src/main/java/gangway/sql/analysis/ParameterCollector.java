package gangway.sql.analysis;

import gangway.columnar.DataType;
import gangway.expression.Expression;
import gangway.expression.Expression.Parameter;
import gangway.expression.Expressions;
import gangway.expression.function.CoercionContext;
import gangway.expression.function.TypeCoercion;
import gangway.sql.analysis.LiteralBindings.LiteralParameter;
import gangway.sql.bound.BoundExpression.WindowCall;
import gangway.sql.syntax.NormalizedStatement;
import gangway.sql.syntax.SqlExpression.Literal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Infers the types of client parameters, and turns literals into parameters so that an analysis can be cached. */
final class ParameterCollector {
    /** Until {@link #renumberParameters}, the literal in slot s is the parameter with this index plus s. */
    private static final int FIRST_LITERAL_INDEX = 1 << 16;

    private final List<DataType> clientTypes;
    private final List<String> literalValues;
    private final Map<Integer, Integer> slotsByPosition = new HashMap<>();
    private final Set<Integer> parameterizedPositions = new HashSet<>();
    private final Map<LiteralParameter, Integer> literalIndexes = new LinkedHashMap<>();

    ParameterCollector(List<DataType> declaredTypes, @Nullable NormalizedStatement statement) {
        clientTypes = new ArrayList<>(declaredTypes);
        literalValues = statement == null ? List.of() : statement.literals();
        if (statement != null) {
            statement
                    .occurrences()
                    .forEach(occurrence -> slotsByPosition.put(occurrence.position(), occurrence.slot()));
        }
    }

    private ParameterCollector(List<DataType> clientTypes) {
        this.clientTypes = clientTypes;
        literalValues = List.of();
    }

    /** Returns a collector that shares the client's parameters with this one, and leaves all literals pinned. */
    ParameterCollector withoutLiterals() {
        return new ParameterCollector(clientTypes);
    }

    Parameter getClientParameter(int number) {
        while (clientTypes.size() < number) {
            clientTypes.add(DataType.UNKNOWN);
        }
        return new Parameter(number - 1, clientTypes.get(number - 1));
    }

    /** Returns the parameter for a literal of the statement's own text, or null if it must remain a constant. */
    @Nullable
    Parameter parameterizeLiteral(Literal literal, DataType type) {
        Integer slot = slotsByPosition.get(literal.position());
        if (slot == null) {
            return null;
        }
        parameterizedPositions.add(literal.position());
        return new Parameter(FIRST_LITERAL_INDEX + slot, type);
    }

    /**
     * Records the types that coercion gave to client parameters. As in PostgreSQL, the first one decides, and a window's frame comes
     * last: it counts only once it is lowered.
     */
    void recordInferredTypes(Expression expression) {
        if (clientTypes.isEmpty()) {
            return;
        }
        if (expression instanceof Parameter(int index, DataType type)
                && index < FIRST_LITERAL_INDEX
                && clientTypes.get(index).equals(DataType.UNKNOWN)) {
            clientTypes.set(index, type);
        }
        // The keys and the filter of a window call were recorded when they were analyzed.
        List<Expression> children = expression instanceof WindowCall call
                ? call.computation().arguments()
                : Expressions.getChildren(expression);
        children.forEach(this::recordInferredTypes);
    }

    /** Gives each parameter its final index and type. Call it after all types are recorded. */
    Expression renumberParameters(Expression expression) {
        return Expressions.rewriteBottomUp(
                expression, node -> node instanceof Parameter parameter ? renumberParameter(parameter) : node);
    }

    private Expression renumberParameter(Parameter parameter) {
        DataType type = resolveUnknown(parameter.type());
        if (parameter.index() < FIRST_LITERAL_INDEX) {
            return TypeCoercion.coerce(
                    new Parameter(parameter.index(), resolveUnknown(clientTypes.get(parameter.index()))),
                    type,
                    CoercionContext.EXPLICIT);
        }
        int index = literalIndexes.computeIfAbsent(
                new LiteralParameter(parameter.index() - FIRST_LITERAL_INDEX, type), _ -> literalIndexes.size());
        return new Parameter(clientTypes.size() + index, type);
    }

    List<DataType> getClientTypes() {
        return clientTypes.stream().map(ParameterCollector::resolveUnknown).toList();
    }

    LiteralBindings getLiteralBindings() {
        Map<Integer, String> pinnedValues = new HashMap<>();
        slotsByPosition.forEach((position, slot) -> {
            if (!parameterizedPositions.contains(position)) {
                pinnedValues.put(slot, literalValues.get(slot));
            }
        });
        return new LiteralBindings(List.copyOf(literalIndexes.keySet()), Map.copyOf(pinnedValues));
    }

    private static DataType resolveUnknown(DataType type) {
        return type.equals(DataType.UNKNOWN) ? DataType.TEXT : type;
    }
}
