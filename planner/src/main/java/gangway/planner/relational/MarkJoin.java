package gangway.planner.relational;

import gangway.columnar.DataType;
import gangway.expression.Expression;
import gangway.expression.Expression.Comparison;
import java.util.List;
import java.util.stream.Stream;
import org.apache.calcite.plan.RelTraitSet;
import org.apache.calcite.rel.BiRel;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelWriter;
import org.apache.calcite.rel.type.RelDataType;
import org.jspecify.annotations.Nullable;

/** Emits each left row once, followed by the boolean result of {@code EXISTS} or {@code IN} over the right rows. */
public final class MarkJoin extends BiRel {
    private final Expression condition;
    private final @Nullable Comparison membershipTest;

    public MarkJoin(RelNode left, RelNode right, Expression condition, @Nullable Comparison membershipTest) {
        super(left.getCluster(), left.getCluster().traitSet(), left, right);
        this.condition = condition;
        this.membershipTest = membershipTest;
    }

    /** Returns the condition that selects the candidate right rows, over the left columns and then the right ones. */
    public Expression getCondition() {
        return condition;
    }

    /**
     * Returns the three-valued equality of {@code IN}, or null for {@code EXISTS}. Columns are numbered as in the
     * condition. Its left operand uses only left columns, and its right operand only right columns.
     */
    public @Nullable Comparison getMembershipTest() {
        return membershipTest;
    }

    @Override
    public RelNode copy(RelTraitSet traits, List<RelNode> inputs) {
        return new MarkJoin(inputs.get(0), inputs.get(1), condition, membershipTest);
    }

    @Override
    protected RelDataType deriveRowType() {
        return TypeBridge.appendColumns(left, Stream.of(DataType.BOOLEAN));
    }

    @Override
    public RelWriter explainTerms(RelWriter writer) {
        return super.explainTerms(writer)
                .item("condition", condition)
                .itemIf("membershipTest", membershipTest, membershipTest != null);
    }
}
