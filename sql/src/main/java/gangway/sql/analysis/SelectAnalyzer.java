package gangway.sql.analysis;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Expression;
import gangway.expression.Expression.Constant;
import gangway.expression.Expressions;
import gangway.expression.function.FunctionKind;
import gangway.sql.algebra.QueryNodes;
import gangway.sql.bound.BoundExpression.AggregateCall;
import gangway.sql.bound.BoundExpression.ResultColumn;
import gangway.sql.bound.BoundExpression.SetReturningCall;
import gangway.sql.bound.BoundExpression.Sublink;
import gangway.sql.bound.BoundExpression.WindowCall;
import gangway.sql.bound.BoundTrees;
import gangway.sql.bound.QueryTree;
import gangway.sql.bound.QueryTree.Grouping;
import gangway.sql.bound.QueryTree.SortKey;
import gangway.sql.syntax.GroupingElement;
import gangway.sql.syntax.QueryBody;
import gangway.sql.syntax.SortItem;
import gangway.sql.syntax.SqlExpression.Star;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;

/** Binds one {@code SELECT}, with its clauses in PostgreSQL's order, which decides the types of parameters. */
final class SelectAnalyzer {
    private final AnalysisContext context;
    private final QueryBody.Select select;
    private final Source source;
    private final Scope scope;

    private SelectAnalyzer(AnalysisContext context, QueryBody.Select select, Source source, Scope blockScope) {
        this.context = context;
        this.select = select;
        this.source = source;
        this.scope = blockScope.createChild(source.namespace(), Clause.SELECT);
    }

    static AnalyzedQuery analyzeSelect(
            AnalysisContext context, QueryBody.Select select, List<SortItem> orderBy, Scope outerScope) {
        Scope blockScope = outerScope.createBlock(Clause.FROM, select.windows());
        Source source = new FromAnalyzer(context, blockScope).analyzeFromList(select.from());
        return new SelectAnalyzer(context, select, source, blockScope).analyzeClauses(orderBy);
    }

    private AnalyzedQuery analyzeClauses(List<SortItem> orderBy) {
        List<Field> results = analyzeSelectList();
        TargetList targetList = new TargetList(context, scope, results);
        Expression where = createAnalyzer(Clause.WHERE).analyzeCondition("WHERE", select.where());
        Expression having = createAnalyzer(Clause.HAVING).analyzeCondition("HAVING", select.having());
        List<SortKey> sortKeys = targetList.resolveOrderBy(orderBy, getSortMode());
        List<Set<Integer>> targetSets = new GroupingSets(targetList::resolveGroupKey)
                .expandClause(select.groupBy(), select.isGroupByDistinct());
        List<Integer> distinctOn = targetList.resolveDistinctOn(select.distinctOn(), sortKeys);

        // The condition is grouped and gets its window keys like a target.
        List<Expression> targets = new ArrayList<>(targetList.getValues());
        targets.add(analyzeQualify(results));
        Grouping grouping = null;
        if (!select.groupBy().isEmpty() || select.having() != null || scope.block().hasAggregates) {
            List<Integer> keyTargets =
                    targetSets.stream().flatMap(Set::stream).distinct().toList();
            grouping = new Grouping(
                    keyTargets.stream().map(targets::get).toList(),
                    targetSets.stream()
                            .<Set<Integer>>map(
                                    set -> set.stream().map(keyTargets::indexOf).collect(ImmutableSet.toImmutableSet()))
                            .toList());
            GroupedColumns columns = new GroupedColumns(scope, grouping.keys());
            for (int index = 0; index < targets.size(); index++) {
                int keyIndex = keyTargets.indexOf(index);
                targets.set(
                        index,
                        keyIndex >= 0 ? columns.readKey(keyIndex) : columns.rewriteExpression(targets.get(index)));
            }
            having = columns.rewriteExpression(having);
        }
        WindowKeys windowKeys = new WindowKeys(targets);
        targets.replaceAll(windowKeys::replaceKeys);
        Expression qualify = targets.removeLast();

        // The fields of a composite result become further results, before the other targets.
        List<Integer> keyIndexes = QueryNodes.concatenate(Lists.transform(sortKeys, SortKey::targetIndex), distinctOn);
        List<Field> fields = new ArrayList<>();
        List<Expression> hiddenResults = new ArrayList<>();
        for (int index = 0; index < results.size(); index++) {
            Expression value = AnalyzedQuery.referToResult(index, targets.get(index));
            if (targets.get(index) instanceof CompositeValue composite && !keyIndexes.contains(index)) {
                value = composite.mapChildren(field -> {
                    hiddenResults.add(field);
                    return new ResultColumn(results.size() + hiddenResults.size() - 1, field.type());
                });
                targets.set(index, new Constant(null, composite.type()));
            }
            fields.add(new Field(results.get(index).name(), value));
        }
        targets.addAll(results.size(), hiddenResults);
        IntUnaryOperator shift = index -> index < results.size() ? index : index + hiddenResults.size();
        return new AnalyzedQuery(
                new QueryTree.Select(
                        scope.block().level,
                        source.item(),
                        where,
                        grouping,
                        having,
                        qualify,
                        windowKeys.getKeys(),
                        List.copyOf(targets),
                        results.size() + hiddenResults.size(),
                        sortKeys.stream()
                                .map(key -> new SortKey(
                                        shift.applyAsInt(key.targetIndex()), key.isDescending(), key.isNullsFirst()))
                                .toList(),
                        select.isDistinct(),
                        distinctOn.stream().map(shift::applyAsInt).toList()),
                fields);
    }

    /** A name means a column of {@code FROM} or, if there is none, a result column. */
    private Expression analyzeQualify(List<Field> results) {
        if (select.qualify() == null) {
            return Constant.TRUE;
        }
        Scope qualifyScope = scope.createChild(new Namespace(List.of(), results), Clause.SELECT)
                .createChild(source.namespace(), Clause.SELECT);
        Expression condition =
                new ExpressionAnalyzer(context, qualifyScope).analyzeCondition("QUALIFY", select.qualify());
        Clause.rejectCalls(condition, "QUALIFY", FunctionKind.SET_RETURNING);
        Set<Expression> resultCalls = Sets.newIdentityHashSet();
        results.forEach(result -> Expressions.visitNodes(result.value(), node -> {
            if (node instanceof WindowCall || node instanceof SetReturningCall) {
                resultCalls.add(node);
            }
        }));
        Expressions.visitNodes(condition, node -> {
            if (node instanceof WindowCall || node instanceof AggregateCall) {
                Expressions.getChildren(node)
                        .forEach(operand ->
                                Clause.rejectCalls(operand, "the arguments of a call in QUALIFY", FunctionKind.WINDOW));
            } else if (node instanceof Sublink sublink) {
                BoundTrees.visitQuery(
                        sublink.query(),
                        inner -> {
                            if (resultCalls.contains(inner)) {
                                throw SqlException.createUnsupported(
                                        "a subquery in QUALIFY that reads the result column of a window function");
                            }
                        },
                        _ -> {});
            }
        });
        return condition;
    }

    private TargetList.SortMode getSortMode() {
        if (select.isDistinct()) {
            return TargetList.SortMode.ONLY_RESULTS;
        }
        return select.groupBy().stream().allMatch(GroupingElement.Keys.class::isInstance)
                ? TargetList.SortMode.ANY_VALUE
                : TargetList.SortMode.TYPED_RESULTS;
    }

    private ExpressionAnalyzer createAnalyzer(Clause clause) {
        return new ExpressionAnalyzer(context, scope.withClause(clause));
    }

    private List<Field> analyzeSelectList() {
        ExpressionAnalyzer expressions = createAnalyzer(Clause.SELECT);
        boolean isStatementResult = select.equals(context.resultBody);
        List<Field> fields = new ArrayList<>();
        for (QueryBody.SelectItem item : select.items()) {
            if (item.expression() instanceof Star star) {
                List<Field> columns =
                        Field.selectVisible(AnalysisContext.locateErrors(star.position(), () -> expandStar(star)));
                context.limits.countExpressions(columns.size());
                fields.addAll(columns);
            } else {
                Expression value = isStatementResult
                        ? new CastAnalyzer(expressions).analyzeForOutput(item.expression())
                        : expressions.analyzeExpression(item.expression());
                fields.add(new Field(deriveName(item), value));
            }
            TargetList.checkColumnCount(fields.size());
        }
        context.references.recordColumns(Field.getValues(fields));
        return select.isDistinct() ? Field.mapValues(fields, Literals::resolveUnknown) : fields;
    }

    private String deriveName(QueryBody.SelectItem item) {
        boolean isStoredView = scope.isInView();
        String name = context.columnNames.deriveName(item, isStoredView);
        if (context.references.isRecording() && !name.equals(context.columnNames.deriveName(item, !isStoredView))) {
            context.references.recordRequiredAlias(
                    new ReferenceRecorder.RequiredAlias(scope.view(), item.position(), name));
        }
        return name;
    }

    private List<Field> expandStar(Star star) {
        if (!star.qualifier().isEmpty()) {
            Namespace.Table table = scope.resolveTable(star.qualifier());
            context.references.recordStar(scope, star, new Namespace(List.of(table), table.fields()));
            return table.fields();
        }
        if (select.from().isEmpty()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "SELECT * with no tables specified is not valid");
        }
        context.references.recordStar(scope, star, source.namespace());
        return source.namespace().fields();
    }
}
