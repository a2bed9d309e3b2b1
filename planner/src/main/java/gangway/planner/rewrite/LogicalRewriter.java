package gangway.planner.rewrite;

import gangway.expression.Checkpoints;
import gangway.expression.Expression;
import gangway.expression.Expressions;
import gangway.expression.function.FunctionRegistry;
import gangway.planner.algebra.Conjuncts;
import gangway.planner.relational.RexBridge;
import java.util.List;
import java.util.function.Predicate;
import org.apache.calcite.plan.Contexts;
import org.apache.calcite.plan.RelOptRule;
import org.apache.calcite.plan.RelRule;
import org.apache.calcite.plan.hep.HepPlanner;
import org.apache.calcite.plan.hep.HepProgram;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.RelFactories;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalJoin;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.logical.LogicalUnion;
import org.apache.calcite.rel.rules.FilterJoinRule.FilterIntoJoinRule.FilterIntoJoinRuleConfig;
import org.apache.calcite.rel.rules.FilterJoinRule.JoinConditionPushRule.JoinConditionPushRuleConfig;
import org.apache.calcite.rel.rules.FilterMergeRule;
import org.apache.calcite.rel.rules.FilterProjectTransposeRule;
import org.apache.calcite.rel.rules.FilterSetOpTransposeRule;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.tools.RelBuilder;
import org.apache.calcite.tools.RelBuilderFactory;

/** Applies the logical rewrites to an analyzed tree. */
public final class LogicalRewriter {
    /** Each round carries a predicate across one more level of nested joins. */
    private static final int MAX_INFERENCE_ROUNDS = 3;

    /** Calcite's simplifier is disabled, because it does not know the semantics of our types and functions. */
    private static final RelBuilderFactory BUILDER_FACTORY =
            RelBuilder.proto(Contexts.of(RelBuilder.Config.DEFAULT.withSimplify(false), (RelFactories.FilterFactory)
                    (input, condition, _) -> Rels.createFilter(input, condition)));

    /** The rules are not taken from {@code CoreRules}, whose initializer loads all of Calcite's rules. */
    private static final HepProgram PUSHDOWN = HepProgram.builder()
            .addRuleCollection(List.of(
                    configureRule(FilterIntoJoinRuleConfig.DEFAULT, LogicalJoin.class),
                    JoinConditionPushRuleConfig.DEFAULT
                            .withRelBuilderFactory(BUILDER_FACTORY)
                            .withOperandSupplier(join -> join.operand(LogicalJoin.class)
                                    .predicate(Rels::isDeterministic)
                                    .anyInputs())
                            .toRule(),
                    configureRule(FilterMergeRule.Config.DEFAULT, LogicalFilter.class),
                    configureRule(FilterProjectTransposeRule.Config.DEFAULT, LogicalProject.class),
                    configureRule(FilterSetOpTransposeRule.Config.DEFAULT, LogicalUnion.class),
                    new FilterPushdownRule()))
            .build();

    private LogicalRewriter() {}

    /** Returns an equivalent tree in which each predicate is as close to the scans as it can be. */
    public static RelNode rewriteTree(RelNode root) {
        RelNode guarded = pushPredicates(normalizeConditions(root));
        RelNode unguarded = BarrierRules.removeUnneededBarriers(guarded);
        RelNode rel = unguarded.equals(guarded) ? guarded : pushPredicates(unguarded);
        for (int round = 0; round < MAX_INFERENCE_ROUNDS; round++) {
            RelNode inferred = PredicateInference.inferFilters(rel);
            if (inferred == null) {
                break;
            }
            rel = pushPredicates(inferred);
        }
        return rel;
    }

    private static RelNode pushPredicates(RelNode root) {
        HepPlanner planner = new HepPlanner(PUSHDOWN) {
            @Override
            public void checkCancel() {
                Checkpoints.passCheckpoint();
            }
        };
        planner.setRoot(root);
        return planner.findBestExp();
    }

    /**
     * Extracts the common factors of disjunctions, which may be join keys, and moves volatile conjuncts to a filter of
     * their own, so that the others can be pushed.
     */
    private static RelNode normalizeConditions(RelNode rel) {
        List<RelNode> inputs = rel.getInputs().stream()
                .map(LogicalRewriter::normalizeConditions)
                .toList();
        return switch (rel) {
            case LogicalFilter filter -> {
                List<Expression> conjuncts = factorConjuncts(filter.getCondition());
                RelNode filtered = Rels.addFilter(
                        inputs.getFirst(),
                        conjuncts.stream()
                                .filter(Predicate.not(FunctionRegistry::isVolatile))
                                .toList());
                yield Rels.addFilter(
                        filtered,
                        conjuncts.stream().filter(FunctionRegistry::isVolatile).toList());
            }
            case LogicalJoin join -> {
                RexNode condition =
                        RexBridge.toCondition(Expressions.combineConjuncts(factorConjuncts(join.getCondition())));
                yield join.copy(join.getTraitSet(), condition, inputs.get(0), inputs.get(1), join.getJoinType(), false);
            }
            default -> inputs.isEmpty() ? rel : rel.copy(rel.getTraitSet(), inputs);
        };
    }

    private static List<Expression> factorConjuncts(RexNode condition) {
        return Conjuncts.factorConjuncts(RexBridge.toExpression(condition));
    }

    /** Restricts a rule for a filter over {@code inputClass} to nodes without volatile expressions. */
    private static RelOptRule configureRule(RelRule.Config config, Class<? extends RelNode> inputClass) {
        return config.withRelBuilderFactory(BUILDER_FACTORY)
                .withOperandSupplier(filter -> filter.operand(LogicalFilter.class)
                        .predicate(Rels::isDeterministic)
                        .oneInput(input -> input.operand(inputClass)
                                .predicate(Rels::isDeterministic)
                                .anyInputs()))
                .toRule();
    }
}
