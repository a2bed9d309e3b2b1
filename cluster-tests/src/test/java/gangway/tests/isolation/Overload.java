package gangway.tests.isolation;

import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One way in which a team overloads the cluster while it stays within the documented limits. */
record Overload(String name, Consumer<NoisyTeam> starter) {
    private static final String HUNDRED_COLUMNS = joinItems(100, ", ", "id + %s");

    static List<Overload> listOverloads() {
        return Stream.of(listWorkerOverloads(), listResultOverloads(), listCoordinatorOverloads())
                .flatMap(List::stream)
                .toList();
    }

    private static List<Overload> listWorkerOverloads() {
        return List.of(
                fromSql(
                        "distinct aggregates",
                        1,
                        "SELECT " + joinItems(100, ", ", "count(DISTINCT id %% (2 + 50 * %s))") + " FROM orders"),
                fromSql("top-N of wide rows", 24, "SELECT * FROM wide_rows ORDER BY c77, id LIMIT 100"),
                fromSql("sort of wide rows", 1, "SELECT * FROM wide_rows ORDER BY c77, id OFFSET 1000000"),
                fromSql("long texts", 24, "SELECT count(*) FROM documents WHERE lower(body) LIKE '%x%'"),
                fromSql(
                        "long CASE",
                        1,
                        "SELECT sum(CASE " + joinItems(10_000, " ", "WHEN id %% 50 = %1$s THEN %1$s")
                                + " END) FROM shipments"),
                fromSql(
                        "spilling sorts",
                        12,
                        "SELECT a.reference, b.reference FROM shipments a, orders b ORDER BY 1, 2 OFFSET 1000000000000"),
                fromSql("aggregates that cannot spill", 20, "SELECT length(string_agg(reference, ',')) FROM shipments"),
                fromSql(
                        "skewed joins",
                        20,
                        "SELECT max(a.reference || b.reference) FROM shipments a JOIN shipments b ON a.skewed_key = b.id"),
                fromSql(
                        "large computed values",
                        20,
                        "SELECT max(md5(repeat(reference, 5000))) FROM orders WHERE group_id = 1"),
                fromSql("sleeping queries", 300, "SELECT pg_sleep(1) FROM orders WHERE id = 7"),
                fromSql("computation on all cores", 50, "SELECT max(md5(md5(reference))) FROM shipments"));
    }

    private static List<Overload> listResultOverloads() {
        return List.of(
                fromClient(
                        "cursors over wide rows",
                        3,
                        (statement, _) -> openCursors(
                                statement, 1000, "SELECT " + HUNDRED_COLUMNS + " FROM orders ORDER BY id LIMIT 2000")),
                fromClient(
                        "cursors over large results",
                        1,
                        (statement, _) -> openCursors(statement, 17, "TABLE shipments")),
                fromClient(
                        "cursors without tickets",
                        3,
                        (statement, _) -> openCursors(
                                statement, 100, "SELECT repeat('x', 2000) || g FROM generate_series(1, 10000) g")),
                fromDetached("retained results", 20, "TABLE shipments"));
    }

    private static List<Overload> listCoordinatorOverloads() {
        return List.of(
                fromSql(
                        "large INSERTs",
                        30,
                        "INSERT INTO inserted VALUES "
                                + joinItems(80_000, ",", "(%1$s,%1$s,'reference of order %1$s')")),
                fromSql("large literals", 30, "SELECT length('" + "x".repeat(3 << 20) + "')"),
                fromSql(
                        "long IN lists",
                        30,
                        "SELECT count(*) FROM orders WHERE group_id IN (" + joinItems(100_000, ",", "%s") + ")"),
                fromDetached(
                        "large detached statements",
                        60,
                        "SELECT pg_sleep(0.001) FROM orders WHERE group_id IN (" + joinItems(100_000, ",", "%s") + ")"),
                fromClient("prepared statements", 100, Overload::prepareStatements),
                fromSql(
                        "queries without tickets",
                        80,
                        "SELECT count(*) FROM (SELECT DISTINCT repeat('x', 2000) || g FROM generate_series(1, 45000) g) t"),
                fromSql(
                        "computation without tickets",
                        100,
                        "SELECT max(md5(repeat(g::text, 200))) FROM generate_series(1, 20000) g"),
                fromClient(
                        "planning of large joins",
                        50,
                        (statement, clientIndex) ->
                                statement.execute("EXPLAIN SELECT count(*) AS c%s FROM orders o ".formatted(clientIndex)
                                        + joinItems(49, " ", "JOIN orders o%1$s ON o%1$s.id = o.id"))),
                fromClient("uncommitted INSERTs", 40, (statement, _) -> {
                    statement.execute("BEGIN");
                    statement.execute(
                            "INSERT INTO inserted SELECT g, g, repeat('x', 3000) FROM generate_series(1, 10000) g");
                }),
                fromSql("idle connections", 500, "SELECT 1"));
    }

    static String joinItems(int itemCount, String separator, String itemFormat) {
        return IntStream.range(0, itemCount).mapToObj(itemFormat::formatted).collect(Collectors.joining(separator));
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

    private static Overload fromSql(String name, int clientCount, String sql) {
        return new Overload(name, team -> team.startClients(clientCount, sql));
    }

    private static Overload fromClient(String name, int clientCount, NoisyTeam.Client client) {
        return new Overload(name, team -> team.startClients(clientCount, client));
    }

    private static Overload fromDetached(String name, int statementCount, String sql) {
        return new Overload(name, team -> team.startClients(statementCount, (_, _) -> team.submitDetached(sql)));
    }

    @Override
    public String toString() {
        return name;
    }
}
