package gangway.planner;

import static java.util.Objects.requireNonNull;

import gangway.columnar.DataType;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import gangway.expression.Expression.Constant;
import gangway.expression.SessionValues;
import gangway.plan.DistributedPlan;
import gangway.plan.ExecutablePlan;
import gangway.plan.LocalPlan;
import gangway.plan.PlanNotes;
import gangway.plan.Stage;
import gangway.plan.catalog.DataLayout;
import gangway.plan.catalog.PastTable;
import gangway.plan.catalog.VirtualTableDefinition;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNode.ProjectSet;
import gangway.plan.node.PlanNode.Recursion;
import gangway.plan.node.PlanNode.ValuesList;
import gangway.plan.node.PlanNode.VirtualScan;
import gangway.plan.node.PlanNodes;
import gangway.plan.node.WriteRules;
import gangway.planner.explain.PlanFormatter;
import gangway.planner.scheduling.Schedule;
import gangway.planner.spread.KeyUsage;
import gangway.planner.template.Bindings;
import gangway.planner.template.BoundPlan;
import gangway.sql.analysis.AnalyzedStatement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One execution of a statement. It may be used by one thread at a time. */
public final class BoundQuery {
    /** The estimated work above which generating rows needs a ticket, even without a stored table. */
    private static final double MAX_LOCAL_WORK = 5_000_000;

    private final CachedStatement statement;
    private final Bindings bindings;
    private final VirtualTableReader virtualTables;
    private final BoundPlan plan;
    private final WriteRules writeRules;
    private final boolean omitsWrite;
    private final Map<VirtualTableDefinition, List<? extends List<? extends @Nullable Object>>> virtualRows =
            new HashMap<>();

    /** A plan that was resized for its grant shares the stages of the original. */
    private final IdentityHashMap<Stage, Schedule> schedules = new IdentityHashMap<>(1);

    BoundQuery(CachedStatement statement, Bindings bindings, DataLayout layout, VirtualTableReader virtualTables) {
        this.statement = statement;
        this.bindings = bindings;
        this.virtualTables = virtualTables;
        omitsWrite = false;
        plan = statement.bindPlan(bindings, layout, /* assumesColocation= */ true);
        AnalyzedStatement.Write write = statement.getAnalysis().write();
        writeRules = write == null ? WriteRules.NONE : write.rowLogic().bindRules(bindings::foldConstants);
    }

    private BoundQuery(BoundQuery insert) {
        statement = insert.statement;
        bindings = insert.bindings;
        virtualTables = insert.virtualTables;
        omitsWrite = true;
        plan = omitWrite(insert.plan);
        writeRules = WriteRules.NONE;
    }

    /** Returns the query whose result is the rows of this {@code INSERT}, with all columns of the table. It writes nothing. */
    public BoundQuery toInputQuery() {
        return new BoundQuery(this);
    }

    private BoundPlan omitWrite(BoundPlan boundPlan) {
        return omitsWrite ? new BoundPlan(boundPlan.stages(), boundPlan.scans(), null) : boundPlan;
    }

    /** Returns the rules for the writers of a {@linkplain #planDistributed distributed plan}. */
    public WriteRules getWriteRules() {
        return writeRules;
    }

    public EvaluationContext getContext() {
        return bindings.context();
    }

    /** Returns a hash that the statements of this process share if they differ only in their literals and parameter values. */
    public int getShapeHash() {
        return statement.getShapeHash();
    }

    /** Returns the past versions of tables that the statement reads. Every {@code DataLayout} for it must have them. */
    public List<PastTable> getPastTables() {
        return statement.getPastTables();
    }

    /** Returns null if the statement's result must not be cached. */
    public @Nullable PlanIdentity findIdentity() {
        return omitsWrite ? null : PlanIdentity.tryCreate(plan, getPastTables());
    }

    /** Records, in {@code usage}, the joins and windows for which a spread column would matter. */
    public void recordKeyUses(KeyUsage usage) {
        usage.addUses(plan.rowCountsByKeyUse());
    }

    /** Returns the key columns of a {@code MERGE}, or null for another write. */
    public @Nullable List<Integer> findMergeKeyColumnIds() {
        var write = statement.getAnalysis().write();
        return write == null ? null : write.mergeKeyColumnIds();
    }

    /**
     * Returns the plan if the statement reads no stored table and does little work, otherwise null. The local plan of an
     * {@code INSERT} writes nothing: it yields complete rows of the target table, for {@link Planner#planInsert}.
     */
    public @Nullable LocalPlan findLocalPlan() {
        if (!plan.scans().isEmpty()) {
            return null;
        }
        PlanNode root = plan.mergeStages();
        // The work of a recursion cannot be estimated.
        boolean isLocal = containsNode(root, VirtualScan.class)
                || !(containsNode(root, Recursion.class)
                        || (plan.getTotalWork() > MAX_LOCAL_WORK && containsNode(root, ProjectSet.class)));
        return isLocal ? new LocalPlan(root) : null;
    }

    /**
     * Plans one attempt of a statement on the workers. Throws 53400 if no plan fits the thread limit, 58030 if
     * a shard has no readable replica, and 40001 if a table was altered or dropped since the analysis.
     */
    public DistributedPlan planDistributed(ExecutionTarget target) {
        return planDistributed(target, UnaryOperator.identity());
    }

    DistributedPlan planDistributed(ExecutionTarget target, UnaryOperator<BoundPlan> extension) {
        Schedule schedule = schedulePlan(extension.apply(plan), target);
        if (schedule == null) {
            BoundPlan fallback = statement.bindPlan(bindings, target.layout(), /* assumesColocation= */ false);
            schedule = requireNonNull(
                    schedulePlan(extension.apply(omitWrite(fallback)), target),
                    "a plan without co-location has no schedule");
        }
        schedules.put(schedule.plan().getRootStage(), schedule);
        return schedule.plan();
    }

    /** Returns the lines of {@code EXPLAIN} for a plan that this object returned. */
    public List<String> explainPlan(ExecutablePlan executablePlan, DataLayout layout, PlanNotes notes) {
        SessionValues session = bindings.context().getSession();
        if (executablePlan instanceof LocalPlan localPlan) {
            return PlanFormatter.formatLocalPlan(localPlan, plan, session);
        }
        DistributedPlan distributedPlan = (DistributedPlan) executablePlan;
        Schedule original =
                requireNonNull(schedules.get(distributedPlan.getRootStage()), "executablePlan is from another query");
        return PlanFormatter.formatSchedule(
                new Schedule(distributedPlan, original.stageRowCounts()), plan, layout, session, notes);
    }

    private @Nullable Schedule schedulePlan(BoundPlan boundPlan, ExecutionTarget target) {
        return target.createScheduler()
                .schedulePlan(boundPlan.mapRoots(
                        root -> containsNode(root, VirtualScan.class) ? inlineVirtualTables(root) : root));
    }

    private PlanNode inlineVirtualTables(PlanNode node) {
        if (!(node instanceof VirtualScan scan)) {
            return PlanNodes.mapInputs(node, this::inlineVirtualTables);
        }
        List<DataType> types = scan.table().getColumnTypes();
        List<List<Expression>> rows = new ArrayList<>();
        for (List<? extends @Nullable Object> row :
                virtualRows.computeIfAbsent(scan.table(), virtualTables::readRows)) {
            rows.add(scan.columnIndexes().stream()
                    .<Expression>map(index -> new Constant(row.get(index), types.get(index)))
                    .toList());
        }
        return new ValuesList(scan.getOutputTypes(), rows);
    }

    private static boolean containsNode(PlanNode root, Class<? extends PlanNode> nodeClass) {
        return !PlanNodes.findNodes(root, nodeClass).isEmpty();
    }
}
