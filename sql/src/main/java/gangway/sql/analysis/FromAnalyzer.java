package gangway.sql.analysis;

import gangway.expression.Expression;
import gangway.expression.Expression.Constant;
import gangway.sql.bound.BoundItem;
import gangway.sql.syntax.FromItem;
import gangway.sql.syntax.FromItem.AliasedJoin;
import gangway.sql.syntax.FromItem.DerivedTable;
import gangway.sql.syntax.FromItem.JoinKind;
import gangway.sql.syntax.FromItem.JoinedTable;
import gangway.sql.syntax.FromItem.TableReference;
import gangway.sql.syntax.SqlExpression;
import gangway.sql.syntax.TypeName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds the items of one {@code FROM} clause. */
final class FromAnalyzer {
    private final AnalysisContext context;
    private final Scope blockScope;

    /** {@code blockScope} belongs to the block that has the clause, and has none of its names. */
    FromAnalyzer(AnalysisContext context, Scope blockScope) {
        this.context = context;
        this.blockScope = blockScope;
    }

    Source analyzeFromList(List<FromItem> items) {
        if (items.isEmpty()) {
            return new Source(new BoundItem.SingleRow(), Namespace.EMPTY);
        }
        return joinItems(analyzeItem(items.getFirst(), Namespace.EMPTY), items.subList(1, items.size()));
    }

    /** Returns the cross product of {@code first} and {@code items}. */
    Source joinItems(Source first, List<FromItem> items) {
        Source left = first;
        for (FromItem item : items) {
            Source right = analyzeItem(item, left.namespace());
            left = new Source(
                    new BoundItem.Join(JoinKind.INNER, left.item(), right.item(), Constant.TRUE),
                    left.namespace().combineWith(right.namespace()));
        }
        return left;
    }

    Source readQuery(AnalyzedQuery query, FromItem.@Nullable Alias alias) {
        int number = blockScope.block().createItemNumber();
        return Source.of(
                blockScope, number, new BoundItem.Derived(number, query.query()), query.fields(), null, "", alias);
    }

    private Source analyzeItem(FromItem item, Namespace lateralNames) {
        Scope lateralScope = blockScope.createChild(lateralNames, Clause.FROM);
        return switch (item) {
            case TableReference table ->
                AnalysisContext.locateErrors(
                        table.name().position(), () -> new TableAnalyzer(context, blockScope).analyzeReference(table));
            case FromItem.SampledTable(TableReference table, SqlExpression percentage) -> {
                Source source = analyzeItem(table, lateralNames);
                int position = percentage.position();
                SqlExpression realPercentage = new SqlExpression.TypeCast(
                        percentage, new TypeName("float4", List.of(), /* isArray= */ false, position), position);
                Expression isSampled = new ExpressionAnalyzer(context, blockScope.withClause(Clause.WHERE))
                        .analyzeExpression(
                                SqlExpression.FunctionCall.of("is_row_sampled", List.of(realPercentage), position));
                yield new Source(new BoundItem.Sampled(source.item(), isSampled), source.namespace());
            }
            case DerivedTable table ->
                readQuery(
                        new QueryAnalyzer(context)
                                .analyzeTypedQuery(table.query(), table.isLateral() ? lateralScope : blockScope),
                        table.alias());
            case FromItem.TableFunction function ->
                AnalysisContext.locateErrors(
                        function.call().position(),
                        () -> new TableFunctionAnalyzer(context, lateralScope).analyzeFunction(function));
            case AliasedJoin aliased -> {
                Source join = analyzeItem(aliased.join(), lateralNames);
                int number = blockScope.block().createItemNumber();
                yield Source.of(
                        blockScope,
                        number,
                        new BoundItem.Extended(number, join.item(), List.of()),
                        join.namespace().fields(),
                        null,
                        "",
                        aliased.alias());
            }
            case JoinedTable join -> {
                Source left = analyzeItem(join.left(), lateralNames);
                Source right = analyzeItem(join.right(), lateralNames.appendNames(left.namespace()));
                yield new JoinAnalyzer(context, blockScope).analyzeJoin(join, left, right);
            }
        };
    }
}
