package gangway.benchmark.monthend;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import gangway.benchmark.GeneratedTable;
import gangway.benchmark.ParallelTasks;
import gangway.benchmark.ProgressListener;
import gangway.benchmark.QueryResult;
import gangway.benchmark.TableLoader;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.duckdb.DuckDBConnection;

/** Holds DuckDB's answer to every query of a trace. Thread-safe. */
public final class AnswerChecker implements Serializable {
    private static final long serialVersionUID = 1;

    private final ImmutableMap<String, QueryResult> expectedResultsBySql;

    private AnswerChecker(ImmutableMap<String, QueryResult> expectedResultsBySql) {
        this.expectedResultsBySql = expectedResultsBySql;
    }

    /** Generates {@code tables} again in an in-memory DuckDB, and runs {@code trace} there. */
    public static AnswerChecker computeAnswers(
            List<GeneratedTable> tables, List<TraceQuery> trace, ProgressListener listener)
            throws SQLException, ExecutionException, InterruptedException {
        try (DuckDBConnection database = (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:;threads=1")) {
            TableLoader.DUCKDB.loadTables(database::duplicate, tables, listener);
            return queryAnswers(database, trace, listener);
        }
    }

    /** Runs {@code trace} on {@code database}, which has the tables. */
    public static AnswerChecker queryAnswers(
            DuckDBConnection database, List<TraceQuery> trace, ProgressListener listener)
            throws ExecutionException, InterruptedException {
        List<Callable<Map.Entry<String, QueryResult>>> tasks = new ArrayList<>();
        trace.stream()
                .map(TraceQuery::sql)
                .distinct()
                .forEach(sql -> tasks.add(() -> {
                    try (Connection connection = database.duplicate()) {
                        return Map.entry(sql, QueryResult.executeQuery(connection, sql));
                    }
                }));
        return new AnswerChecker(
                ImmutableMap.copyOf(ParallelTasks.runTasks("Computing expected answers", tasks, listener)));
    }

    /** Takes the answers from a replay on DuckDB. */
    public static AnswerChecker collectAnswers(List<QueryOutcome> outcomes) throws SQLException {
        ImmutableMap.Builder<String, QueryResult> resultsBySql = ImmutableMap.builder();
        for (QueryOutcome outcome : outcomes) {
            if (outcome.error() != null) {
                throw outcome.error();
            }
            resultsBySql.put(outcome.query().sql(), requireNonNull(outcome.result()));
        }
        return new AnswerChecker(resultsBySql.buildKeepingLast());
    }

    /** Reads a file that {@link #writeAnswers} wrote. */
    public static AnswerChecker readAnswers(Path file) throws IOException, ClassNotFoundException {
        try (ObjectInputStream input = new ObjectInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            return (AnswerChecker) input.readObject();
        }
    }

    public void writeAnswers(Path file) throws IOException {
        try (ObjectOutputStream output =
                new ObjectOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))) {
            output.writeObject(this);
        }
    }

    /** Describes how {@code result} differs from the expected answer to {@code query}, if it does. */
    public Optional<String> findDifference(TraceQuery query, QueryResult result) {
        return result.findDifference(requireNonNull(expectedResultsBySql.get(query.sql())), query.isOrdered());
    }
}
