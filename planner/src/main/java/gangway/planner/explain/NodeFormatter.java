package gangway.planner.explain;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.SessionValues;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.AggregateCall;
import gangway.plan.node.JoinKey;
import gangway.plan.node.PartialLayout;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNode.Aggregate;
import gangway.plan.node.PlanNode.AssignShard;
import gangway.plan.node.PlanNode.ClientInput;
import gangway.plan.node.PlanNode.ExchangeSource;
import gangway.plan.node.PlanNode.Expand;
import gangway.plan.node.PlanNode.Filter;
import gangway.plan.node.PlanNode.Join;
import gangway.plan.node.PlanNode.Limit;
import gangway.plan.node.PlanNode.Materialize;
import gangway.plan.node.PlanNode.MaterializedScan;
import gangway.plan.node.PlanNode.Project;
import gangway.plan.node.PlanNode.ProjectSet;
import gangway.plan.node.PlanNode.Recursion;
import gangway.plan.node.PlanNode.Sort;
import gangway.plan.node.PlanNode.TableScan;
import gangway.plan.node.PlanNode.TableWrite;
import gangway.plan.node.PlanNode.TopN;
import gangway.plan.node.PlanNode.UnionAll;
import gangway.plan.node.PlanNode.ValuesList;
import gangway.plan.node.PlanNode.VirtualScan;
import gangway.plan.node.PlanNode.Window;
import gangway.plan.node.PlanNode.WorkTable;
import gangway.plan.node.PlanNodes;
import gangway.plan.node.ScanColumn;
import gangway.plan.node.ShardRule;
import gangway.plan.node.SortKey;
import gangway.plan.node.WindowCall;
import gangway.planner.scan.ShardPruner;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Formats operator trees, one line for each node. Computed columns are named #1, #2 and so on. */
final class NodeFormatter {
    private final List<TableDefinition> tables;
    private final SessionValues session;
    private final List<List<String>> columnNamesByStage = new ArrayList<>();
    private int computedColumnCount;

    /** One node's line, and the names of its output columns. */
    private record Description(String text, List<String> columnNames) {}

    NodeFormatter(List<TableDefinition> tables, SessionValues session) {
        this.tables = tables;
        this.session = session;
    }

    /** Returns the lines of the next stage. Stages must be formatted in order of their ids. */
    List<String> formatStage(PlanNode root) {
        List<String> lines = new ArrayList<>();
        columnNamesByStage.add(formatTree(root, 1, lines));
        return lines;
    }

    List<String> getColumnNames(int stageId) {
        return columnNamesByStage.get(stageId);
    }

    private List<String> formatTree(PlanNode node, int depth, List<String> lines) {
        int lineIndex = lines.size();
        List<String> inputNames = new ArrayList<>();
        PlanNodes.getInputs(node).forEach(input -> inputNames.addAll(formatTree(input, depth + 1, lines)));
        Description description = describeNode(node, inputNames);
        lines.add(lineIndex, "  ".repeat(depth) + description.text);
        return description.columnNames;
    }

    private Description describeNode(PlanNode node, List<String> names) {
        ExpressionFormatter formatter = new ExpressionFormatter(names, session);
        return switch (node) {
            case TableScan scan -> describeScan(scan);
            case VirtualScan scan ->
                new Description(
                        "Scan " + scan.table().name(),
                        Lists.transform(
                                scan.columnIndexes(),
                                index -> scan.table().columns().get(index).name()));
            case ValuesList values ->
                describeSource(
                        "Values (" + values.rows().size() + " rows)",
                        values.types().size());
            case PlanNode.ExternalSource source ->
                describeSource("Object storage", source.getOutputTypes().size());
            case PlanNode.ExternalWrite write ->
                describeSource("Export", write.getOutputTypes().size());
            case ClientInput input ->
                describeSource("Client input", input.types().size());
            case ExchangeSource source ->
                new Description(
                        "Receive from stage " + source.sourceStageId(), columnNamesByStage.get(source.sourceStageId()));
            case Filter filter -> new Description("Filter " + formatter.formatExpression(filter.condition()), names);
            case Project project ->
                defineColumns(
                        "Project",
                        List.of(),
                        Lists.transform(project.expressions(), formatter::formatExpression),
                        names);
            case ProjectSet projectSet ->
                defineColumns(
                        "Generate", names, Lists.transform(projectSet.calls(), formatter::formatExpression), List.of());
            case Expand expand ->
                defineColumns(
                        "Expand",
                        List.of(),
                        IntStream.range(0, expand.projections().getFirst().size())
                                .mapToObj(index -> expand.projections().stream()
                                        .map(row -> formatter.formatExpression(row.get(index)))
                                        .distinct()
                                        .collect(joining(" | ")))
                                .toList(),
                        names);
            case Join join -> describeJoin(join, names);
            case Aggregate aggregate -> describeAggregate(aggregate, names);
            case Recursion recursion ->
                new Description(
                        recursion.isDistinct() ? "Recursive union" : "Recursive union all",
                        names.subList(0, names.size() / 2));
            case Materialize materialize ->
                new Description(
                        "Materialize result " + materialize.resultId(),
                        names.subList(materialize.rows().getOutputTypes().size(), names.size()));
            case MaterializedScan scan ->
                describeSource("Scan result " + scan.resultId(), scan.types().size());
            case WorkTable table -> describeSource("Work table", table.types().size());
            case UnionAll union ->
                new Description(
                        "Union all",
                        names.subList(0, names.size() / union.inputs().size()));
            case Window window ->
                defineColumns(
                        "Window" + formatClause(" partition by ", selectNames(window.partitionColumns(), names))
                                + formatOrder(window.orderBy(), names),
                        names,
                        Lists.transform(window.calls(), call -> formatWindowCall(call, names)),
                        List.of());
            case Sort sort ->
                new Description(
                        "Sort" + formatOrder(sort.keys(), names)
                                + (sort.offset() == 0 ? "" : " offset " + sort.offset()),
                        names);
            case PlanNode.RankLimit limit ->
                new Description(
                        "Rank limit " + formatter.formatExpression(limit.limit())
                                + formatClause(" partition by ", selectNames(limit.partitionColumns(), names))
                                + formatOrder(List.of(limit.key()), names),
                        names);
            case TopN topN -> new Description("Top " + topN.rowCount() + formatOrder(topN.keys(), names), names);
            case Limit limit ->
                new Description(
                        "Limit " + (limit.rowCount() == Limit.UNLIMITED ? "all" : limit.rowCount())
                                + (limit.offset() == 0 ? "" : " offset " + limit.offset()),
                        names);
            case AssignShard assignment ->
                defineColumns(
                        "Assign shard",
                        names,
                        List.of(
                                assignment.rule() instanceof ShardRule.ByKey rule
                                        ? "hash" + formatClause(" of ", selectNames(rule.keyColumns(), names))
                                        : "round robin"),
                        List.of());
            case TableWrite write ->
                new Description(
                        formatTitle(write.operation()) + " " + write.table().name(), List.of());
        };
    }

    private Description describeScan(TableScan scan) {
        TableDefinition table = Iterables.find(tables, candidate -> candidate.id() == scan.tableId());
        Function<ScanColumn, String> namer = column -> Iterables.find(
                        Iterables.concat(table.columns(), ColumnDefinition.ROW_ID),
                        definition -> definition.id() == column.id())
                .name();
        List<String> names = scan.columns().stream().map(namer).toList();
        String domains = scan.domains().stream()
                .map(domain -> new ExpressionFormatter(List.of(namer.apply(domain.column())), session)
                        .formatDomain(new ColumnReference(0, domain.column().type()), domain.domain()))
                .collect(joining(" AND "));
        return new Description(
                "Scan " + table.name() + " " + names + (domains.isEmpty() ? "" : " where " + domains)
                        + formatSpread(table, scan),
                names);
    }

    /** The keys themselves are row data, which the reader of a view may not be allowed to see. */
    private static String formatSpread(TableDefinition table, TableScan scan) {
        if (!ShardPruner.maySelectHotKey(table, scan.domains())) {
            return "";
        }
        ColumnDefinition column = table.findSpreadColumn();
        return " (hot keys spread%s)".formatted(column == null ? "" : " by " + column.name());
    }

    private Description describeJoin(Join join, List<String> inputNames) {
        int probeCount = join.probe().getOutputTypes().size();
        List<String> conditions = new ArrayList<>();
        for (JoinKey key : join.keys()) {
            conditions.add(inputNames.get(key.probeColumn())
                    + (key.nullsEqual() ? " IS NOT DISTINCT FROM " : " = ")
                    + inputNames.get(probeCount + key.buildColumn()));
        }
        if (join.residual() != null) {
            conditions.add("(" + new ExpressionFormatter(inputNames, session).formatExpression(join.residual()) + ")");
        }
        String text = formatTitle(join.type())
                + (join.keys().isEmpty() ? " nested-loop join" : " hash join")
                + (conditions.isEmpty() ? "" : " on " + String.join(" AND ", conditions));
        Description description =
                defineColumns(text, inputNames, join.type().hasMark() ? List.of("mark") : List.of(), List.of());
        return new Description(description.text, selectNames(join.outputColumns(), description.columnNames));
    }

    private Description describeAggregate(Aggregate aggregate, List<String> names) {
        List<String> keyNames = selectNames(aggregate.groupColumns(), names);
        PartialLayout layout = PartialLayout.of(List.of(), aggregate.calls());
        List<Integer> callByColumn =
                new ArrayList<>(Collections.nCopies(layout.types().size(), 0));
        for (int index = 0; index < aggregate.calls().size(); index++) {
            for (int column : layout.stateColumns().get(index)) {
                callByColumn.set(column, index);
            }
        }
        List<Integer> firstColumns =
                new ArrayList<>(Lists.transform(layout.stateColumns(), columns -> Iterables.getFirst(columns, 0)));
        for (PartialLayout.ValueSet set : layout.valueSets()) {
            set.columns()
                    .forEach(
                            column -> callByColumn.set(column, set.callIndexes().getFirst()));
            set.callIndexes()
                    .forEach(index -> firstColumns.set(index, set.columns().getFirst()));
        }
        List<String> calls = new ArrayList<>();
        for (AggregateCall call : aggregate.calls()) {
            calls.add(
                    aggregate.step().readsStates()
                            ? formatName(call.function()) + "(" + (call.isDistinct() ? "DISTINCT " : "")
                                    + names.get(keyNames.size() + firstColumns.get(calls.size())) + ")"
                            : formatAggregateCall(call, names));
        }
        String title =
                aggregate.step() == Aggregate.Step.SINGLE ? "Aggregate" : formatTitle(aggregate.step()) + " aggregate";
        Description description = defineColumns(title + formatClause(" by ", keyNames), keyNames, calls, List.of());
        List<String> callNames = description.columnNames.subList(keyNames.size(), description.columnNames.size());
        List<String> outputNames = new ArrayList<>(keyNames);
        if (aggregate.step().emitsStates()) {
            outputNames.addAll(selectNames(callByColumn, callNames));
        } else {
            for (int index = 0; index < calls.size(); index++) {
                int columnCount = aggregate.step() == Aggregate.Step.DISJOINT
                        ? aggregate.calls().get(index).getStateTypes().size()
                        : 1;
                outputNames.addAll(Collections.nCopies(columnCount, callNames.get(index)));
            }
        }
        return new Description(description.text, outputNames);
    }

    private Description describeSource(String title, int columnCount) {
        List<String> names =
                Stream.generate(this::createName).limit(columnCount).toList();
        return new Description(title + " " + names, names);
    }

    /** Describes a node that emits {@code keptNames}, and then {@code values}. A value in {@code inputNames} is a copy. */
    private Description defineColumns(
            String title, List<String> keptNames, List<String> values, List<String> inputNames) {
        List<String> names = new ArrayList<>(keptNames);
        List<String> definitions = new ArrayList<>();
        for (String value : values) {
            boolean isCopy = inputNames.contains(value);
            names.add(isCopy ? value : createName());
            definitions.add(isCopy ? value : names.getLast() + " = " + value);
        }
        return new Description(definitions.isEmpty() ? title : title + " " + definitions, names);
    }

    private String createName() {
        return "#" + ++computedColumnCount;
    }

    private static String formatWindowCall(WindowCall call, List<String> names) {
        return switch (call) {
            case WindowCall.Aggregated aggregated -> formatAggregateCall(aggregated.call(), names);
            case WindowCall.Builtin builtin ->
                formatName(builtin.function()) + "(" + String.join(", ", selectNames(builtin.argumentColumns(), names))
                        + ")";
        };
    }

    private static String formatAggregateCall(AggregateCall call, List<String> names) {
        String arguments =
                call.argumentColumns().isEmpty() ? "*" : String.join(", ", selectNames(call.argumentColumns(), names));
        String filter =
                call.filterColumn() == AggregateCall.NO_FILTER ? "" : " filter " + names.get(call.filterColumn());
        return formatName(call.function()) + "(" + (call.isDistinct() ? "DISTINCT " : "") + arguments
                + formatOrder(call.orderBy(), names) + ")" + filter;
    }

    private static String formatOrder(List<SortKey> keys, List<String> names) {
        return formatClause(" order by ", Lists.transform(keys, key -> {
            String nullOrder = key.isNullsFirst() ? " NULLS FIRST" : " NULLS LAST";
            return names.get(key.column())
                    + (key.isDescending() ? " DESC" : "")
                    + (key.isNullsFirst() == key.isDescending() ? "" : nullOrder);
        }));
    }

    private static String formatClause(String prefix, List<String> elements) {
        return elements.isEmpty() ? "" : prefix + String.join(", ", elements);
    }

    private static List<String> selectNames(List<Integer> indexes, List<String> names) {
        return indexes.stream().map(names::get).toList();
    }

    private static String formatName(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    private static String formatTitle(Enum<?> constant) {
        return constant.name().charAt(0) + formatName(constant).substring(1).replace('_', ' ');
    }
}
