package gangway.sql.analysis;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Expression;
import gangway.expression.function.CoercionContext;
import gangway.expression.function.TypeCoercion;
import gangway.sql.bound.QueryTree;
import gangway.sql.syntax.QueryBody;
import gangway.sql.syntax.QueryBody.SetOperation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Binds set operations. */
final class SetOperationAnalyzer {
    private final AnalysisContext context;

    SetOperationAnalyzer(AnalysisContext context) {
        this.context = context;
    }

    AnalyzedQuery analyzeOperation(SetOperation operation, Scope scope) {
        RecursionAnalyzer recursion = context.recursions.get(operation);
        if (recursion != null) {
            return recursion.analyzeOperation(operation, scope);
        }
        List<AnalyzedQuery> inputs = new ArrayList<>();
        for (QueryBody input : operation.inputs()) {
            appendInput(operation, input, scope, inputs);
        }
        return combineInputs(operation, inputs);
    }

    /** Analyzes the next input of {@code operation}, and appends it to {@code inputs}. */
    void appendInput(SetOperation operation, QueryBody input, Scope scope, List<AnalyzedQuery> inputs) {
        inputs.add(new QueryAnalyzer(context).analyzeBody(input, List.of(), scope));
        if (inputs.getLast().fields().size() != inputs.getFirst().fields().size()) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR,
                    "each " + operation.operator() + " query must have the same number of columns");
        }
        if (context.stringFunction != null && scope.view() == null) {
            PastColumnOrder.requireAlignedInputs(
                    context,
                    operation,
                    inputs.getFirst().fields(),
                    inputs.getLast().fields());
        }
    }

    AnalyzedQuery combineInputs(SetOperation operation, List<AnalyzedQuery> inputs) {
        List<List<Expression>> rows = coerceToCommonTypes(
                operation.operator().name(), coercePrefixes(operation.operator().name(), inputs));
        rows.forEach(row -> row.forEach(context::recordCoercions));
        return AnalyzedQuery.of(
                new QueryTree.SetOperation(
                        operation.operator(),
                        operation.isAll(),
                        Streams.zip(inputs.stream().map(AnalyzedQuery::query), rows.stream(), QueryTree.Input::new)
                                .toList()),
                Field.replaceValues(inputs.getFirst().fields(), rows.getFirst()));
    }

    /** Returns the values of {@code inputs}. A chain associates to the left, so each passes through the types of the prefixes. */
    private static List<List<Expression>> coercePrefixes(String construct, List<AnalyzedQuery> inputs) {
        List<List<Expression>> rows = inputs.stream()
                .<List<Expression>>map(input -> new ArrayList<>(Field.getValues(input.fields())))
                .toList();
        for (int column = 0; column < rows.getFirst().size(); column++) {
            int columnIndex = column;
            List<Expression> values = Lists.transform(rows, row -> row.get(columnIndex));
            DataType prefixType = DataType.UNKNOWN;
            for (int index = 0; index < values.size(); index++) {
                if (Literals.isUnknown(values.get(index))) {
                    continue;
                }
                DataType type = TypeCoercion.removeModifiers(TypeCoercion.getCommonType(
                        construct, List.of(prefixType, values.get(index).type())));
                if (index > 1 && !prefixType.equals(DataType.UNKNOWN) && !type.equals(prefixType)) {
                    DataType target = TypeCoercion.getCommonTypeOf(construct, values.subList(0, index));
                    for (List<Expression> row : rows.subList(0, index)) {
                        row.set(column, TypeCoercion.coerce(row.get(column), target, CoercionContext.IMPLICIT));
                    }
                }
                prefixType = type;
            }
        }
        return rows;
    }

    static List<List<Expression>> coerceToCommonTypes(String construct, List<List<Expression>> rows) {
        List<DataType> types = IntStream.range(0, rows.getFirst().size())
                .mapToObj(index -> TypeCoercion.getCommonTypeOf(
                        construct, rows.stream().map(row -> row.get(index)).toList()))
                .toList();
        return rows.stream()
                .map(row -> IntStream.range(0, types.size())
                        .mapToObj(index ->
                                TypeCoercion.coerce(row.get(index), types.get(index), CoercionContext.IMPLICIT))
                        .toList())
                .toList();
    }
}
