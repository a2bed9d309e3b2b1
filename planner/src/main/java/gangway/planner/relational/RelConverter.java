package gangway.planner.relational;

import static gangway.planner.algebra.QueryNodes.concatenate;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expression.Constant;
import gangway.expression.Expressions;
import gangway.plan.node.SortKey;
import gangway.plan.node.WindowCall;
import gangway.planner.algebra.Definition;
import gangway.planner.algebra.QueryNode;
import gangway.planner.algebra.QueryNode.Aggregate;
import gangway.planner.algebra.QueryNode.Expand;
import gangway.planner.algebra.QueryNode.Extend;
import gangway.planner.algebra.QueryNode.Filter;
import gangway.planner.algebra.QueryNode.Generate;
import gangway.planner.algebra.QueryNode.Join;
import gangway.planner.algebra.QueryNode.Mark;
import gangway.planner.algebra.QueryNode.Recursion;
import gangway.planner.algebra.QueryNode.Rows;
import gangway.planner.algebra.QueryNode.Scan;
import gangway.planner.algebra.QueryNode.Sort;
import gangway.planner.algebra.QueryNode.Union;
import gangway.planner.algebra.QueryNode.Window;
import gangway.planner.algebra.QueryNode.WorkTable;
import gangway.planner.algebra.QueryNodes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.plan.hep.HepPlanner;
import org.apache.calcite.plan.hep.HepProgram;
import org.apache.calcite.rel.RelCollation;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.logical.LogicalAggregate;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalJoin;
import org.apache.calcite.rel.logical.LogicalSort;
import org.apache.calcite.rel.logical.LogicalUnion;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.util.ImmutableBitSet;

/** Converts the analyzer's algebra to Calcite's: it replaces column ids by positions, and omits unused columns. */
public final class RelConverter {
    private final RelOptCluster cluster =
            RelOptCluster.create(new HepPlanner(HepProgram.builder().build()), RexBridge.REX_BUILDER);

    private final Map<Integer, SharedQuery> pendingQueries = new HashMap<>();
    private final Map<Integer, RelNode> convertedQueries = new HashMap<>();

    /** A shared query, and the positions of the output columns that its references use. */
    private record SharedQuery(QueryNode.Shared node, int nodeCount, List<Integer> positions) {}

    private RelConverter() {}

    /** Returns a tree, in a new cluster, with one column for each of {@code outputs}. */
    public static RelNode convertQuery(QueryNode tree, List<Expression> outputs) {
        RelConverter converter = new RelConverter();
        RelNode rel = converter.convertProjection(tree, outputs);
        converter.convertSharedQueries();
        return rel;
    }

    /** Converts the largest query first, because it may hold further references to the others. */
    private void convertSharedQueries() {
        while (!pendingQueries.isEmpty()) {
            SharedQuery shared =
                    Collections.max(pendingQueries.values(), Comparator.comparingInt(SharedQuery::nodeCount));
            pendingQueries.remove(shared.node.id());
            List<ColumnReference> columns = QueryNodes.getOutputColumns(shared.node);
            convertedQueries.put(
                    shared.node.id(),
                    convertProjection(shared.node.query(), Lists.transform(shared.positions, columns::get)));
        }
    }

    private ConvertedRel convertReference(QueryNode.Shared node, BitSet requiredIds) {
        List<Integer> positions = pendingQueries.computeIfAbsent(
                        node.id(),
                        _ -> new SharedQuery(node, QueryNodes.listNodes(node).size(), new ArrayList<>()))
                .positions;
        List<ColumnReference> allColumns = QueryNodes.getOutputColumns(node);
        List<ColumnReference> columns = allColumns.stream()
                .filter(column -> requiredIds.get(column.index()))
                .toList();
        List<Integer> fields = new ArrayList<>();
        for (int position : Lists.transform(columns, allColumns::indexOf)) {
            if (!positions.contains(position)) {
                positions.add(position);
            }
            fields.add(positions.indexOf(position));
        }
        return new ConvertedRel(
                new SharedRel(
                        cluster,
                        node.id(),
                        () -> requireNonNull(convertedQueries.get(node.id())),
                        fields,
                        Lists.transform(columns, Expression::type)),
                columns);
    }

    private RelNode convertProjection(QueryNode node, List<Expression> outputs) {
        BitSet requiredIds = new BitSet();
        outputs.forEach(output -> requiredIds.or(Expressions.getColumnIndexes(output)));
        return convertNode(node, requiredIds).projectExpressions(outputs);
    }

    private ConvertedRel convertNode(QueryNode unpruned, BitSet requiredIds) {
        QueryNode node = pruneColumns(unpruned, requiredIds);
        BitSet inputIds = QueryNodes.getUsedIds(node);
        if (!(node instanceof Aggregate)) {
            inputIds.or(requiredIds);
        }
        return switch (node) {
            case Scan scan ->
                new ConvertedRel(new GangwayTableScan(cluster, scan.table(), scan.definitions()), scan.columns());
            case Rows rows ->
                new ConvertedRel(
                        new ExpressionValues(
                                cluster,
                                rows.columns().stream().map(Expression::type).toList(),
                                rows.rows()),
                        rows.columns());
            case QueryNode.Unary unary -> convertUnary(unary, convertNode(unary.input(), inputIds), requiredIds);
            case Join join ->
                convertJoin(join, convertNode(join.left(), inputIds), convertNode(join.right(), inputIds));
            case Mark mark ->
                convertMark(mark, convertNode(mark.left(), inputIds), convertNode(mark.right(), inputIds));
            case QueryNode.Shared shared -> convertReference(shared, requiredIds);
            case Union union -> new ConvertedRel(LogicalUnion.create(convertBranches(union), true), union.columns());
            case Recursion(int id, Union terms, boolean isDistinct) -> {
                List<RelNode> inputs = convertBranches(terms);
                yield new ConvertedRel(
                        new RecursionRel(id, inputs.getFirst(), inputs.getLast(), isDistinct), terms.columns());
            }
            case WorkTable(int id, List<ColumnReference> columns) ->
                new ConvertedRel(
                        new WorkTableRel(
                                cluster,
                                id,
                                columns.stream().map(Expression::type).toList()),
                        columns);
        };
    }

    private List<RelNode> convertBranches(Union union) {
        List<RelNode> inputs = new ArrayList<>();
        for (int index = 0; index < union.inputs().size(); index++) {
            inputs.add(convertProjection(union.inputs().get(index), union.rows().get(index)));
        }
        return inputs;
    }

    private static QueryNode pruneColumns(QueryNode node, BitSet requiredIds) {
        List<ColumnReference> definedColumns = QueryNodes.getDefinedColumns(node);
        int[] indexes = IntStream.range(0, definedColumns.size())
                .filter(index -> requiredIds.get(definedColumns.get(index).index()))
                .toArray();
        List<ColumnReference> columns = selectElements(definedColumns, indexes);
        UnaryOperator<List<List<Expression>>> rowPruner =
                rows -> rows.stream().map(row -> selectElements(row, indexes)).toList();
        return switch (node) {
            case Scan scan -> new Scan(scan.table(), selectElements(scan.definitions(), indexes), columns);
            case Rows rows -> new Rows(columns, rowPruner.apply(rows.rows()));
            case Union union -> new Union(union.inputs(), columns, rowPruner.apply(union.rows()));
            case Extend extend ->
                columns.isEmpty()
                        ? pruneColumns(extend.input(), requiredIds)
                        : new Extend(extend.input(), selectElements(extend.definitions(), indexes));
            case Window window ->
                columns.isEmpty()
                        ? pruneColumns(window.input(), requiredIds)
                        : new Window(
                                window.input(),
                                window.partitionBy(),
                                window.orderBy(),
                                selectElements(window.functions(), indexes));
            case Aggregate aggregate
            when aggregate.keys().isEmpty() && columns.isEmpty() -> QueryNodes.createSingleRow();
            case Aggregate aggregate ->
                new Aggregate(
                        aggregate.input(),
                        aggregate.keys(),
                        aggregate.aggregates().stream()
                                .filter(call -> requiredIds.get(call.column().index()))
                                .toList());
            case Filter _, Generate _, Expand _, Sort _, Join _, Mark _, Recursion _, WorkTable _, QueryNode.Shared _ ->
                node;
        };
    }

    private static <T> List<T> selectElements(List<T> elements, int[] indexes) {
        return Arrays.stream(indexes).mapToObj(elements::get).toList();
    }

    private ConvertedRel convertUnary(QueryNode.Unary node, ConvertedRel input, BitSet requiredIds) {
        UnaryOperator<Expression> resolver = ConvertedRel.createResolver(input.columns());
        List<ColumnReference> retained = input.columns().stream()
                .filter(column -> column.index() >= 0 && requiredIds.get(column.index()))
                .toList();
        List<ColumnReference> defined = QueryNodes.getDefinedColumns(node);
        return switch (node) {
            case Filter filter ->
                new ConvertedRel(
                        new LogicalFilter(
                                cluster,
                                cluster.traitSet(),
                                input.rel(),
                                RexBridge.toCondition(resolver.apply(filter.condition())),
                                ImmutableSet.of()),
                        input.columns());
            case Extend extend ->
                new ConvertedRel(
                        input.projectExpressions(concatenate(retained, QueryNodes.getExpressions(extend))),
                        concatenate(retained, defined));
            case Generate generate -> {
                List<Call> calls = generate.calls().stream()
                        .map(call -> (Call) resolver.apply(call.value()))
                        .toList();
                yield new ConvertedRel(new ProjectSetRel(input.rel(), calls), concatenate(input.columns(), defined));
            }
            case Expand expand -> {
                List<List<Expression>> projections = expand.rows().stream()
                        .map(row -> Stream.concat(retained.stream(), row.stream())
                                .map(resolver)
                                .toList())
                        .toList();
                yield new ConvertedRel(new ExpandRel(input.rel(), projections), concatenate(retained, defined));
            }
            case Aggregate aggregate -> convertAggregate(aggregate, input);
            case Window window -> convertWindow(window, input, retained);
            case Sort sort -> convertSort(sort, input, retained);
        };
    }

    private static ConvertedRel convertAggregate(Aggregate aggregate, ConvertedRel input) {
        OperandProjection operands = new OperandProjection(input, List.of());
        List<ColumnReference> keyColumns = new ArrayList<>();
        List<Expression> outputs = new ArrayList<>();
        for (Definition<Expression> key : aggregate.keys()) {
            // Keys with equal values share one group column.
            int index = operands.addOperand(key.value());
            if (index == keyColumns.size()) {
                keyColumns.add(key.column());
            }
            outputs.add(keyColumns.get(index));
        }
        var calls = aggregate.aggregates().stream()
                .map(call -> RexBridge.toCalciteCall(operands.addAggregate(call.value())))
                .toList();
        RelNode rel = LogicalAggregate.create(
                operands.build().rel(), List.of(), ImmutableBitSet.range(keyColumns.size()), null, calls);
        List<ColumnReference> results = Definition.getColumns(aggregate.aggregates());
        ConvertedRel grouped = new ConvertedRel(rel, concatenate(keyColumns, results));
        return new ConvertedRel(
                grouped.projectExpressions(concatenate(outputs, results)), QueryNodes.getDefinedColumns(aggregate));
    }

    private static ConvertedRel convertWindow(Window window, ConvertedRel input, List<ColumnReference> retained) {
        OperandProjection operands = new OperandProjection(input, retained);
        List<Integer> partitionColumns =
                operands.addOperands(window.partitionBy().stream().distinct().toList());
        List<SortKey> orderBy = operands.addSortKeys(window.orderBy());
        List<WindowCall> calls = window.functions().stream()
                .map(call -> operands.addWindowCall(call.value()))
                .toList();
        ConvertedRel projected = operands.build();
        return new ConvertedRel(
                new WindowRel(projected.rel(), partitionColumns, orderBy, calls),
                concatenate(projected.columns(), QueryNodes.getDefinedColumns(window)));
    }

    private static ConvertedRel convertSort(Sort sort, ConvertedRel input, List<ColumnReference> retained) {
        OperandProjection operands = new OperandProjection(input, retained);
        RelCollation collation = RexBridge.toCollation(operands.addSortKeys(sort.keys()));
        ConvertedRel projected = operands.build();
        RexNode offset = sort.offset() == null ? null : RexBridge.toRex(sort.offset());
        RexNode limit = sort.limit() == null ? null : RexBridge.toRex(sort.limit());
        return new ConvertedRel(LogicalSort.create(projected.rel(), collation, offset, limit), projected.columns());
    }

    private static ConvertedRel convertJoin(Join join, ConvertedRel left, ConvertedRel right) {
        if (join.kind() == Join.Kind.SEMI && left.columns().isEmpty()) {
            // Calcite's RelOptUtil.classifyFilters fails on a semi join whose left input has no columns.
            OperandProjection padded = new OperandProjection(left, List.of());
            padded.addOperand(Constant.TRUE);
            return convertJoin(join, padded.build(), right);
        }
        List<ColumnReference> columns = concatenate(left.columns(), right.columns());
        RexNode condition =
                RexBridge.toCondition(ConvertedRel.createResolver(columns).apply(join.condition()));
        JoinRelType type = JoinRelType.valueOf(join.kind().name());
        return new ConvertedRel(
                LogicalJoin.create(left.rel(), right.rel(), List.of(), condition, Set.of(), type),
                type.projectsRight() ? columns : left.columns());
    }

    private static ConvertedRel convertMark(Mark mark, ConvertedRel left, ConvertedRel right) {
        UnaryOperator<Expression> resolver = ConvertedRel.createResolver(concatenate(left.columns(), right.columns()));
        Comparison test = mark.membershipTest() == null ? null : (Comparison) resolver.apply(mark.membershipTest());
        return new ConvertedRel(
                new MarkJoin(left.rel(), right.rel(), resolver.apply(mark.condition()), test),
                concatenate(left.columns(), List.of(mark.mark())));
    }
}
