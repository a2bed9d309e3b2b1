package gangway.cli.cluster;

import com.google.common.collect.Lists;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Runs an administrator's statements on the first coordinator of a local cluster that accepts a connection. */
record ClusterQueries(List<LocalNode> coordinators) {
    ClusterQueries(ClusterFile cluster) {
        this(cluster.listNodes(NodeRole.COORDINATOR));
    }

    /** Returns the first column. */
    List<String> queryColumn(String sql) throws SQLException {
        return Lists.transform(queryRows(sql), List::getFirst);
    }

    /** Returns the second column by the first. */
    Map<String, String> queryMap(String sql) throws SQLException {
        return queryRows(sql).stream().collect(Collectors.toMap(List::getFirst, List::getLast, (first, _) -> first));
    }

    void executeStatement(String sql) throws SQLException {
        try (Connection connection = openConnection();
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    private List<List<String>> queryRows(String sql) throws SQLException {
        try (Connection connection = openConnection();
                Statement statement = connection.createStatement();
                ResultSet resultSet = statement.executeQuery(sql)) {
            List<List<String>> rows = new ArrayList<>();
            while (resultSet.next()) {
                List<String> values = new ArrayList<>();
                for (int column = 1; column <= resultSet.getMetaData().getColumnCount(); column++) {
                    values.add(resultSet.getString(column));
                }
                rows.add(values);
            }
            return rows;
        }
    }

    private Connection openConnection() throws SQLException {
        String hosts = coordinators.stream()
                .map(node -> node.host() + ":" + node.sqlPort())
                .collect(Collectors.joining(","));
        return DriverManager.getConnection(
                "jdbc:postgresql://%s/gangway?user=admin&socketTimeout=15&preferQueryMode=simple".formatted(hosts));
    }
}
