package gangway.tests.faults.workload;

import com.google.common.base.Throwables;
import gangway.tests.faults.history.Call;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;

/** One client's connection, which times each request and reconnects after an error. Not thread-safe. */
final class SqlSession implements AutoCloseable {
    interface Action<T> {
        T runAction(Connection connection) throws SQLException, IOException;
    }

    interface RowReader<T> {
        T readRow(ResultSet row) throws SQLException;
    }

    record Reply<T>(Call call, T value) {}

    private final ClusterEndpoints endpoints;
    private final String team;
    private final IntSupplier coordinatorIndexes;
    private Connection connection;

    SqlSession(ClusterEndpoints endpoints, String team, IntSupplier coordinatorIndexes) {
        this.endpoints = endpoints;
        this.team = team;
        this.coordinatorIndexes = coordinatorIndexes;
    }

    <T> Reply<T> sendRequest(T valueOnError, Action<T> action) {
        long startMillis = System.currentTimeMillis();
        try {
            if (connection == null) {
                connection = endpoints.openConnection(coordinatorIndexes.getAsInt(), team);
            }
            T value = action.runAction(connection);
            return new Reply<>(new Call(team, startMillis, System.currentTimeMillis(), Call.SUCCESS, ""), value);
        } catch (SQLException | IOException exception) {
            Call call = new Call(
                    team, startMillis, System.currentTimeMillis(), getSqlState(exception), exception.getMessage());
            close();
            return new Reply<>(call, valueOnError);
        }
    }

    <T> Reply<List<T>> queryRows(String sql, RowReader<T> reader) {
        return sendRequest(List.of(), openConnection -> {
            try (Statement statement = openConnection.createStatement();
                    ResultSet resultSet = statement.executeQuery(sql)) {
                List<T> rows = new ArrayList<>();
                while (resultSet.next()) {
                    rows.add(reader.readRow(resultSet));
                }
                return rows;
            }
        });
    }

    static long executeUpdate(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            return statement.executeUpdate(sql);
        }
    }

    private String getSqlState(Exception exception) {
        if (connection != null && Throwables.getRootCause(exception) instanceof SocketTimeoutException) {
            return Call.CLIENT_TIMEOUT;
        }
        return exception instanceof SQLException sqlException ? String.valueOf(sqlException.getSQLState()) : "08006";
    }

    @Override
    public void close() {
        try (Connection _ = connection) {
            connection = null;
        } catch (SQLException _) {
            // The connection is already broken.
        }
    }
}
