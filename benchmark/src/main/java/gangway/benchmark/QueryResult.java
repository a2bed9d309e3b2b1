package gangway.benchmark;

import java.io.Serializable;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The rows of a query, with values in a form that does not depend on the JDBC driver. */
public record QueryResult(List<List<@Nullable Object>> rows) implements Serializable {
    /** The relative tolerance that applies if either of two numbers is a float. Other values must be equal. */
    private static final double FLOAT_TOLERANCE = 1e-9;

    public static QueryResult executeQuery(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet resultSet = statement.executeQuery(sql)) {
            return readRows(resultSet);
        }
    }

    public static QueryResult readRows(ResultSet resultSet) throws SQLException {
        ResultSetMetaData metadata = resultSet.getMetaData();
        List<List<@Nullable Object>> rows = new ArrayList<>();
        while (resultSet.next()) {
            List<@Nullable Object> row = new ArrayList<>();
            for (int column = 1; column <= metadata.getColumnCount(); column++) {
                Object value = readValue(resultSet, column, metadata.getColumnType(column));
                row.add(resultSet.wasNull() ? null : value);
            }
            rows.add(row);
        }
        return new QueryResult(rows);
    }

    /** Describes the first difference from {@code expected}. Unless {@code isOrdered}, rows are compared as multisets. */
    public Optional<String> findDifference(QueryResult expected, boolean isOrdered) {
        if (rows.size() != expected.rows.size()) {
            return Optional.of("expected %s rows, got %s".formatted(expected.rows.size(), rows.size()));
        }
        List<List<@Nullable Object>> actualRows = isOrdered ? rows : sortRows();
        List<List<@Nullable Object>> expectedRows = isOrdered ? expected.rows : expected.sortRows();
        for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
            if (!isSameRow(actualRows.get(rowIndex), expectedRows.get(rowIndex))) {
                return Optional.of("row %s: expected %s, got %s"
                        .formatted(rowIndex + 1, expectedRows.get(rowIndex), actualRows.get(rowIndex)));
            }
        }
        return Optional.empty();
    }

    private static @Nullable Object readValue(ResultSet resultSet, int column, int sqlType) throws SQLException {
        return switch (sqlType) {
            case Types.BOOLEAN, Types.BIT -> resultSet.getBoolean(column);
            case Types.REAL, Types.FLOAT, Types.DOUBLE -> resultSet.getDouble(column);
            case Types.TIMESTAMP -> Objects.toString(resultSet.getTimestamp(column));
            default -> {
                Object value = resultSet.getObject(column);
                yield value instanceof Number ? new BigDecimal(value.toString()) : Objects.toString(value);
            }
        };
    }

    private List<List<@Nullable Object>> sortRows() {
        return rows.stream()
                .sorted((left, right) -> Arrays.compare(left.toArray(), right.toArray(), QueryResult::compareValues))
                .toList();
    }

    private static int compareValues(@Nullable Object left, @Nullable Object right) {
        if (left == null || right == null) {
            return Boolean.compare(left == null, right == null);
        }
        if (left instanceof BigDecimal leftNumber && right instanceof BigDecimal rightNumber) {
            return leftNumber.compareTo(rightNumber);
        }
        if (left instanceof Number leftNumber && right instanceof Number rightNumber) {
            return Double.compare(leftNumber.doubleValue(), rightNumber.doubleValue());
        }
        return left.toString().compareTo(right.toString());
    }

    private static boolean isSameRow(List<@Nullable Object> actual, List<@Nullable Object> expected) {
        boolean isSame = actual.size() == expected.size();
        for (int index = 0; isSame && index < actual.size(); index++) {
            isSame = compareValues(actual.get(index), expected.get(index)) == 0
                    || isCloseFloat(actual.get(index), expected.get(index));
        }
        return isSame;
    }

    private static boolean isCloseFloat(@Nullable Object actual, @Nullable Object expected) {
        return (actual instanceof Double || expected instanceof Double)
                && actual instanceof Number actualNumber
                && expected instanceof Number expectedNumber
                && Math.abs(actualNumber.doubleValue() - expectedNumber.doubleValue())
                        < FLOAT_TOLERANCE * Math.max(1, Math.abs(expectedNumber.doubleValue()));
    }
}
