package gangway.tests.sql;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Opens connections to one server. */
interface ConnectionSource {
    Connection openConnection() throws SQLException;

    /** Opens a connection in UTC that resolves names in {@code schema}, which is created if it is missing. */
    default Connection openSchema(String schema) throws SQLException {
        Connection connection = openConnection();
        for (String sql : List.of(
                "CREATE SCHEMA IF NOT EXISTS " + schema, "SET search_path = " + schema, "SET TIME ZONE 'UTC'")) {
            QueryOutcome.requireSuccess(connection, sql);
        }
        return connection;
    }
}
