package gangway.coordinator.query;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import gangway.columnar.ErrorKind;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.SessionState;
import gangway.expression.EvaluationContext;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.RowChange;
import gangway.planner.PreparedQuery;
import gangway.sql.analysis.OutputColumn;
import gangway.sql.analysis.RowLogic;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs consecutive writes of single rows as one write, with the outcomes that they would have one after another. */
public final class BatchRunner {
    /** The SQLSTATE classes, and one code, of the errors that one statement of a batch can cause by itself. */
    private static final ImmutableSet<String> STATEMENT_ERRORS =
            ImmutableSet.of("0A", "21", "22", "23", "3F", "42", "54", "53200");

    private final SessionState session;
    private final QueryRunner queries;
    private final InsertBuffer buffer;

    BatchRunner(SessionState session, QueryRunner queries, InsertBuffer buffer) {
        this.session = session;
        this.queries = queries;
        this.buffer = buffer;
    }

    /** Returns whether the statement gains from a batch. Any other {@code INSERT} of values is buffered without one. */
    public static boolean canStartBatch(AnalyzedQuery query) {
        if (!ChangeTemplate.hasTemplate(query)) {
            return false;
        }
        PreparedQuery.WriteTarget target = query.getWriteTarget();
        return target.rowLogic().change() != null
                || query.returnsRows()
                || target.table().hasEnforcedKey()
                || !target.table().sequences().isEmpty();
    }

    /** Returns whether two statements can share a batch. They must write the same table, and look up the same keys if both do. */
    public static boolean canShareBatch(AnalyzedQuery first, AnalyzedQuery second) {
        if (!ChangeTemplate.hasTemplate(first) || !ChangeTemplate.hasTemplate(second)) {
            return false;
        }
        RowChange firstChange = first.getWriteTarget().rowLogic().change();
        RowChange secondChange = second.getWriteTarget().rowLogic().change();
        return first.getWriteTarget().table().equals(second.getWriteTarget().table())
                && (firstChange == null
                        || secondChange == null
                        || firstChange.lookupKeys().equals(secondChange.lookupKeys()));
    }

    public static boolean looksUpKeys(AnalyzedQuery query) {
        return query.getWriteTarget().rowLogic().change() != null;
    }

    /**
     * Returns the result of each statement. Returns null, and changes nothing, if one of them may have an error of its own. The
     * caller then divides the batch to find it. Throws {@link PartialBatchException} for an error that follows the write.
     */
    public @Nullable List<StatementResult> tryRunBatch(List<RowStatement> statements) {
        session.getTransaction()
                .requireWritable(statements
                        .getFirst()
                        .query()
                        .getWriteTarget()
                        .operation()
                        .name());
        AnalyzedQuery first = statements.getFirst().query();
        TableDefinition table = first.getWriteTarget().table();
        boolean isSynchronized = ChangeTemplate.isPredictable(first) && buffer.prepareUpserts(table);
        if (!isSynchronized && !buffer.hasRows(table)) {
            session.synchronizeCatalog();
        }
        CatalogView view = session.getCatalogView();
        EvaluationContext context = queries.createContext(view);
        List<RowStatement> current;
        ChangeInput input;
        boolean isPredictable;
        try {
            IdentityHashMap<AnalyzedQuery, AnalyzedQuery> analyses = refreshAnalyses(statements, view);
            current = statements.stream()
                    .map(statement ->
                            new RowStatement(requireNonNull(analyses.get(statement.query())), statement.parameters()))
                    .toList();
            input = createInput(current, context);
            isPredictable = Iterables.all(analyses.values(), ChangeTemplate::isPredictable);
            if (isPredictable) {
                input.checkRows(context);
            }
        } catch (SqlException exception) {
            requireStatementError(exception);
            return null;
        }
        session.getTransaction().recordUse(List.of(input.getTable()));
        if (isPredictable) {
            buffer.appendUpserts(input, current, context);
            return Collections.nCopies(
                    current.size(), new WriteOutcome(current.getFirst().query(), 1, null).toResult());
        }
        buffer.flushRows();
        long writeCount = session.getTransaction().getReadCount();
        try {
            return new ChangeRunner(session, queries.getTickets())
                    .runChanges(input, current, context).stream()
                            .map(WriteOutcome::toResult)
                            .toList();
        } catch (SqlException exception) {
            if (session.getTransaction().getReadCount() != writeCount) {
                throw exception;
            }
            if (!isLayoutChange(exception, input.getTable())) {
                requireStatementError(exception);
            }
            return null;
        }
    }

    /** Returns whether a write failed because {@code table} got another distribution while it waited. Its parts are analyzed again. */
    private boolean isLayoutChange(SqlException exception, TableDefinition table) {
        if (exception.getState() != SqlState.SERIALIZATION_FAILURE
                || exception.getError().kind() == ErrorKind.WRITE_CONFLICT) {
            return false;
        }
        TableDefinition latest =
                session.getServices().getControlPlane().getCatalog().findTable(table.id());
        return latest != null && !latest.distribution().equals(table.distribution());
    }

    /** Returns the current analysis of each statement, with its privileges checked. */
    private IdentityHashMap<AnalyzedQuery, AnalyzedQuery> refreshAnalyses(
            List<RowStatement> statements, CatalogView view) {
        IdentityHashMap<AnalyzedQuery, AnalyzedQuery> analyses = new IdentityHashMap<>();
        PastResolver resolver = queries.createResolver(view);
        AnalyzedQuery leader = null;
        for (RowStatement statement : statements) {
            AnalyzedQuery query = statement.query();
            if (analyses.containsKey(query)) {
                continue;
            }
            AnalyzedQuery current = query.isCurrent(resolver)
                    ? query
                    : queries.analyzeQuery(query.sql(), query.prepared().getParameterTypes());
            if (!canShareBatch(requireNonNullElse(leader, current), current)
                    || !OutputColumn.haveSameNamesAndTypes(
                            query.prepared().getColumns(), current.prepared().getColumns())) {
                throw SqlException.createUnsupported("a batch of statements whose table has changed");
            }
            current.checkPrivileges(view);
            queries.checkReturning(current);
            leader = leader == null || looksUpKeys(current) ? current : leader;
            analyses.put(query, current);
        }
        return analyses;
    }

    /** Evaluates each run of statements that differ only in their values together. */
    @SuppressWarnings("ReferenceEquality") // Such statements share the analysis of the plan cache.
    private static ChangeInput createInput(List<RowStatement> statements, EvaluationContext context) {
        ChangeInput input =
                new ChangeInput(statements.getFirst().query().getWriteTarget().table());
        IdentityHashMap<RowLogic, ChangeTemplate> templates = new IdentityHashMap<>();
        for (int start = 0, end = 0; start < statements.size(); start = end) {
            PreparedQuery.WriteTarget target = statements.get(start).query().getWriteTarget();
            while (end < statements.size()
                    && statements.get(end).query().getWriteTarget().rowLogic() == target.rowLogic()) {
                end++;
            }
            templates
                    .computeIfAbsent(target.rowLogic(), _ -> new ChangeTemplate(target, context))
                    .addRows(input, start, statements.subList(start, end));
        }
        return input;
    }

    private static void requireStatementError(SqlException exception) {
        String code = exception.getState().getCode();
        if (!STATEMENT_ERRORS.contains(code) && !STATEMENT_ERRORS.contains(code.substring(0, 2))) {
            throw exception;
        }
    }
}
