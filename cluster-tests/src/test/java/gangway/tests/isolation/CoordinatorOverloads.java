package gangway.tests.isolation;

import static gangway.tests.isolation.Overload.joinItems;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.OutputStream;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyManager;

/** The overloads of the coordinator and, through it, of the managers. */
final class CoordinatorOverloads {
    private static final String SELECT_IN_LIST = "SELECT %s FROM orders WHERE group_id IN (%s)";

    private CoordinatorOverloads() {}

    static void addOverloads(Overload.Builder overloads) {
        addResults(overloads);
        addLargeStatements(overloads);
        addLocalQueries(overloads);
        addSessions(overloads);
        addCatalogChanges(overloads);
    }

    private static void addResults(Overload.Builder overloads) {
        overloads.addClient(
                "cursors over wide rows",
                3,
                (statement, _) -> openCursors(
                        statement,
                        1000,
                        "SELECT " + joinItems(100, ", ", "id + %s") + " FROM orders ORDER BY id LIMIT 2000"));
        overloads.addClient(
                "cursors over large results", 1, (statement, _) -> openCursors(statement, 17, "TABLE shipments"));
        overloads.addClient(
                "cursors without tickets",
                3,
                (statement, _) ->
                        openCursors(statement, 100, "SELECT repeat('x', 2000) || g FROM generate_series(1, 10000) g"));
        overloads.addClient(
                "cursors of long statements",
                3,
                (statement, _) -> openCursors(
                        statement, 1000, SELECT_IN_LIST.formatted("count(*)", joinItems(20_000, ",", "%s"))));
        overloads.addClient(
                "cursors with large constants",
                1,
                (statement, _) -> openCursors(
                        statement, 1000, "SELECT id FROM orders WHERE id < 20 AND reference < repeat('x', 3000000)"));
        overloads.addDetached("retained results", 20, "TABLE shipments");
        overloads.addClient(
                "clients that do not read",
                30,
                (statement, _) -> getCopyApi(statement).copyOut("COPY long_documents TO STDOUT"));
        overloads.addClient(
                "large result rows",
                10,
                (statement, _) -> getCopyApi(statement)
                        .copyOut("COPY (SELECT repeat(reference, 1000000) FROM orders WHERE id = 7) TO STDOUT"));
        overloads.addClient(
                "exports",
                20,
                (statement, _) -> getCopyApi(statement)
                        .copyOut("COPY (TABLE wide_rows LIMIT 5000) TO STDOUT", OutputStream.nullOutputStream()));
    }

    private static void addLargeStatements(Overload.Builder overloads) {
        overloads.addSizedSql(
                "large INSERTs",
                30,
                80_000,
                size -> "INSERT INTO inserted VALUES " + joinItems(size, ",", "(%1$s,%1$s,'reference of order %1$s')"));
        overloads.addSizedSql("large literals", 30, 3 << 20, size -> "SELECT length('" + "x".repeat(size) + "')");
        overloads.addSizedSql(
                "long IN lists", 30, 100_000, size -> SELECT_IN_LIST.formatted("count(*)", joinItems(size, ",", "%s")));
        overloads.addDetached(
                "large detached statements",
                60,
                SELECT_IN_LIST.formatted("pg_sleep(0.001)", joinItems(100_000, ",", "%s")));
        overloads.addClient(
                "planning of large joins",
                50,
                (statement, clientIndex) ->
                        statement.execute("EXPLAIN SELECT count(*) AS c%s FROM orders o ".formatted(clientIndex)
                                + joinItems(49, " ", "JOIN orders o%1$s ON o%1$s.id = o.id")));
        overloads.addSizedSql(
                "many joins",
                5,
                50,
                size -> "SELECT count(*) FROM orders o, %s WHERE %s"
                        .formatted(joinItems(size, ", ", "orders o%s"), joinItems(size, " AND ", "o%s.id = o.id")));
        overloads.addSizedSql(
                "long unions",
                5,
                900,
                size -> joinItems(size, " UNION ALL ", "SELECT max(reference) FROM orders WHERE group_id = %s"));
        overloads.addSizedSql(
                "deep nesting",
                10,
                15,
                size -> "SELECT max(id) FROM " + "(SELECT id + id % 2 AS id FROM ".repeat(size) + "orders"
                        + ") t".repeat(size));
        overloads.addClient(
                "short statements with large plans",
                5,
                (statement, clientIndex) -> repeatStatement(
                        statement,
                        1000,
                        "EXPLAIN WITH a AS (TABLE wide_rows UNION ALL TABLE wide_rows), b AS (TABLE a UNION ALL TABLE a) SELECT * FROM b t%s_"
                                + clientIndex));
        overloads.addClient(
                "exponential expansion",
                5,
                (statement, clientIndex) -> repeatStatement(
                        statement,
                        100,
                        "SELECT " + "(".repeat(17) + "id" + " BETWEEN 1 AND 2)::int".repeat(17) + " FROM orders t%s_"
                                + clientIndex + " WHERE id = 7"));
        String largeRead = "SELECT count(*) FROM orders WHERE reference = '" + "x".repeat(20 << 20) + "'";
        overloads.addClient("large reads with request ids", 5, (statement, clientIndex) -> {
            statement.execute("SET gangway.request_id = 'read %s'".formatted(clientIndex));
            statement.execute(largeRead);
        });
        overloads.addSizedSql(
                "folding of large constants",
                5,
                20,
                size -> "SELECT count(*) FROM orders WHERE reference IN (%s)"
                        .formatted(joinItems(size, ", ", "repeat('%s', 10000000)")));
    }

    private static void addLocalQueries(Overload.Builder overloads) {
        overloads.addSizedSql(
                "queries without tickets",
                80,
                45_000,
                "SELECT count(*) FROM (SELECT DISTINCT repeat('x', 2000) || g FROM generate_series(1, %s) g) t"
                        ::formatted);
        overloads.addSql(
                "computation without tickets",
                100,
                "SELECT max(md5(repeat(g::text, 200))) FROM generate_series(1, 20000) g");
        overloads.addSizedSql(
                "large values without tickets", 20, 6_000_000, "SELECT md5(initcap(repeat('x', %s)))"::formatted);
        overloads.addSql(
                "catalog queries",
                50,
                "SELECT count(DISTINCT a.attname || b.column_name) FROM pg_attribute a, information_schema.columns b");
        overloads.addClient(
                "polling of system tables",
                20,
                (statement, _) -> repeatStatement(
                        statement,
                        200,
                        "SELECT count(*) FROM gangway.tickets t WHERE t::text > '%s'; TABLE information_schema.columns"));
    }

    private static void addSessions(Overload.Builder overloads) {
        overloads.addClient("prepared statements", 100, CoordinatorOverloads::prepareStatements);
        overloads.addClient("uncommitted INSERTs", 40, (statement, _) -> {
            statement.execute("BEGIN");
            statement.execute("INSERT INTO inserted SELECT g, g, repeat('x', 3000) FROM generate_series(1, 10000) g");
        });
        overloads.addSql("idle connections", 500, "SELECT 1");
        String parameter = "x".repeat(3 << 20);
        overloads.addClient(
                "large parameters of open portals",
                10,
                (statement, _) -> openPortals(statement.getConnection(), parameter));
        byte[] shortRows = joinItems(40_000, "", "%1$s\t%1$s\t%1$s" + "x".repeat(80) + "\n")
                .getBytes(UTF_8);
        overloads.addClient("unfinished COPYs", 100, (statement, _) -> startCopy(statement, shortRows));
        byte[] longRow = ("1\t1\t" + "x".repeat(50 << 20)).getBytes(UTF_8);
        overloads.addClient("unfinished COPY rows", 20, (statement, _) -> startCopy(statement, longRow));
        overloads.addClient("savepoints", 10, (statement, _) -> {
            statement.execute("BEGIN");
            repeatStatement(
                    statement,
                    1000,
                    ("SET application.note = '%1$s" + "x".repeat(4000) + "'; SAVEPOINT s;").repeat(100));
        });
    }

    private static void addCatalogChanges(Overload.Builder overloads) {
        overloads.addClient(
                "small commits",
                30,
                (statement, _) -> repeatStatement(statement, 100, "INSERT INTO inserted VALUES (%s, 1, 'x')"));
        overloads.addClient(
                "schema changes",
                40,
                (statement, _) -> repeatStatement(
                        statement, 100, "DROP TABLE IF EXISTS pg_temp.t; CREATE TEMPORARY TABLE t (c%s int)"));
        overloads.addClient(
                "wide temporary tables",
                5,
                (statement, _) -> repeatStatement(
                        statement, 10_000, "CREATE TEMPORARY TABLE t%s (" + joinItems(1500, ", ", "c%s int") + ")"));
        overloads.addClient(
                "large views",
                5,
                (statement, _) -> repeatStatement(
                        statement, 1000, "CREATE TEMPORARY VIEW v%s AS SELECT '" + "x".repeat(900_000) + "' AS c"));
        overloads.addClient("uncommitted schema changes", 5, (statement, _) -> {
            statement.execute("BEGIN");
            repeatStatement(
                    statement, 10_000, "CREATE TEMPORARY TABLE t%s (c text DEFAULT '" + "x".repeat(200_000) + "')");
        });
    }

    /** Executes {@code sqlFormat} with each index below {@code count}. */
    private static void repeatStatement(Statement statement, int count, String sqlFormat) throws SQLException {
        for (int index = 0; index < count; index++) {
            statement.execute(sqlFormat.formatted(index));
        }
    }

    private static void openPortals(Connection connection, String parameter) throws SQLException {
        connection.setAutoCommit(false);
        List<ResultSet> openResults = new ArrayList<>();
        while (openResults.size() < 200) {
            PreparedStatement query =
                    connection.prepareStatement("SELECT g FROM generate_series(1, 3) g WHERE length(?) > g");
            query.setFetchSize(1);
            query.setString(1, parameter);
            openResults.add(query.executeQuery());
        }
    }

    private static void startCopy(Statement statement, byte[] data) throws SQLException {
        int chunkBytes = 64 << 10;
        CopyIn copy = getCopyApi(statement).copyIn("COPY inserted FROM STDIN");
        for (int offset = 0; offset < data.length; offset += chunkBytes) {
            copy.writeToCopy(data, offset, Math.min(chunkBytes, data.length - offset));
        }
    }

    private static CopyManager getCopyApi(Statement statement) throws SQLException {
        return statement.getConnection().unwrap(PGConnection.class).getCopyAPI();
    }

    private static void openCursors(Statement statement, int cursorCount, String query) throws SQLException {
        for (int cursorIndex = 0; cursorIndex < cursorCount; cursorIndex++) {
            statement.execute("DECLARE c%s CURSOR WITH HOLD FOR %s".formatted(cursorIndex, query));
            statement.execute("FETCH 10 c" + cursorIndex);
        }
    }

    private static void prepareStatements(Statement statement, int clientIndex) throws SQLException {
        for (int messageIndex = 0; messageIndex < 100; messageIndex++) {
            statement.execute(joinItems(
                    100,
                    ";",
                    "PREPARE p" + messageIndex
                            + "_%1$s AS SELECT %1$s FROM orders a JOIN orders b USING (id) JOIN shipments c USING (id) WHERE id = "
                            + clientIndex));
        }
    }
}
