package gangway.tests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.PostgresServer;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares families of nearly equal queries with PostgreSQL, to detect a cache whose key omits an input. The members of a family
 * differ from its base query in one choice, and run repeatedly, in random order and in sessions with different settings. The system
 * properties {@code gangway.random.rounds} and {@code .seed} select a longer or different run.
 */
final class SimilarQueryTest {
    private static final int RUNS_PER_SESSION = 2;

    /** A choice among alternatives, written {@code {a|b}}. */
    private static final Pattern CHOICE = Pattern.compile("\\{([^}]*)}");

    private static final List<String> SESSION_SETTINGS = List.of(
            "SET TimeZone = 'America/Chicago'; SET IntervalStyle = 'iso_8601'; SET extra_float_digits = -3",
            "SET TimeZone = 'Asia/Shanghai'");

    private static final String OPTIONAL_BOUNDS = """
            {|AND (s.max_days IS NULL OR t.days <= s.max_days)|AND (s.max_days IS NULL OR t.days > s.max_days)\
            |AND (t.days IS NULL OR t.days <= s.max_days)|AND t.days < s.max_days|AND t.days <> s.max_days\
            |AND (s.max_days IS NULL OR t.max_kg >= s.max_days)}""";

    private static final List<String> TEMPLATES = List.of(
            """
            SELECT count(*), sum(s.kg), sum(s.max_days), sum(t.days), sum(t.max_kg) FROM shipments s {JOIN|LEFT JOIN}
              (SELECT * FROM tariffs {|WHERE days > 1|WHERE days > 2}) t ON s.lane = t.lane AND s.kg {<=|<|>} t.max_kg
            """ + OPTIONAL_BOUNDS,
            """
            SELECT count(*), sum(s.kg), sum(s.max_days) FROM shipments s WHERE {EXISTS|NOT EXISTS}
              (SELECT FROM tariffs t WHERE s.lane {=|IS NOT DISTINCT FROM} t.lane AND s.kg {<=|>=} t.max_kg
            """ + OPTIONAL_BOUNDS + ")",
            """
            SELECT count(*), sum(s.kg), sum(s.max_days), sum(t.days) FROM shipments s {JOIN|LEFT JOIN} tariffs t
              ON s.lane = t.lane AND s.kg {>|>=} t.min_kg AND {s.kg <= t.max_kg|s.kg < t.max_kg|(t.max_kg IS NULL OR s.kg <= t.max_kg)}
            """ + OPTIONAL_BOUNDS,
            """
            SELECT min(v.value)::text, max(v.value)::text, count(*) FROM shipments s {JOIN|LEFT JOIN} (SELECT id,
              {departed_at AT TIME ZONE 'CST'|departed_at AT TIME ZONE 'UTC'|(departed_at AT TIME ZONE 'UTC') AT TIME ZONE 'CST'\
            |date_trunc('day', departed_at, 'CST')|date_trunc('day', departed_at)|departed_at::date|extract(hour FROM departed_at)\
            |departed_at + interval '1 month'|to_char(departed_at, 'HH24')|duration::text|concat(duration, ratio)|ratio::text\
            |seal::text|quote_nullable(duration)|array_to_string(ARRAY[ratio], ',')|to_jsonb(departed_at) ->> 0\
            |id * 1.0|id * 1.00|id * 2} AS value FROM voyages) v ON v.id = s.voyage_id
            """,
            // Keys and values that are not NULL in a padded row.
            """
            SELECT count(*), count(a.id), count(b.id), sum(a.id), sum(b.id), sum(coalesce(b.lane, a.lane, 0))
              FROM (SELECT id, lane, coalesce(lane, 0) AS filled FROM shipments WHERE id < 60) a {FULL|LEFT|RIGHT} JOIN
              (SELECT id, nullif(max_days, 3) AS lane, 1 AS one FROM shipments WHERE id > 2960) b
              ON {coalesce(a.lane, 0) = b.lane|a.lane = coalesce(b.lane, 0)|a.lane = b.lane|a.filled = b.lane\
            |coalesce(a.lane, 0) = coalesce(b.lane, 0)|greatest(a.lane, 2) = b.lane|a.lane = b.one\
            |CASE WHEN a.lane IS NULL THEN 1 ELSE a.lane END = b.lane}
              WHERE {coalesce(b.lane, a.lane, 0)|coalesce(a.lane, b.lane, 0)|coalesce(a.lane, 0, b.lane)|coalesce(a.filled, b.lane)\
            |coalesce(b.lane, greatest(a.lane, 2))|coalesce(a.lane, b.one)|coalesce(b.lane, 0)|b.one|greatest(a.lane, 2)}
              {= 0|= 2|IS DISTINCT FROM 0|IS NULL|< 2}
            """);

    private static PostgresServer postgres;
    private static TestCluster cluster;

    private record Session(Connection oracle, Connection gangway) {
        void executeSql(String sql) {
            QueryOutcome.requireSuccess(oracle, sql.replace(" DISTRIBUTED REPLICATED", ""));
            QueryOutcome.requireSuccess(gangway, sql);
        }
    }

    private record Run(String sql, Session session) {}

    @BeforeAll
    static void startServers() throws IOException {
        postgres = PostgresServer.start();
        cluster = TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 2);
    }

    @AfterAll
    static void stopServers() throws IOException {
        try (PostgresServer _ = postgres) {
            cluster.close();
        }
    }

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("gangway.random.seed", 0);
        return LongStream.range(firstSeed, firstSeed + Integer.getInteger("gangway.random.rounds", 4));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void matchesPostgresInAnyOrder(long seed) throws SQLException {
        String schema = "seed_" + seed;
        ConnectionSource oracleSource = postgres::openConnection;
        ConnectionSource gangwaySource = () -> cluster.openConnection(0, "admin");
        DifferentialReport report = new DifferentialReport();
        try (Connection firstOracle = oracleSource.openSchema(schema);
                Connection firstGangway = gangwaySource.openSchema(schema);
                Connection secondOracle = postgres.openConnection();
                Connection secondGangway = cluster.openConnection(0, "admin")) {
            List<Session> sessions =
                    List.of(new Session(firstOracle, firstGangway), new Session(secondOracle, secondGangway));
            for (int index = 0; index < sessions.size(); index++) {
                sessions.get(index).executeSql("SET search_path = " + schema + "; " + SESSION_SETTINGS.get(index));
            }
            createTables(sessions.getFirst());
            Random random = new Random(seed);
            for (String template : TEMPLATES) {
                List<Run> runs = new ArrayList<>();
                for (String sql : generateFamily(template, random, /* usesFirstChoices= */ seed == 0)) {
                    sessions.forEach(
                            session -> runs.addAll(Collections.nCopies(RUNS_PER_SESSION, new Run(sql, session))));
                }
                Collections.shuffle(runs, random);
                for (Run run : runs) {
                    report.compareQuery(run.session.oracle, run.session.gangway, schema, run.sql, false);
                }
                // The next family must see the write, although it reads the same columns.
                sessions.getLast().executeSql("UPDATE tariffs SET days = days + 1 WHERE lane = " + random.nextInt(10));
            }
        }
        report.assertNoDifferences();
        assertThat(report.getOracleSqlStates()).isEmpty();
    }

    private static void createTables(Session session) {
        session.executeSql("""
                CREATE TABLE shipments AS SELECT i AS id, nullif(i % 11, 10) AS lane, i % 997 AS kg, nullif(i % 7, 0) AS max_days,
                  i % 48 AS voyage_id FROM generate_series(1, 3000) i;
                CREATE TABLE tariffs (lane int, min_kg int, max_kg int, days int) DISTRIBUTED REPLICATED;
                INSERT INTO tariffs SELECT nullif(lane, 9), i * 25 - 25, nullif(i * 25, 1000), nullif(i % 6, 0)
                  FROM generate_series(1, 40) i, generate_series(0, 9) lane;
                CREATE TABLE voyages AS SELECT i AS id, timestamptz '2024-01-31 00:00+00' + i * interval '1 hour' AS departed_at,
                  i * interval '25 hours' AS duration, 1 / (i + 3)::float8 AS ratio, decode('41' || lpad(i::text, 2, '0'), 'hex') AS seal
                  FROM generate_series(0, 47) i""");
        session.executeSql("ANALYZE");
    }

    /** Returns a base query, and each query that differs from it in one choice. */
    private static List<String> generateFamily(String template, Random random, boolean usesFirstChoices) {
        List<String[]> choices = CHOICE.matcher(template)
                .results()
                .map(match -> match.group(1).split("\\|", -1))
                .toList();
        List<String> base = choices.stream()
                .map(alternatives -> alternatives[usesFirstChoices ? 0 : random.nextInt(alternatives.length)])
                .toList();
        List<String> family = new ArrayList<>();
        for (int index = 0; index < choices.size(); index++) {
            for (String alternative : choices.get(index)) {
                List<String> selected = new ArrayList<>(base);
                selected.set(index, alternative);
                family.add(CHOICE.matcher(template).replaceAll(_ -> Matcher.quoteReplacement(selected.removeFirst())));
            }
        }
        return family.stream().distinct().toList();
    }
}
