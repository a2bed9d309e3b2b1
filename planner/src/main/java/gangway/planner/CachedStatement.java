package gangway.planner;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import gangway.columnar.Values;
import gangway.expression.Expression;
import gangway.expression.Expressions;
import gangway.expression.function.FunctionRegistry;
import gangway.plan.catalog.DataLayout;
import gangway.plan.catalog.PastTable;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.RelationResolver;
import gangway.planner.physical.PhysicalPlanner;
import gangway.planner.template.Bindings;
import gangway.planner.template.BoundPlan;
import gangway.planner.template.PlanTemplate;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNodes;
import gangway.sql.analysis.AnalyzedStatement;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An analysis and its optimized plans, which all statements with the same key and pinned literals share. */
final class CachedStatement {
    private static final long MIN_COUNTED_VALUE_BYTES = 1024;

    private final AnalyzedStatement analysis;
    private final List<Expression> boundLiterals;
    private final RecordingResolver.Lookups lookups;
    private final List<PastTable> pastTables;
    private final PlanningPool pool;
    private final int shapeHash;
    private final boolean callsCatalogFunction;
    private final Variants<PlanTemplate> colocatedTemplates = new Variants<>();
    private final Variants<PlanTemplate> fallbackTemplates = new Variants<>();

    CachedStatement(
            AnalyzedStatement analysis,
            List<Expression> boundLiterals,
            RecordingResolver.Lookups lookups,
            PlanningPool pool,
            int shapeHash) {
        this.shapeHash = shapeHash;
        this.boundLiterals = boundLiterals;
        this.analysis = analysis;
        this.lookups = lookups;
        pastTables = lookups.listPastTables();
        this.pool = pool;
        callsCatalogFunction = streamExpressions()
                // A write is analyzed on a synchronized catalog anyway, and binding it again would skip values.
                .anyMatch(value ->
                        FunctionRegistry.readsCatalog(value) || (analysis.write() == null && usesSequence(value)));
    }

    private Stream<Expression> streamExpressions() {
        return Stream.concat(
                analysis.outputs().stream(),
                QueryNodes.listNodes(analysis.tree()).stream()
                        .flatMap(node -> QueryNodes.getExpressions(node).stream()));
    }

    /** Returns the size of the copies that a plan has of the large {@code values}, beyond the first use of each parameter. */
    long estimateRepeatedBytes(List<? extends @Nullable Object> values) {
        if (Iterables.all(values, value -> Values.estimateVariableBytes(value) < MIN_COUNTED_VALUE_BYTES)) {
            return 0;
        }
        Multiset<Integer> uses = HashMultiset.create();
        streamExpressions()
                .forEach(expression -> Expressions.visitNodes(expression, node -> {
                    if (node instanceof Expression.Parameter parameter) {
                        uses.add(parameter.index());
                    }
                }));
        return uses.entrySet().stream()
                .mapToLong(use -> (use.getCount() - 1L) * Values.estimateVariableBytes(values.get(use.getElement())))
                .sum();
    }

    private static boolean usesSequence(Expression value) {
        return Expressions.containsNode(
                value,
                node -> node instanceof Expression.Call call
                        && Stream.of("nextval(", "currval(", "setval(").anyMatch(call.signature()::startsWith));
    }

    int getShapeHash() {
        return shapeHash;
    }

    boolean evaluatesOneRow() {
        return Iterables.all(
                QueryNodes.listNodes(analysis.tree()),
                node -> node instanceof QueryNode.Extend
                        || node instanceof QueryNode.Filter
                        || (node instanceof QueryNode.Rows values
                                && values.rows().size() == 1));
    }

    boolean callsCatalogFunction() {
        return callsCatalogFunction;
    }

    /** Returns the session-dependent literals whose values are part of the analysis. A shared analysis has none. */
    List<Expression> getBoundLiterals() {
        return boundLiterals;
    }

    boolean hasTimeParameter() {
        return lookups.hasTimeParameter();
    }

    List<QualifiedName> listPastNames() {
        return lookups.listPastNames();
    }

    List<PastTable> getPastTables() {
        return pastTables;
    }

    AnalyzedStatement getAnalysis() {
        return analysis;
    }

    boolean isCurrent(RelationResolver relations) {
        return lookups.areRepeatable(relations);
    }

    /** Binds a cached template that suits the values, or else a new one. */
    BoundPlan bindPlan(Bindings bindings, DataLayout layout, boolean assumesColocation) {
        return (assumesColocation ? colocatedTemplates : fallbackTemplates)
                .findOrCreate(
                        pool,
                        bindings.context(),
                        template -> template.bindIfSuitable(bindings, layout),
                        () -> PhysicalPlanner.planStatement(analysis, bindings, layout, assumesColocation),
                        template -> template.bindPlannedValues(bindings));
    }
}
