package gangway.coordinator.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import gangway.columnar.Batch;
import gangway.columnar.BatchBuilder;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Privilege;
import gangway.coordinator.execution.QueryHandle;
import gangway.coordinator.execution.QuerySpecification;
import gangway.coordinator.execution.ReadSet;
import gangway.coordinator.execution.StatementPlanner;
import gangway.coordinator.execution.TableSnapshot;
import gangway.coordinator.state.SessionMemory;
import gangway.coordinator.state.SessionState;
import gangway.engine.vector.BatchSizes;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import gangway.expression.evaluation.ConstantFolder;
import gangway.expression.evaluation.Evaluator;
import gangway.planner.PreparedQuery;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Runs a {@link ChangeInput} under one ticket, and gives each of its statements its outcome. */
record ChangeRunner(
        SessionState session,
        TicketClient tickets,
        @Nullable TableSnapshot tableSnapshot) {
    ChangeRunner(SessionState session, TicketClient tickets) {
        this(session, tickets, null);
    }

    /** Runs an {@code INSERT} whose {@code rows} the coordinator has computed. It returns rows in that order. */
    WriteOutcome runInsert(QueryInvocation invocation, Batch rows) {
        AnalyzedQuery query = invocation.query();
        ChangeInput input = ChangeInput.fromInsert(
                query.getWriteTarget().table(), invocation.bound().getWriteRules(), rows);
        return runChanges(input, List.of(new RowStatement(query, invocation.parameters())), invocation.context())
                .getFirst();
    }

    /** Like {@link #runInsert}, for rows that read stored tables. The workers compute them under a ticket of their own. */
    WriteOutcome queryAndInsertRows(QueryInvocation invocation) {
        AnalyzedQuery query = invocation.query();
        BatchBuilder rows = new BatchBuilder(query.getWriteTarget().table().getColumnTypes());
        QueryHandle handle = tickets.submitWork(
                query.sql(),
                new QuerySpecification.DistributedWork(
                        new StatementPlanner(invocation.bound().toInputQuery()),
                        session.getSettings().getMaxThreadsPerWorker(),
                        null),
                null,
                view -> {
                    if (!query.isCurrent(
                            new PastResolver(session, view, invocation.context(), invocation.parameters()))) {
                        throw new SqlException(
                                SqlState.SERIALIZATION_FAILURE,
                                "a relation of the statement has changed while it was queued");
                    }
                    query.checkPrivileges(view);
                });
        try (RowStream stream = tickets.awaitRows(handle);
                SessionMemory.Allocation memory = session.getMemory().openAllocation()) {
            stream.readRows(RowStream.ALL_ROWS, (batch, rowIndex) -> {
                rows.appendRange(batch, rowIndex, 1);
                memory.resize(5 * rows.getRetainedBytes());
            });
            session.getTransaction()
                    .recordRead(new ReadSet(handle.getReadSet().catalogVersion(), invocation.listUsedTables()));
            return runInsert(invocation, rows.build());
        }
    }

    List<WriteOutcome> runChanges(ChangeInput input, List<RowStatement> statements, EvaluationContext context) {
        boolean returnsRows =
                Iterables.any(statements, statement -> statement.query().returnsRows());
        List<List<List<@Nullable Object>>> rowsByStatement = new ArrayList<>();
        statements.forEach(_ -> rowsByStatement.add(new ArrayList<>(1)));
        try (SessionMemory.Allocation memory = session.getMemory().openAllocation()) {
            for (ChangeInput.Row row : storeChanges(
                    input,
                    Lists.transform(statements, RowStatement::query),
                    returnsRows ? ChangeInput.Output.POSITION_AND_ROW : ChangeInput.Output.POSITION,
                    context,
                    memory)) {
                rowsByStatement.get(row.statementIndex()).add(row.values());
            }
        }
        List<WriteOutcome> outcomes = new ArrayList<>();
        try {
            for (RowStatement statement : statements) {
                List<List<@Nullable Object>> rows = rowsByStatement.get(outcomes.size());
                outcomes.add(new WriteOutcome(
                        statement.query(),
                        rows.size(),
                        statement.query().returnsRows() ? computeReturnedRows(statement, rows, context) : null));
            }
        } catch (SqlException exception) {
            throw outcomes.isEmpty()
                    ? exception
                    : new PartialBatchException(
                            outcomes.stream().map(WriteOutcome::toResult).toList(), exception);
        }
        return outcomes;
    }

    /** Returns what {@code output} selects of the affected rows, in the order of the input. */
    List<ChangeInput.Row> storeChanges(
            ChangeInput input,
            List<AnalyzedQuery> statements,
            ChangeInput.Output output,
            EvaluationContext context,
            SessionMemory.Allocation memory) {
        if (input.getRows().isEmpty()) {
            return List.of();
        }
        Set<Privilege> privileges = new TreeSet<>();
        Set<AnalyzedQuery> queries = Sets.newIdentityHashSet();
        queries.addAll(statements);
        queries.forEach(query -> privileges.addAll(query.listWritePrivileges()));
        QuerySpecification.Work work = input.createWork(output, session.getSettings(), context);
        try (QueryHandle handle = tickets.submitWork(
                statements.getFirst().sql(),
                work,
                input.getTable(),
                tableSnapshot,
                view -> queries.forEach(query -> query.checkPrivileges(query.selectView(session, view))))) {
            long _ = tickets.awaitWrite(handle, List.copyOf(privileges));
            return input.onlyInserts()
                    ? input.getRows()
                    : readAffectedRows(handle, input, output == ChangeInput.Output.POSITION_AND_ROW, memory);
        }
    }

    private static List<ChangeInput.Row> readAffectedRows(
            QueryHandle handle, ChangeInput input, boolean returnsRows, SessionMemory.Allocation memory) {
        List<DataType> types = Lists.newArrayList(DataType.BIGINT);
        types.addAll(returnsRows ? input.getTable().getColumnTypes() : List.of());
        List<List<@Nullable Object>> outputs = new ArrayList<>();
        long byteCount = 0;
        for (Batch batch = handle.readBatch(); batch != null; batch = handle.readBatch()) {
            byteCount += 4 * BatchSizes.estimateValueBytes(batch);
            memory.resize(byteCount);
            outputs.addAll(batch.toRows(types));
        }
        outputs.sort(Comparator.comparingInt(ChangeRunner::getPosition));
        return Lists.transform(outputs, output -> {
            ChangeInput.Row row = input.getRows().get(getPosition(output));
            return new ChangeInput.Row(
                    row.statementIndex(), row.changeIndex(), output.subList(1, output.size()), List.of());
        });
    }

    private static int getPosition(List<@Nullable Object> output) {
        return Math.toIntExact((Long) requireNonNull(output.getFirst()));
    }

    private RowStream computeReturnedRows(
            RowStatement statement, List<List<@Nullable Object>> rows, EvaluationContext context) {
        PreparedQuery.WriteTarget target = statement.query().getWriteTarget();
        List<@Nullable Object> parameters = statement.query().prepared().appendLiterals(statement.parameters());
        List<Expression> values = target.rowLogic().returnedValues().stream()
                .map(value -> ConstantFolder.foldConstants(value, parameters, context))
                .toList();
        Evaluator evaluator = Evaluator.compileAll(values, context);
        BatchBuilder results = new BatchBuilder(Lists.transform(values, Expression::type));
        for (List<List<@Nullable Object>> part : Lists.partition(rows, Batch.MAX_ROW_COUNT)) {
            results.appendBatch(
                    evaluator.evaluateAll(Batch.fromRows(target.table().getColumnTypes(), part)));
        }
        return new BatchRowStream(
                results.build(), session.getMemory().openAllocation().resize(results.getRetainedBytes())::close);
    }
}
