package gangway.plan.node;

import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.expression.Expressions;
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
import gangway.plan.node.PlanNode.RankLimit;
import gangway.plan.node.PlanNode.Recursion;
import gangway.plan.node.PlanNode.Sort;
import gangway.plan.node.PlanNode.TableScan;
import gangway.plan.node.PlanNode.TableWrite;
import gangway.plan.node.PlanNode.TopN;
import gangway.plan.node.PlanNode.Unary;
import gangway.plan.node.PlanNode.UnionAll;
import gangway.plan.node.PlanNode.ValuesList;
import gangway.plan.node.PlanNode.VirtualScan;
import gangway.plan.node.PlanNode.Window;
import gangway.plan.node.PlanNode.WorkTable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Traversal and rewriting of {@link PlanNode} trees. */
public final class PlanNodes {
    private PlanNodes() {}

    /** Returns the direct inputs. Those of a join are the probe side, then the build side. */
    public static List<PlanNode> getInputs(PlanNode node) {
        return switch (node) {
            case TableScan _,
                    VirtualScan _,
                    ValuesList _,
                    ExchangeSource _,
                    ClientInput _,
                    PlanNode.ExternalSource _,
                    WorkTable _,
                    MaterializedScan _ -> List.of();
            case Materialize materialize -> List.of(materialize.rows(), materialize.body());
            case Recursion recursion -> List.of(recursion.initial(), recursion.step());
            case Unary unary -> List.of(unary.input());
            case Join join -> List.of(join.probe(), join.build());
            case UnionAll union -> union.inputs();
        };
    }

    /** Returns the nodes of {@code nodeClass} in the tree, parents first. */
    public static <T extends PlanNode> List<T> findNodes(PlanNode root, Class<T> nodeClass) {
        List<T> nodes = new ArrayList<>();
        collectNodes(root, nodeClass, nodes);
        return nodes;
    }

    /** Applies {@code mapper} to each direct input, in the order of {@link #getInputs}. */
    public static PlanNode mapInputs(PlanNode parent, UnaryOperator<PlanNode> mapper) {
        return switch (parent) {
            case TableScan _,
                    VirtualScan _,
                    ValuesList _,
                    ExchangeSource _,
                    ClientInput _,
                    PlanNode.ExternalSource _,
                    WorkTable _,
                    MaterializedScan _ -> parent;
            case Materialize node ->
                new Materialize(node.resultId(), mapper.apply(node.rows()), mapper.apply(node.body()));
            case Recursion node ->
                new Recursion(node.id(), mapper.apply(node.initial()), mapper.apply(node.step()), node.isDistinct());
            case Unary node -> withInput(node, mapper.apply(node.input()));
            case Join node ->
                new Join(
                        node.type(),
                        mapper.apply(node.probe()),
                        mapper.apply(node.build()),
                        node.keys(),
                        node.residual(),
                        node.outputColumns());
            case UnionAll node -> new UnionAll(mapElements(node.inputs(), mapper));
        };
    }

    /** Returns the scalar expressions of {@code node} itself. */
    public static List<Expression> listExpressions(PlanNode node) {
        List<Expression> expressions = new ArrayList<>();
        mapExpressions(node, expression -> {
            expressions.add(expression);
            return expression;
        });
        return expressions;
    }

    /** Applies {@code mapper} to each scalar expression of {@code parent} itself. It must keep their types. */
    public static PlanNode mapExpressions(PlanNode parent, UnaryOperator<Expression> mapper) {
        return switch (parent) {
            case TableScan _,
                    VirtualScan _,
                    ExchangeSource _,
                    ClientInput _,
                    PlanNode.ExternalSource _,
                    UnionAll _,
                    WorkTable _ -> parent;
            case Aggregate _,
                    Sort _,
                    TopN _,
                    Limit _,
                    AssignShard _,
                    TableWrite _,
                    PlanNode.ExternalWrite _,
                    Recursion _ -> parent;
            case Materialize _, MaterializedScan _ -> parent;
            case ValuesList node ->
                new ValuesList(node.types(), mapElements(node.rows(), row -> mapElements(row, mapper)));
            case RankLimit node ->
                new RankLimit(
                        node.input(), node.partitionColumns(), node.key(), node.isDense(), mapper.apply(node.limit()));
            case Filter node -> new Filter(node.input(), mapper.apply(node.condition()));
            case Project node -> new Project(node.input(), mapElements(node.expressions(), mapper));
            case Expand node ->
                new Expand(node.input(), mapElements(node.projections(), row -> mapElements(row, mapper)));
            case ProjectSet node ->
                new ProjectSet(
                        node.input(), mapElements(node.calls(), call -> (Call) Expressions.mapChildren(call, mapper)));
            case Join node -> {
                Expression residual = node.residual();
                yield residual == null
                        ? node
                        : new Join(
                                node.type(),
                                node.probe(),
                                node.build(),
                                node.keys(),
                                mapper.apply(residual),
                                node.outputColumns());
            }
            case Window node ->
                new Window(
                        node.input(),
                        node.partitionColumns(),
                        node.orderBy(),
                        mapElements(
                                node.calls(),
                                call -> call.withFrame(call.frame().mapOffsets(mapper))));
        };
    }

    /** Returns whether projecting {@code expressions} from {@code inputColumnCount} columns changes nothing. */
    public static boolean isIdentity(List<Expression> expressions, int inputColumnCount) {
        for (int index = 0; index < expressions.size(); index++) {
            if (!(expressions.get(index) instanceof Expression.ColumnReference column && column.index() == index)) {
                return false;
            }
        }
        return expressions.size() == inputColumnCount;
    }

    private static PlanNode withInput(Unary parent, PlanNode input) {
        return switch (parent) {
            case Filter node -> new Filter(input, node.condition());
            case Project node -> new Project(input, node.expressions());
            case ProjectSet node -> new ProjectSet(input, node.calls());
            case Expand node -> new Expand(input, node.projections());
            case Aggregate node -> new Aggregate(input, node.step(), node.groupColumns(), node.calls());
            case Window node -> new Window(input, node.partitionColumns(), node.orderBy(), node.calls());
            case Sort node -> new Sort(input, node.keys(), node.offset());
            case RankLimit node ->
                new RankLimit(input, node.partitionColumns(), node.key(), node.isDense(), node.limit());
            case TopN node -> new TopN(input, node.keys(), node.rowCount());
            case Limit node -> new Limit(input, node.offset(), node.rowCount());
            case PlanNode.ExternalWrite node -> new PlanNode.ExternalWrite(input, node.target());
            case AssignShard node -> new AssignShard(input, node.rule());
            case TableWrite node -> new TableWrite(input, node.table(), node.operation());
        };
    }

    private static <T extends PlanNode> void collectNodes(PlanNode node, Class<T> nodeClass, List<T> nodes) {
        if (nodeClass.isInstance(node)) {
            nodes.add(nodeClass.cast(node));
        }
        for (PlanNode input : getInputs(node)) {
            collectNodes(input, nodeClass, nodes);
        }
    }

    /** Each task derives the types of its nodes, for which a stream would cost more than a lookup's rows. */
    static <T, R> List<R> mapElements(List<T> elements, Function<T, R> mapper) {
        List<R> mapped = new ArrayList<>(elements.size());
        for (T element : elements) {
            mapped.add(mapper.apply(element));
        }
        return List.copyOf(mapped);
    }
}
