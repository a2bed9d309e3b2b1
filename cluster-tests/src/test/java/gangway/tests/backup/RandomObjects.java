package gangway.tests.backup;

import com.google.common.collect.ImmutableMap;
import gangway.tests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Creates and changes every kind of object at random. A statement that the cluster refuses is skipped. */
final class RandomObjects {
    static final List<String> SCHEMAS = List.of("public", "books", "\"Odd Schema\"");

    private static final Pattern PLACEHOLDER = Pattern.compile("<([a-z ]+)>");

    /** {@code <new KIND>} is an unused name, {@code <KIND>} a random earlier one, and {@code <same>} repeats the previous one. */
    private static final List<String> TEMPLATES = """
            CREATE TEAM <new team> WITH (weight = <number>, queue_order = 'fair', storage_limit = '1GB')
            CREATE USER <new user> PASSWORD 'secret' TEAM <team>
            CREATE ROLE <new role>
            CREATE ROLE <new role> FOR GROUP 'staff' TEAM <team> READ ONLY
            GRANT <role> TO <grantee>
            ALTER USER <user> SET statement_timeout = '<number>min'
            ALTER USER <user> <user option>
            ALTER TEAM <team> PAUSE
            CREATE LOCATION <new location> URL 's3://lake/<same>/' PROFILE 'test'
            GRANT READ ON LOCATION <location> TO <team>
            GRANT CREATE ON SCHEMA <schema> TO <grantee>
            ALTER SCHEMA books OWNER TO <team>
            ALTER DEFAULT PRIVILEGES FOR ROLE admin IN SCHEMA "Odd Schema" GRANT SELECT, HISTORY ON TABLES TO <team>
            CREATE TABLE <new table> (id bigint PRIMARY KEY, a int, b text) DISTRIBUTED BY (id); INSERT INTO <same> <rows>
            CREATE TABLE <new table> (id serial, a int NOT NULL, b varchar(20) DEFAULT 'x') DISTRIBUTED REPLICATED; INSERT INTO <same> <rows>
            CREATE TABLE <new table> (id int, a int, b text, n int GENERATED ALWAYS AS IDENTITY (START 5 INCREMENT 2)); INSERT INTO <same> <rows>
            CREATE TABLE <new table> (id int UNIQUE, a int, b text) WITH (history_retention = '<number> days') DISTRIBUTED BY (id)
            INSERT INTO <table> (id, a) VALUES (1000 + <number>, 3)
            UPDATE <table> SET a = a + 1 WHERE id % 3 = 0
            DELETE FROM <table> WHERE id % 7 = <number>
            TRUNCATE <table>
            ALTER TABLE <table> ADD <new column> <column type>
            ALTER TABLE <table> DROP b CASCADE
            ALTER TABLE <table> RENAME b TO <new column>
            ALTER TABLE <table> ALTER a TYPE bigint
            ALTER TABLE <table> ALTER a TYPE numeric(12, 1) USING a / 2.0
            ALTER TABLE <table> ADD CHECK (id < extract(epoch FROM now()))
            ALTER TABLE <table> ADD FOREIGN KEY (id) REFERENCES <table> (id) NOT ENFORCED
            ALTER TABLE <table> SET (shards = <number>)
            ALTER TABLE <table> CLUSTER BY (a)
            ALTER TABLE <table> SET SCHEMA <schema>
            ALTER TABLE <relation> OWNER TO <team>
            ALTER TABLE <relation> RENAME TO <new table name>
            CREATE UNIQUE INDEX ON <table> (id, a)
            DROP TABLE <table> CASCADE
            CREATE VIEW <new view> AS SELECT id, a FROM <relation>
            CREATE OR REPLACE VIEW <view> AS SELECT id, a FROM <relation> WHERE id > 1
            CREATE VIEW <new view> AS SELECT id, <function>(a::int) AS a FROM <relation>
            CREATE VIEW <new view> AS SELECT '<relation>'::regclass::text AS name
            CREATE VIEW <new view> AS SELECT count(*) >= 0 AS has_count FROM <system table>
            CREATE MATERIALIZED VIEW <new materialized> AS SELECT id, a FROM <relation>
            CREATE MATERIALIZED VIEW <new materialized> AS SELECT id, a FROM <relation> WITH NO DATA
            CREATE FUNCTION <new function>(n int, m int DEFAULT <number>) RETURNS int STRICT RETURN n + m
            CREATE FUNCTION <new function>(n int) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) + n FROM pg_am'
            CREATE FUNCTION <new set function>() RETURNS SETOF <table> LANGUAGE sql AS 'TABLE <same>'
            COMMENT ON TABLE <table> IS 'a ''quoted'' comment'
            COMMENT ON COLUMN <relation>.a IS 'amount'
            GRANT SELECT, HISTORY ON <relation> TO <grantee>
            REVOKE DELETE ON <table> FROM admin
            GRANT SELECT ON gangway.stored_statements TO <grantee>
            REVOKE SELECT ON gangway.login_history FROM PUBLIC
            CREATE SNAPSHOT <new snapshot> FOR SCHEMA books""".lines().toList();

    private static final ImmutableMap<String, List<String>> CHOICES = ImmutableMap.of(
            "schema",
            SCHEMAS,
            "number",
            List.of("1", "2", "3", "5"),
            "user option",
            List.of("READ ONLY", "NOLOGIN", "SUPERUSER", "VALID UNTIL '2099-01-01'"),
            "rows",
            List.of("(id, a, b) SELECT n, n % 5, 'b' || n FROM generate_series(1, 40) n"),
            "column type",
            List.of(
                    "numeric DEFAULT 1.50",
                    "jsonb DEFAULT '{\"a\": 1}'",
                    "text[] NOT NULL DEFAULT '{x,NULL}'",
                    "timestamptz DEFAULT now()",
                    "interval DEFAULT '1 mon'",
                    "bytea DEFAULT '\\x00'",
                    "float8 DEFAULT 'NaN'",
                    "uuid",
                    "bigserial"),
            "system table",
            List.of("gangway.tickets", "gangway.usage", "pg_class", "information_schema.tables"));

    /** What each table of a snapshot showed at its creation, by the name of its restored copy. */
    final Map<String, List<String>> rowsBySnapshotCopy = new TreeMap<>();

    final List<String> transcript = new ArrayList<>();

    private final Random random;
    private final Connection connection;
    private final Map<String, List<String>> namesByKind = new HashMap<>(CHOICES);
    private int nameCount;

    RandomObjects(Connection connection, long seed) {
        this.connection = connection;
        random = new Random(seed);
    }

    /** Runs at least {@code stepCount} statements, and returns the templates of which none has succeeded. */
    Set<String> runSteps(int stepCount) throws SQLException {
        executeSql("CREATE SCHEMA books; CREATE SCHEMA \"Odd Schema\"; SELECT FROM gangway.usage");
        Set<String> unusedTemplates = new LinkedHashSet<>(TEMPLATES);
        for (int step = 0; step < stepCount || (!unusedTemplates.isEmpty() && step < 4 * stepCount); step++) {
            String template = pickElement(step < stepCount ? TEMPLATES : List.copyOf(unusedTemplates));
            if (tryTemplate(template)) {
                unusedTemplates.remove(template);
            }
        }
        return unusedTemplates;
    }

    static List<String> readRows(Connection connection, String relation) throws SQLException {
        return TestCluster.queryRows(connection, "SELECT to_json(r)::text FROM %s r ORDER BY 1".formatted(relation));
    }

    private boolean tryTemplate(String template) throws SQLException {
        Map<String, String> newNamesByKind = new HashMap<>();
        List<String> values = new ArrayList<>();
        String sql = PLACEHOLDER.matcher(template).replaceAll(match -> {
            String kind = match.group(1);
            values.add(kind.equals("same") ? values.getLast() : chooseValue(kind, newNamesByKind));
            return Matcher.quoteReplacement(values.getLast());
        });
        try {
            executeSql(sql);
        } catch (SQLException exception) {
            if (exception.getSQLState().matches("XX.*|08.*")) {
                throw exception;
            }
            return false;
        }
        transcript.add(sql);
        newNamesByKind.forEach((kind, name) ->
                namesByKind.computeIfAbsent(kind, _ -> new ArrayList<>()).add(name));
        if (newNamesByKind.containsKey("snapshot")) {
            for (String table : TestCluster.queryRows(connection, """
                    SELECT tablename FROM pg_tables WHERE schemaname = 'books'
                    UNION ALL SELECT matviewname FROM pg_matviews WHERE schemaname = 'books' AND ispopulated""")) {
                rowsBySnapshotCopy.put(
                        newNamesByKind.get("snapshot") + "_books." + table, readRows(connection, "books." + table));
            }
        }
        return true;
    }

    private String chooseValue(String kind, Map<String, String> newNamesByKind) {
        if (kind.startsWith("new ")) {
            String newKind = kind.substring("new ".length());
            String name = newKind.replace(' ', '_') + "_" + ++nameCount;
            if (newKind.matches("table|view|materialized|.*function")) {
                name = pickElement(SCHEMAS) + "." + name;
            }
            newNamesByKind.put(newKind, name);
            return name;
        }
        return switch (kind) {
            case "relation" -> chooseValue(pickElement(List.of("table", "view", "materialized")), newNamesByKind);
            case "grantee" -> chooseValue(pickElement(List.of("team", "user", "role")), newNamesByKind);
            default -> pickElement(namesByKind.getOrDefault(kind, List.of("undefined")));
        };
    }

    private String pickElement(List<String> values) {
        return values.get(random.nextInt(values.size()));
    }

    private void executeSql(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }
}
