package gangway.tests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Runs queries on PostgreSQL and Gangway, and collects the differences. Thread-safe. */
final class DifferentialReport {
    private static final int MAX_REPORTED_DIFFERENCE_COUNT = 20;

    /** PostgreSQL's errors for the statements that the manual lists as accepted. */
    private static final Pattern ACCEPTED_ERRORS =
            Pattern.compile("are not allowed in FILTER|subquery uses ungrouped column|arguments to GROUPING must be");

    private final List<String> differences = new ArrayList<>();
    private final Multiset<String> oracleErrors = TreeMultiset.create();
    private int comparedCount;
    private int nonEmptyCount;

    /** Returns whether the rows were compared, which it is unless PostgreSQL rejects it. */
    boolean compareQuery(Connection oracle, Connection gangway, String origin, String sql, boolean isOrdered) {
        QueryOutcome expected = QueryOutcome.executeSql(oracle, sql);
        Optional<String> difference = expected.isSuccess()
                ? QueryOutcome.executeSql(gangway, sql).findDifference(expected, isOrdered)
                : findMissingError(gangway, sql, expected);
        synchronized (this) {
            difference.ifPresent(description -> differences.add("%s: %s%n%s".formatted(origin, description, sql)));
            if (expected.isSuccess()) {
                comparedCount++;
                nonEmptyCount += expected.rows().isEmpty() ? 0 : 1;
            } else {
                oracleErrors.add(expected.sqlState());
            }
        }
        return expected.isSuccess();
    }

    /** Only errors of analysis are compared, because those of execution depend on the plan. */
    private static Optional<String> findMissingError(Connection gangway, String sql, QueryOutcome expected) {
        return expected.sqlState().startsWith("42")
                        && !ACCEPTED_ERRORS.matcher(expected.message()).find()
                        && QueryOutcome.executeSql(gangway, sql).isSuccess()
                ? Optional.of("succeeded, expected " + expected.message())
                : Optional.empty();
    }

    synchronized int getComparedCount() {
        return comparedCount;
    }

    synchronized List<String> getOracleSqlStates() {
        return List.copyOf(oracleErrors);
    }

    /** Returns the differences, shortest first. */
    synchronized List<String> getDifferences() {
        return differences.stream()
                .sorted(Comparator.comparingInt(String::length))
                .toList();
    }

    void assertNoDifferences() {
        System.out.println(this);
        assertThat(getDifferences().stream().limit(MAX_REPORTED_DIFFERENCE_COUNT))
                .as("%s", this)
                .isEmpty();
    }

    @Override
    public synchronized String toString() {
        return "%s queries compared (%s with rows), %s differences; rejected by PostgreSQL: %s"
                .formatted(comparedCount, nonEmptyCount, differences.size(), oracleErrors);
    }
}
