package gangway.sql.analysis;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import gangway.columnar.DataType;
import gangway.expression.Expression;
import gangway.expression.Expressions;
import gangway.expression.function.CoercionContext;
import gangway.expression.function.TypeCoercion;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.RelationResolver;
import gangway.plan.catalog.TableDefinition;
import gangway.sql.algebra.NumericScales;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNodes;
import gangway.sql.algebra.SortKeyComparisons;
import gangway.sql.bound.BoundTrees;
import gangway.sql.bound.QueryTree;
import gangway.sql.lowering.LoweredQuery;
import gangway.sql.lowering.Lowering;
import gangway.sql.syntax.DataStatement;
import gangway.sql.syntax.DataStatement.Delete;
import gangway.sql.syntax.DataStatement.Insert;
import gangway.sql.syntax.DataStatement.Update;
import gangway.sql.syntax.NormalizedStatement;
import gangway.sql.syntax.Query;
import gangway.sql.syntax.QueryBody;
import gangway.sql.syntax.SchemaStatement;
import gangway.sql.syntax.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The entry point of analysis, which binds a statement, lowers the bound tree, decorrelates the operators and verifies them. */
public final class Analyzer {
    private Analyzer() {}

    /**
     * Analyzes a query, {@code INSERT}, {@code UPDATE}, {@code DELETE} or {@code MERGE}. A {@code REFRESH} gives the insertion
     * of the materialized view's new rows.
     *
     * @param normalized the normalized form of the same text, to turn its literals into parameters; or null to keep them
     *     as constants
     * @param parameterTypes the declared types of the leading parameters; {@code UNKNOWN} requests inference
     */
    public static AnalyzedStatement analyzeStatement(
            Statement statement,
            @Nullable NormalizedStatement normalized,
            List<DataType> parameterTypes,
            RelationResolver relations,
            List<String> searchPath) {
        QueryBody resultBody = statement instanceof Query query ? query.body() : null;
        AnalysisContext context = new AnalysisContext(
                resultBody, relations::findRelation, new ParameterCollector(parameterTypes, normalized));
        context.pastRelations = relations;
        context.enableFunctions(relations, searchPath);
        Scope root = Scope.createRoot(searchPath, false);
        if (statement instanceof Query query) {
            AnalyzedQuery result = new QueryAnalyzer(context).analyzeTypedQuery(query, root);
            return completeAnalysis(context, result.toInput(), Lists.transform(result.fields(), Field::name), null);
        }
        WriteAnalyzer.Result result = switch (statement) {
            case Insert insert ->
                analyzeWrite(
                        context,
                        insert.commonTables(),
                        root,
                        scope -> new WriteAnalyzer(context, scope, insert.table()).analyzeInsert(insert));
            case Update update ->
                analyzeWrite(
                        context,
                        update.commonTables(),
                        root,
                        scope ->
                                new WriteAnalyzer(context, scope, update.table().name()).analyzeUpdate(update));
            case Delete delete ->
                analyzeWrite(
                        context,
                        delete.commonTables(),
                        root,
                        scope ->
                                new WriteAnalyzer(context, scope, delete.table().name()).analyzeDelete(delete));
            case DataStatement.Merge merge ->
                analyzeWrite(
                        context,
                        merge.commonTables(),
                        root,
                        scope -> new MergeAnalyzer(context, scope, merge).analyzeMerge());
            case SchemaStatement.RefreshMaterializedView refresh ->
                new WriteAnalyzer(context, root.createBlock(Clause.FROM), refresh.name())
                        .analyzeRefresh(refresh.name(), relations);
            default -> throw new IllegalArgumentException("statement is not a query or write: " + statement.getClass());
        };
        return completeAnalysis(context, result.rows(), result.returnedNames(), result.write());
    }

    private static WriteAnalyzer.Result analyzeWrite(
            AnalysisContext context,
            List<Query.CommonTable> tables,
            Scope root,
            Function<Scope, WriteAnalyzer.Result> analysis) {
        WithClause with = new WithClause(context, tables, root);
        WriteAnalyzer.Result result = analysis.apply(with.getScope().createBlock(Clause.FROM));
        return new WriteAnalyzer.Result(
                new QueryTree.Input(
                        with.wrapQuery(result.rows().query()), result.rows().values()),
                result.write(),
                result.returnedNames());
    }

    /** Returns the default value of {@code column} as an expression of its type, which is NULL if it has none. */
    public static Expression analyzeDefault(ColumnDefinition column) {
        return Lowering.lowerValue(WriteAnalyzer.analyzeDefault(
                new AnalysisContext(null, _ -> null, new ParameterCollector(List.of(), null)), column));
    }

    /** Like the other overload, but a column of {@code table} that has a sequence gets its next value. */
    public static Expression analyzeDefault(TableDefinition table, ColumnDefinition column) {
        return Lowering.lowerValue(WriteAnalyzer.analyzeDefault(
                new AnalysisContext(null, _ -> null, new ParameterCollector(List.of(), null)), table, column));
    }

    private static OutputColumn describeReturnedColumn(TableDefinition table, String name, Expression value) {
        return value instanceof Expression.ColumnReference column
                ? new OutputColumn(
                        name,
                        value.type(),
                        table.id(),
                        table.columns().get(column.index()).id())
                : new OutputColumn(name, value.type(), 0, 0);
    }

    private static OutputColumn describeColumn(Lowering lowering, String name, Expression value) {
        Lowering.StoredColumn stored = lowering.findStoredColumn(value);
        return new OutputColumn(
                name, value.type(), stored == null ? 0 : stored.tableId(), stored == null ? 0 : stored.columnId());
    }

    private static AnalyzedStatement completeAnalysis(
            AnalysisContext context,
            QueryTree.Input rows,
            List<String> columnNames,
            AnalyzedStatement.@Nullable Write write) {
        if (context.hasCompositeValue) {
            BoundTrees.visitQuery(rows.query(), CompositeValue::rejectNode, _ -> {});
            rows.values().forEach(value -> Expressions.visitNodes(value, CompositeValue::rejectNode));
        }
        Lowering lowering = new Lowering(context.limits);
        LoweredQuery lowered = lowering.decorrelateStatement(lowering.lowerStatement(rows, write == null));
        QueryNode tree = lowered.node();
        List<Expression> outputs =
                write == null ? Lists.transform(lowered.columns(), Analyzer::convertFunctionOid) : lowered.columns();
        ParameterCollector parameters = context.parameters;
        List<Expression> expressions = new ArrayList<>(outputs);
        QueryNodes.listNodes(tree).forEach(node -> expressions.addAll(QueryNodes.getExpressions(node)));
        expressions.forEach(parameters::recordInferredTypes);

        NumericScales scales = new NumericScales(lowering.getAllocator());
        QueryNode finalTree = new SortKeyComparisons(lowering.getAllocator())
                .rewriteNode(scales.rewriteNode(QueryNodes.mapAllExpressions(tree, parameters::renumberParameters)));
        List<Expression> finalOutputs = outputs.stream()
                .map(parameters::renumberParameters)
                .map(scales::rewriteOutput)
                .map(SortKeyComparisons::rewriteExpression)
                .toList();
        AnalyzedStatement.Write finalWrite = write == null
                ? null
                : write.withRowLogic(write.rowLogic()
                        .mapExpressions(context::recordCoercions)
                        .mapExpressions(
                                value -> RowLogicAnalyzer.applyFinalRewrites(parameters.renumberParameters(value))));
        return new AnalyzedStatement(
                finalTree,
                finalOutputs,
                Streams.zip(
                                columnNames.stream(),
                                (finalWrite == null
                                                ? finalOutputs
                                                : finalWrite.rowLogic().returnedValues())
                                        .stream(),
                                (name, value) -> finalWrite == null
                                        ? describeColumn(lowering, name, value)
                                        : describeReturnedColumn(finalWrite.table(), name, value))
                        .toList(),
                parameters.getClientTypes(),
                parameters.getLiteralBindings(),
                List.copyOf(context.readRelations),
                lowering.getNodeCount(),
                finalWrite,
                lowering.findRefusals(lowered));
    }

    /** A client receives a function's name, not its oid. */
    private static Expression convertFunctionOid(Expression value) {
        return value.type().equals(DataType.REGPROC)
                ? TypeCoercion.coerce(value, DataType.TEXT, CoercionContext.ASSIGNMENT)
                : value;
    }
}
