package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.TestCluster;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit fails if what its statements saw, or the privileges that they needed, have changed meanwhile. */
final class ConcurrentCatalogChangeTest extends ClientTestBase {
    private static int testCount;

    /** Replaces {@code #} in names. */
    private String prefix;

    @BeforeEach
    void createObjects() throws SQLException {
        prefix = "n" + ++testCount + "_";
        client.execute(expandNames("""
                CREATE TEAM #ops; CREATE TEAM #hr; CREATE TEAM #sales; CREATE TEAM #interns;
                CREATE USER #lee TEAM #ops, #hr; CREATE USER #dba SUPERUSER TEAM #ops;
                CREATE SCHEMA #empty AUTHORIZATION #ops; CREATE SCHEMA #s; GRANT ALL ON SCHEMA #s TO #ops;
                CREATE TABLE #s.t (id int, obsolete int, debit int, credit int) DISTRIBUTED BY (id);
                ALTER TABLE #s.t DROP COLUMN obsolete; GRANT ALL ON #s.t TO #ops;
                CREATE TABLE #s.owned (id int); ALTER TABLE #s.owned OWNER TO #ops;
                CREATE VIEW #s.a AS SELECT 1 AS id; CREATE VIEW #s.b AS SELECT 2 AS id;
                CREATE VIEW #s.over_a AS TABLE #s.a; CREATE VIEW #s.over_b AS TABLE #s.b;
                ALTER DEFAULT PRIVILEGES IN SCHEMA #s GRANT SELECT ON TABLES TO #sales;
                INSERT INTO #s.t VALUES (1, 10, 900)"""));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # Users
            admin | GRANT #sales TO #lee | REVOKE #hr FROM #lee
            admin | GRANT #sales TO #dba | ALTER USER #dba NOSUPERUSER
            admin | ALTER USER #lee SUPERUSER | ALTER USER #lee PASSWORD 'rotated'
            admin | ALTER USER #lee SET search_path = other | ALTER USER #lee SET statement_timeout = 1000
            admin | DROP USER #lee | DROP USER #lee; CREATE USER #lee TEAM #hr
            lee | ALTER USER #lee PASSWORD 'old' | DROP USER #lee; CREATE USER #lee SUPERUSER TEAM #hr
            # Teams and schemas
            admin | GRANT SELECT ON #s.t TO #interns | DROP TEAM #interns
            admin | GRANT SELECT ON #s.t TO #interns | DROP TEAM #interns; CREATE TEAM #interns
            admin | ALTER TABLE #s.t OWNER TO #interns | DROP TEAM #interns
            admin | CREATE SCHEMA #new AUTHORIZATION #interns | DROP TEAM #interns
            admin | GRANT #interns TO #lee | DROP TEAM #interns; CREATE TEAM #interns
            admin | ALTER TEAM #interns PAUSE | DROP TEAM #interns; CREATE TEAM #interns
            lee | ALTER SCHEMA #empty OWNER TO #ops | DROP SCHEMA #empty; CREATE SCHEMA #empty AUTHORIZATION #sales
            lee | DROP SCHEMA #empty | DROP SCHEMA #empty; CREATE SCHEMA #empty AUTHORIZATION #sales
            lee | CREATE TABLE #empty.t (id int) | DROP SCHEMA #empty; CREATE SCHEMA #empty AUTHORIZATION #sales
            admin | CREATE TABLE #s.new (id int) | ALTER DEFAULT PRIVILEGES IN SCHEMA #s REVOKE SELECT ON TABLES FROM #sales
            admin | ALTER SCHEMA #s OWNER TO #ops | ALTER SCHEMA #s RENAME TO #old; CREATE SCHEMA #s
            admin | REVOKE USAGE ON SCHEMA #empty FROM #hr | DROP SCHEMA #empty; CREATE SCHEMA #empty AUTHORIZATION #ops
            # Views
            admin | CREATE VIEW #s.v AS SELECT debit FROM #s.t | ALTER TABLE #s.t ALTER debit TYPE bigint
            admin | CREATE VIEW #s.v AS SELECT debit FROM #s.t | ALTER TABLE #s.t RENAME TO u; CREATE TABLE #s.t (LIKE #s.u)
            admin | ALTER VIEW #s.a RENAME TO c | CREATE OR REPLACE VIEW #s.a AS SELECT 1 AS id WHERE false
            admin | ALTER VIEW #s.a RENAME COLUMN id TO c | CREATE OR REPLACE VIEW #s.a AS SELECT 1 AS id WHERE false
            admin | CREATE VIEW #s.v AS SELECT debit FROM #s.t | CREATE TABLE #s.u AS TABLE #s.t; DROP TABLE #s.t; ALTER TABLE #s.u RENAME TO t
            admin | CREATE VIEW #s.v AS SELECT debit FROM #s.t | ALTER TABLE #s.t DROP COLUMN debit
            admin | ALTER TABLE #s.t DROP COLUMN debit | CREATE VIEW #s.v AS SELECT debit FROM #s.t
            admin | ALTER TABLE #s.t ALTER debit TYPE text | CREATE VIEW #s.v AS SELECT debit FROM #s.t
            admin | ALTER TABLE #s.t ALTER debit TYPE bigint | CREATE OR REPLACE VIEW #s.a AS SELECT debit AS id FROM #s.t
            admin | DROP VIEW #s.a CASCADE | CREATE OR REPLACE VIEW #s.over_a AS SELECT 3 AS id
            admin | CREATE OR REPLACE VIEW #s.a AS TABLE #s.b | CREATE OR REPLACE VIEW #s.b AS TABLE #s.a
            admin | CREATE OR REPLACE VIEW #s.a AS TABLE #s.over_b | CREATE OR REPLACE VIEW #s.b AS TABLE #s.over_a
            # The privileges of the transaction's user
            lee | INSERT INTO #s.t SELECT * FROM #s.t | DROP USER #lee
            lee | INSERT INTO #s.t SELECT * FROM #s.t | REVOKE #ops FROM #lee
            lee | INSERT INTO #s.t VALUES (2); SAVEPOINT s | REVOKE INSERT ON #s.t FROM #ops
            lee | UPDATE #s.t SET debit = 0 | REVOKE UPDATE ON #s.t FROM #ops
            lee | DELETE FROM #s.t | REVOKE USAGE ON SCHEMA #s FROM #ops
            lee | SAVEPOINT s; DELETE FROM #s.t; ROLLBACK TO s; DELETE FROM #s.t | REVOKE DELETE ON #s.t FROM #ops
            lee | SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; DELETE FROM #s.t | REVOKE DELETE ON #s.t FROM #ops
            lee | TRUNCATE #s.t | REVOKE TRUNCATE ON #s.t FROM #ops
            lee | CREATE TABLE #s.new (id int) | REVOKE CREATE ON SCHEMA #s FROM #ops
            lee | CREATE VIEW #empty.v AS TABLE #s.t | REVOKE SELECT ON #s.t FROM #ops
            lee | DROP TABLE #s.owned | ALTER TABLE #s.owned OWNER TO #sales
            lee | GRANT SELECT ON #s.owned TO PUBLIC | ALTER TABLE #s.owned OWNER TO #sales
            dba | CREATE USER #eve SUPERUSER TEAM #ops | ALTER USER #dba NOSUPERUSER
            """)
    void refusesTheLaterCommit(String user, String openSql, String concurrentSql) throws SQLException {
        try (SqlClient session = connectAs(user)) {
            session.execute("BEGIN", expandNames(openSql));
            otherClient.execute(expandNames(concurrentSql));

            session.assertError("40001", "COMMIT");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            admin | GRANT SELECT ON #s.t TO #hr | GRANT SELECT ON #s.t TO #interns
            admin | GRANT SELECT ON #s.t TO #hr | ALTER TEAM #hr PAUSE
            admin | CREATE VIEW #s.v AS TABLE #s.t | CREATE VIEW #s.w AS TABLE #s.t; INSERT INTO #s.t VALUES (2)
            admin | CREATE VIEW #s.v AS TABLE #s.a | CREATE VIEW #s.w AS TABLE #s.a; GRANT SELECT ON #s.a TO #hr
            admin | ALTER TABLE #s.t RENAME TO u | CREATE VIEW #s.v AS TABLE #s.t
            admin | ALTER TABLE #s.t ADD COLUMN note text | CREATE VIEW #s.v AS TABLE #s.t
            admin | CREATE VIEW #s.v AS TABLE #s.t | ALTER TABLE #s.t ADD COLUMN note text
            admin | ALTER SCHEMA #s RENAME TO #old; CREATE SCHEMA #s; GRANT ALL ON SCHEMA #s, #old TO #hr | CREATE TEAM #other
            admin | DROP VIEW #s.over_a | ALTER VIEW #s.a RENAME TO c
            admin | CREATE USER #new; GRANT SELECT ON #s.t TO #new; DROP TEAM #interns; CREATE TEAM #interns; GRANT #interns TO #new | CREATE TEAM #other
            lee | INSERT INTO #s.t SELECT * FROM #s.t | REVOKE DELETE ON #s.t FROM #ops; REVOKE #hr FROM #lee
            lee | INSERT INTO #s.owned SELECT id FROM #s.t; ALTER TABLE #s.owned SET SCHEMA #empty | ALTER USER #lee PASSWORD 'rotated'
            lee | SAVEPOINT s; DELETE FROM #s.t; ROLLBACK TO s; CREATE TABLE #s.new (id int) | REVOKE DELETE ON #s.t FROM #ops
            dba | ALTER USER #dba NOSUPERUSER | CREATE TEAM #other
            """)
    void commitsIndependentChanges(String user, String openSql, String concurrentSql) throws SQLException {
        try (SqlClient session = connectAs(user)) {
            session.execute("BEGIN", expandNames(openSql));
            otherClient.execute(expandNames(concurrentSql));

            assertThat(session.startStatement("COMMIT").join()).isEqualTo("00000");
        }
    }

    @Test
    void repeatsConflictingStatementsThatAreWholeTransactions() throws SQLException {
        for (int index = 0; index < 20; index++) {
            String user = prefix + "user" + index;
            client.execute(expandNames("CREATE USER " + user + " TEAM #ops, #hr"));

            var revocation = client.startStatement(expandNames("REVOKE #hr FROM " + user));
            var grant = otherClient.startStatement(expandNames("GRANT #sales TO " + user));

            assertThat(List.of(revocation.join(), grant.join())).containsOnly("00000");
            try (SqlClient session = connect(0, user)) {
                session.assertError("42501", expandNames("SET ROLE #hr"));
                session.execute(expandNames("SET ROLE #sales"));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"VACUUM", "ANALYZE"})
    void maintainsAllTablesWhileOneIsDropped(String sql) throws SQLException {
        try (SqlClient session = connect(0, prefix + "lee")) {
            session.execute(expandNames("INSERT INTO #s.owned VALUES (1)"));
            for (int count = 0; count < 40; count++) {
                session.execute(expandNames("CREATE TABLE #s.staging AS SELECT 1 AS id"));

                var drop = otherClient.startStatement(expandNames("DROP TABLE #s.staging"));
                var maintenance = session.startStatement(sql);

                assertThat(List.of(drop.join(), maintenance.join())).containsOnly("00000");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"ANALYZE", "ANALYZE #s.owned, #s.staging"})
    void analyzesATableWhileAColumnIsDropped(String sql) throws SQLException {
        try (SqlClient session = connect(0, prefix + "lee")) {
            session.execute(expandNames("INSERT INTO #s.owned VALUES (1)"));
            session.execute(expandNames("CREATE TABLE #s.staging AS SELECT 1 AS id"));
            for (int count = 0; count < 40; count++) {
                session.execute(expandNames("ALTER TABLE #s.staging ADD COLUMN extra int"));

                var drop = otherClient.startStatement(expandNames("ALTER TABLE #s.staging DROP COLUMN extra"));
                var analysis = session.startStatement(expandNames(sql));

                assertThat(List.of(drop.join(), analysis.join())).containsOnly("00000");
            }
        }
    }

    @Test
    void analyzesATableWhileItIsReplaced() throws SQLException {
        try (SqlClient session = connect(0, prefix + "lee");
                SqlClient replacer = connect(1, prefix + "lee")) {
            session.execute(expandNames("CREATE TABLE #s.staging (id int)"));
            for (int count = 0; count < 100; count++) {
                var replacement = replacer.startStatement(
                        expandNames("DROP TABLE #s.staging; CREATE TABLE #s.staging (id_" + count + " int)"));
                var analysis = session.startStatement(expandNames("ANALYZE #s.owned, #s.staging"));

                assertThat(List.of(replacement.join(), analysis.join())).doesNotContain("42703");
            }
        }
    }

    /** The statements are those of dbt's view materialization. */
    @Test
    void rebuildsViewsOfOneTableInParallel() throws SQLException {
        client.execute(expandNames("CREATE VIEW #s.over_both AS TABLE #s.a UNION ALL TABLE #s.b"));
        String rebuildSql = expandNames("""
                BEGIN; CREATE VIEW #s.%1$s_tmp AS SELECT id FROM #s.t; ALTER TABLE #s.%1$s RENAME TO %1$s_backup;
                ALTER TABLE #s.%1$s_tmp RENAME TO %1$s; GRANT SELECT ON #s.%1$s TO #hr""");
        client.execute(rebuildSql.formatted("a"));
        otherClient.execute(rebuildSql.formatted("b"), "COMMIT");
        client.execute("COMMIT");

        List<CompletableFuture<String>> drops = new ArrayList<>();
        drops.add(client.startStatement(expandNames("DROP VIEW IF EXISTS #s.a_backup CASCADE")));
        drops.add(otherClient.startStatement(expandNames("DROP VIEW IF EXISTS #s.b_backup CASCADE")));

        assertThat(drops).extracting(CompletableFuture::join).containsOnly("00000");
        client.assertRows(expandNames("TABLE #s.a UNION ALL TABLE #s.b"), "1", "1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            REVOKE SELECT ON #s.t FROM #ops | DROP TABLE #s.t
            CREATE SCHEMA #vault | ALTER TABLE #s.t SET SCHEMA #vault
            ALTER TABLE #s.t SET SCHEMA #empty | ALTER SCHEMA #empty OWNER TO #sales; DROP SCHEMA #empty CASCADE
            SELECT 1 | REVOKE SELECT ON #s.t FROM #ops; DROP TABLE #s.t
            REVOKE USAGE ON SCHEMA #s FROM #ops | ALTER SCHEMA #s RENAME TO #renamed
            ALTER SCHEMA #s RENAME TO #renamed | REVOKE USAGE ON SCHEMA #renamed FROM #ops
            REVOKE USAGE ON SCHEMA #s FROM #ops | DROP SCHEMA #s CASCADE; CREATE SCHEMA #s AUTHORIZATION #ops
            """)
    void snapshotRegainsNoRevokedPrivilege(String firstSql, String secondSql) throws SQLException {
        try (SqlClient reader = connectAs("lee")) {
            reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1");
            otherClient.execute(expandNames(firstSql), expandNames(secondSql));

            reader.assertError("42501", expandNames("TABLE #s.t"));
        }
    }

    @Test
    void snapshotKeepsThePrivilegesOnDroppedObjectsAndGainsNewOnes() throws SQLException {
        client.execute(expandNames("CREATE TABLE #s.late (id int)"));
        try (SqlClient session = connectAs("lee")) {
            session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1");
            client.execute(expandNames(
                    "ALTER TABLE #s.t SET SCHEMA #empty; DROP TABLE #empty.t; GRANT ALL ON #s.late TO #ops"));

            session.execute(expandNames("INSERT INTO #s.late SELECT debit FROM #s.t"));
            session.assertRows(expandNames("TABLE #s.late"), "10");
            session.execute("COMMIT");
        }
    }

    @Test
    void newTeamSeesNothingOfADroppedTeamOfItsName() throws Exception {
        client.execute(expandNames("CREATE USER #ana TEAM #interns"));
        try (SqlClient formerMember = connectAs("ana")) {
            formerMember.execute("SELECT 'secret'");
            String path = cluster.sendHttp(0, prefix + "ana", "POST", "/v1/queries", "{\"sql\": \"SELECT 'secret'\"}")
                    .headers()
                    .firstValue("Location")
                    .orElseThrow();
            TestCluster.waitUntilAsserted(
                    () -> assertThat(getResultStatus("ana", path)).isEqualTo(200));

            client.execute(expandNames(
                    "DROP USER #ana; DROP TEAM #interns; CREATE TEAM #interns; CREATE USER #ben TEAM #interns"));

            assertThat(getResultStatus("ben", path)).isEqualTo(404);
            try (SqlClient newMember = connectAs("ben")) {
                newMember.assertRows("SELECT sql FROM gangway.tickets");
                newMember.assertRows("SELECT usename FROM pg_stat_activity", prefix + "ben");
            }
            client.assertRows(
                    expandNames("SELECT sql FROM gangway.tickets WHERE team = '#interns'"), "SELECT 'secret'");
        }
    }

    @Test
    void requestIdsEndWithAnImplicitUsersTeamButStayWithANamedUser() throws SQLException {
        client.execute(expandNames("GRANT INSERT ON #s.t TO PUBLIC; CREATE USER #kim TEAM #interns, #hr"));
        assertThat(List.of(insertWithRequestId("interns"), insertWithRequestId("kim")))
                .containsOnly("00000");

        client.execute(expandNames("REVOKE #interns FROM #kim; DROP TEAM #interns; CREATE TEAM #interns"));

        assertThat(insertWithRequestId("interns")).isEqualTo("00000");
        assertThat(insertWithRequestId("kim")).isEqualTo("23505");
        client.assertRows(expandNames("SELECT count(*) FROM #s.t WHERE id = 2"), "3");
    }

    @Test
    void restoresNoTableForADroppedOwner(@TempDir Path directory) throws SQLException {
        client.execute(expandNames("CREATE TABLE #s.lost (id int); ALTER TABLE #s.lost OWNER TO #interns"));
        String url = "postgresql://admin@127.0.0.1:%s/gangway".formatted(getSqlPort(0));
        Path backup = directory.resolve("backup");
        Object[] restore = {"restore", "--directory", backup, "--url", url, "--table", prefix + "s.lost"};
        GangwayCommand.runGangway("backup", "--directory", backup, "--url", url).requireSuccess();
        client.execute(expandNames("DROP TABLE #s.lost"));
        GangwayCommand.runGangway(restore).requireSuccess();

        client.execute(expandNames("DROP TABLE #s.lost; DROP TEAM #interns"));

        assertThat(GangwayCommand.runGangway(restore).output())
                .contains(expandNames("team \"#interns\" does not exist"));
        client.assertError("42P01", expandNames("TABLE #s.lost"));
    }

    @Test
    void showsASessionToItsLatestTeamAfterARolledBackRole() throws SQLException {
        client.execute(expandNames("CREATE USER #ana TEAM #hr"));
        try (SqlClient session = connectAs("lee");
                SqlClient member = connectAs("ana")) {
            session.execute("BEGIN", expandNames("SET ROLE #hr"), "ROLLBACK");

            member.assertRows(expandNames("SELECT count(*) FROM pg_stat_activity WHERE usename = '#lee'"), "1");
        }
    }

    private String insertWithRequestId(String user) throws SQLException {
        try (SqlClient session = connectAs(user)) {
            session.execute("SET gangway.request_id = 'load'");
            return session.startStatement(expandNames("INSERT INTO #s.t VALUES (2)"))
                    .join();
        }
    }

    private int getResultStatus(String user, String ticketPath) throws Exception {
        return cluster.sendHttp(0, prefix + user, "GET", ticketPath + "/result", "")
                .statusCode();
    }

    private SqlClient connectAs(String user) throws SQLException {
        return connect(0, user.equals("admin") ? user : prefix + user);
    }

    private String expandNames(String sql) {
        return sql.replace("#", prefix);
    }
}
