package gangway.planner;

import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.expression.EvaluationContext;
import gangway.expression.SessionValues;
import gangway.expression.evaluation.Evaluator;
import gangway.plan.catalog.DataLayout;
import gangway.plan.catalog.PastTable;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.RelationResolver;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.PlanNode.TableWrite;
import gangway.planner.template.Bindings;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNodes;
import gangway.sql.analysis.AnalyzedStatement;
import gangway.sql.analysis.OutputColumn;
import gangway.sql.analysis.RowLogic;
import gangway.sql.bound.SizeLimits;
import gangway.sql.syntax.NormalizedStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An analyzed statement. Thread-safe. */
public final class PreparedQuery {
    private final CachedStatement statement;
    private final AnalyzedStatement analysis;
    private final NormalizedStatement text;
    private final boolean isCacheHit;
    private final SessionValues literalSession;

    /** The table that a statement modifies, and how. The components are those of {@link AnalyzedStatement.Write}. */
    public record WriteTarget(
            TableDefinition table,
            TableWrite.Operation operation,
            Set<TableWrite.Operation> actions,
            RowLogic rowLogic) {}

    /** The time and the time zone of {@code literalSession} give the literals their values in every execution. */
    PreparedQuery(
            CachedStatement statement, NormalizedStatement text, SessionValues literalSession, boolean isCacheHit) {
        this.isCacheHit = isCacheHit;
        this.literalSession = literalSession;
        this.statement = statement;
        this.analysis = statement.getAnalysis();
        this.text = text;
    }

    /** Returns whether the analysis is that of an earlier statement, and so took no further memory. */
    public boolean isCacheHit() {
        return isCacheHit;
    }

    /** Returns the approximate heap of the expanded statement, which a cache entry may or may not share. */
    public long estimateAnalysisBytes() {
        return SizeLimits.BYTES_PER_NODE * analysis.nodeCount();
    }

    /** Returns the result columns, which a write has only with {@code RETURNING}. */
    public List<OutputColumn> getColumns() {
        return analysis.columns();
    }

    /** Returns the declared or inferred type of each parameter. */
    public List<DataType> getParameterTypes() {
        return analysis.parameterTypes();
    }

    /** Returns the relations for which the statement needs the {@code SELECT} privilege. */
    public List<Relation> getReadRelations() {
        return analysis.readRelations();
    }

    /** Returns true only if no expression is evaluated for several rows. */
    public boolean evaluatesOneRow() {
        return statement.evaluatesOneRow();
    }

    /** Returns whether the result depends on catalog objects that a function, such as {@code to_regclass}, looks up. */
    public boolean callsCatalogFunction() {
        return statement.callsCatalogFunction();
    }

    /** Returns the past versions of tables that the statement reads. Every {@code DataLayout} for it must have them. */
    public List<PastTable> getPastTables() {
        return statement.getPastTables();
    }

    /** Returns whether a parameter gives the time of a past read, so that the result columns depend on its value. */
    public boolean hasTimeParameter() {
        return statement.hasTimeParameter();
    }

    /** Returns the past and the present name of each table whose past the statement reads. */
    public List<QualifiedName> listPastNames() {
        return statement.listPastNames();
    }

    /** Returns whether the statement reads past versions of the table {@code tableId}, and not its present rows. */
    public boolean readsOnlyPastOf(long tableId) {
        return getPastTables().stream().anyMatch(past -> past.tableId() == tableId)
                && QueryNodes.listNodes(analysis.tree()).stream()
                        .noneMatch(node -> node instanceof QueryNode.Scan scan
                                && scan.table() instanceof TableDefinition table
                                && table.id() == tableId);
    }

    /** Returns null for a query. */
    public @Nullable WriteTarget findWriteTarget() {
        AnalyzedStatement.Write write = analysis.write();
        return write == null
                ? null
                : new WriteTarget(write.table(), write.operation(), write.actions(), write.rowLogic());
    }

    /** Returns whether every name still resolves to the same relation. If not, the caller prepares the text again. */
    public boolean isCurrent(RelationResolver relations) {
        return statement.isCurrent(relations);
    }

    public SessionValues getLiteralSession() {
        return literalSession;
    }

    /** Returns whether the literals would have the same values if the text were prepared in {@code session}. */
    public boolean hasSameLiteralValues(SessionValues session) {
        try {
            return session.equals(literalSession) || evaluateLiterals(session).equals(evaluateLiterals(literalSession));
        } catch (SqlException _) {
            // A date may be invalid in another DateStyle.
            return false;
        }
    }

    private List<@Nullable Object> evaluateLiterals(SessionValues session) {
        List<@Nullable Object> values = new ArrayList<>(analysis.literals().bindParameters(List.of(), text, session));
        statement.getBoundLiterals().forEach(cast -> values.add(Evaluator.evaluateConstant(cast, () -> session)));
        return values;
    }

    /**
     * Binds the boxed values of the parameters, and optimizes the statement unless a cached plan suits them.
     *
     * @param context evaluates constant expressions, also on other threads and during later calls to the result
     */
    public BoundQuery bindParameters(
            List<? extends @Nullable Object> values,
            EvaluationContext context,
            DataLayout layout,
            VirtualTableReader virtualTables) {
        List<@Nullable Object> allValues = appendLiterals(values);
        long repeatedBytes = statement.estimateRepeatedBytes(allValues);
        if (repeatedBytes > 0) {
            context.reserveMemory(repeatedBytes);
        }
        Bindings bindings = new Bindings(allValues, context);
        return new BoundQuery(statement, bindings, layout, virtualTables);
    }

    /** Returns {@code values}, followed by those of the literals that the analysis has turned into parameters. */
    public List<@Nullable Object> appendLiterals(List<? extends @Nullable Object> values) {
        return analysis.literals().bindParameters(values, text, literalSession);
    }
}
