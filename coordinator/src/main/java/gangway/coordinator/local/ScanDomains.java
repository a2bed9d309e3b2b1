package gangway.coordinator.local;

import gangway.columnar.ValueDomain;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNodes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Finds the values to which the filter directly above a virtual scan restricts its columns. */
final class ScanDomains {
    private ScanDomains() {}

    @SuppressWarnings("ReferenceEquality") // Two scans of one table are equal records under different filters.
    static Map<String, ValueDomain> deriveDomains(PlanNode root, PlanNode.VirtualScan scan) {
        Map<String, ValueDomain> domains = new HashMap<>();
        if (PlanNodes.findNodes(root, PlanNode.VirtualScan.class).stream()
                        .filter(other -> other == scan)
                        .count()
                == 1) {
            PlanNodes.findNodes(root, PlanNode.Filter.class).stream()
                    .filter(filter -> filter.input() == scan)
                    .forEach(filter -> addDomains(filter.condition(), scan, domains));
        }
        return domains;
    }

    static String getColumnName(PlanNode.VirtualScan scan, int columnIndex) {
        return scan.table().columns().get(scan.columnIndexes().get(columnIndex)).name();
    }

    private static void addDomains(Expression condition, PlanNode.VirtualScan scan, Map<String, ValueDomain> domains) {
        switch (condition) {
            case Expression.And and -> and.operands().forEach(operand -> addDomains(operand, scan, domains));
            case Expression.Comparison comparison
            when comparison.operator() == ComparisonOperator.EQUAL ->
                addDomains(new Expression.InList(comparison.left(), List.of(comparison.right())), scan, domains);
            case Expression.InList(Expression.ColumnReference column, List<Expression> members)
            when members.stream().allMatch(Expression.Constant.class::isInstance) -> {
                List<Object> values = members.stream()
                        .map(member -> ((Expression.Constant) member).value())
                        .filter(Objects::nonNull)
                        .toList();
                domains.put(getColumnName(scan, column.index()), new ValueDomain.AnyOf(values));
            }
            default -> {}
        }
    }
}
