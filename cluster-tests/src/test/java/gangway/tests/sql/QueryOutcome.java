package gangway.tests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.postgresql.core.Oid;
import org.postgresql.jdbc.PgResultSet;

/** The result of a statement as text, or its error. {@code sqlState} is null on success. */
record QueryOutcome(
        List<String> columnNames, List<String> columnTypes, List<List<String>> rows, String sqlState, String message) {
    private static final Set<String> FRACTIONAL_TYPES = Set.of("float4", "float8");
    private static final int MAX_REPORTED_ROW_COUNT = 5;

    static QueryOutcome executeSql(Connection connection, String sql) {
        List<String> names = new ArrayList<>();
        List<String> types = new ArrayList<>();
        List<List<String>> rows = new ArrayList<>();
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            if (statement.execute(sql)) {
                ResultSet resultSet = statement.getResultSet();
                ResultSetMetaData metadata = resultSet.getMetaData();
                for (int column = 1; column <= metadata.getColumnCount(); column++) {
                    names.add(metadata.getColumnLabel(column));
                    types.add(getTypeName(((PgResultSet) resultSet).getColumnOID(column)));
                }
                while (resultSet.next()) {
                    List<String> row = new ArrayList<>();
                    for (int column = 1; column <= names.size(); column++) {
                        row.add(Objects.requireNonNullElse(resultSet.getString(column), "NULL"));
                    }
                    rows.add(row);
                }
            }
            return new QueryOutcome(names, types, rows, null, null);
        } catch (SQLException exception) {
            return new QueryOutcome(List.of(), List.of(), List.of(), exception.getSQLState(), exception.getMessage());
        }
    }

    private static String getTypeName(int oid) {
        return Oid.toString(oid).toLowerCase(Locale.ROOT);
    }

    boolean isSuccess() {
        return sqlState == null;
    }

    static void requireSuccess(Connection connection, String sql) {
        assertThat(executeSql(connection, sql).message).as("error of %s", sql).isNull();
    }

    /** Describes how this differs from {@code expected}. Numbers must be exactly equal, and numerics must have the same scale. */
    Optional<String> findDifference(QueryOutcome expected, boolean isOrdered) {
        if (!Objects.equals(sqlState, expected.sqlState)) {
            return Optional.of("error %s %s, expected %s".formatted(sqlState, message, expected.sqlState));
        }
        if (!columnNames.equals(expected.columnNames) || !columnTypes.equals(expected.columnTypes)) {
            return Optional.of("columns %s %s, expected %s %s"
                    .formatted(columnNames, columnTypes, expected.columnNames, expected.columnTypes));
        }
        List<String> actualRows = formatRows(isOrdered);
        List<String> expectedRows = expected.formatRows(isOrdered);
        int index = Arrays.mismatch(actualRows.toArray(), expectedRows.toArray());
        if (index < 0) {
            return Optional.empty();
        }
        return Optional.of("rows differ: got %s rows, expected %s; from index %s got %s, expected %s"
                .formatted(
                        actualRows.size(),
                        expectedRows.size(),
                        index,
                        actualRows.stream()
                                .skip(index)
                                .limit(MAX_REPORTED_ROW_COUNT)
                                .toList(),
                        expectedRows.stream()
                                .skip(index)
                                .limit(MAX_REPORTED_ROW_COUNT)
                                .toList()));
    }

    private List<String> formatRows(boolean isOrdered) {
        Stream<String> lines = rows.stream()
                .map(row -> IntStream.range(0, row.size())
                        .mapToObj(index -> normalizeValue(columnTypes.get(index), row.get(index)))
                        .collect(Collectors.joining("|")));
        return (isOrdered ? lines : lines.sorted()).toList();
    }

    private static String normalizeValue(String type, String value) {
        return FRACTIONAL_TYPES.contains(type) && Character.isDigit(value.charAt(value.length() - 1))
                ? new BigDecimal(value).stripTrailingZeros().toPlainString()
                : value;
    }
}
