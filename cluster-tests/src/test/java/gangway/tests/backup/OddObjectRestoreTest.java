package gangway.tests.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import gangway.control.catalog.View;
import gangway.coordinator.backup.BackupManifest;
import gangway.coordinator.backup.BackupTable;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableConstraint;
import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Unusual and damaged objects are restored, or omitted without the rest. */
final class OddObjectRestoreTest {
    private static final String RELATIONS_SQL =
            "SELECT relname FROM pg_class WHERE relnamespace = 'books'::regnamespace AND relkind <> 'i' ORDER BY 1";

    private static TestCluster cluster;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster() throws IOException, SQLException {
        cluster = TestCluster.startWithEnvironment(
                TestCluster.WITH_QUERY_HISTORY, "--managers=1", "--coordinators=1", "--workers=1");
        cluster.executeSql("SELECT FROM gangway.usage");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @BeforeEach
    void createTables() throws SQLException {
        dropSchema();
        cluster.executeSql(
                "CREATE SCHEMA books",
                "CREATE TABLE books.customers (id int PRIMARY KEY)",
                "INSERT INTO books.customers VALUES (1)",
                "CREATE TABLE books.charges AS SELECT 1 AS customer_id, '2026-12' AS period");
    }

    @Test
    void restoresAViewOfASystemTable() throws Exception {
        cluster.executeSql("CREATE VIEW books.teams AS SELECT team FROM gangway.teams WHERE team = 'admin'");
        saveAndDropSchema();

        runCommand("restore").requireSuccess();

        assertThat(cluster.queryRows("TABLE books.teams")).containsExactly("admin");
    }

    @Test
    void loadsRowsWithoutCompilingOrEvaluatingTheirChecks() throws Exception {
        saveAndDropSchema();
        // Release 0.6.0 stored the second, which no write can compile.
        List<TableConstraint> checks = List.of(
                new TableConstraint.Check("is_current", List.of(1), "period > now()::text", true),
                new TableConstraint.Check("is_open", List.of(1), "period <= current_setting('app.period')", true));
        editManifest(manifest -> manifest.withTables(Lists.transform(
                manifest.tables(),
                table -> table.definition().name().name().equals("charges")
                        ? new BackupTable(
                                table.definition().withConstraints(checks, List.of()),
                                table.attributes(),
                                table.shards(),
                                table.rowCount(),
                                table.statistics(),
                                table.source())
                        : table)));

        runCommand("restore").requireSuccess();
        runCommand("restore", "--table=books.charges", "--as=copied").requireSuccess();

        assertThat(cluster.queryRows("SELECT * FROM books.charges, books.copied"))
                .containsExactly("1|2026-12|1|2026-12");
        assertThat(cluster.queryRows("SELECT count(*) FROM pg_constraint WHERE conname IN ('is_current', 'is_open')"))
                .containsExactly("4");
    }

    @Test
    void omitsADamagedTableTogetherWithItsDamagedMaterializedView() throws Exception {
        cluster.executeSql("CREATE MATERIALIZED VIEW books.totals AS SELECT count(*) FROM books.charges");
        saveAndDropSchema();
        for (BackupTable table : readManifest().tables()) {
            if (table.definition().name().name().matches("charges|totals")) {
                for (Path file : MoreFiles.fileTraverser().breadthFirst(directory.resolve("segments"))) {
                    if (file.getFileName().toString().startsWith(table.getId() + "_")) {
                        Files.delete(file);
                    }
                }
            }
        }

        assertOmission(runCommand("restore"), "the damaged tables [books.charges, books.totals]");
        assertThat(cluster.queryRows(RELATIONS_SQL)).containsExactly("customers");
    }

    @Test
    void omitsTheViewsThatTheTargetRefuses() throws Exception {
        cluster.executeSql(
                "CREATE MATERIALIZED VIEW books.broken AS TABLE books.charges",
                "CREATE VIEW books.broken_too AS TABLE books.charges",
                "CREATE VIEW books.dependent AS TABLE books.broken_too",
                "CREATE VIEW books.intact AS TABLE books.customers");
        saveAndDropSchema();
        editManifest(manifest -> new BackupManifest(
                manifest.schemas(),
                manifest.tables(),
                Lists.transform(
                        manifest.views(),
                        view -> new View(
                                view.definition()
                                        .applyRename(
                                                new QualifiedName("books", "charges"),
                                                new QualifiedName("books", "absent")),
                                view.attributes())),
                manifest.teams(),
                manifest.users(),
                manifest.locations(),
                manifest.origin(),
                manifest.contents()));

        assertOmission(runCommand("restore"), "[books.broken, books.broken_too, books.dependent] that the target");
        assertThat(cluster.queryRows(RELATIONS_SQL)).containsExactly("charges", "customers", "intact");
    }

    @Test
    void restoresTheForeignKeyOfASingleTableOrNamesIt() throws Exception {
        cluster.executeSql(
                "ALTER TABLE books.charges ADD CONSTRAINT payer FOREIGN KEY (customer_id) REFERENCES books.customers NOT ENFORCED");
        runCommand("backup").requireSuccess();

        runCommand("restore", "--table=books.charges", "--as=linked").requireSuccess();

        assertThat(cluster.queryRows(
                        "SELECT confrelid::regclass FROM pg_constraint WHERE conrelid = 'books.linked'::regclass"))
                .containsExactly("books.customers");
        cluster.executeSql("DROP TABLE books.customers CASCADE");
        assertThat(runCommand("restore", "--table=books.charges", "--as=unlinked")
                        .requireSuccess())
                .contains("Omitted the foreign key payer");
        assertThat(cluster.queryRows("TABLE books.unlinked")).containsExactly("1|2026-12");
    }

    @Test
    void turnsNoUnpopulatedMaterializedViewIntoAnEmptyTable() throws Exception {
        cluster.executeSql("CREATE MATERIALIZED VIEW books.totals AS TABLE books.charges WITH NO DATA");
        runCommand("backup").requireSuccess();

        assertOmission(runCommand("restore", "--table=books.totals", "--as=copied"), "had not been populated");
    }

    @Test
    void restoresTheHistoryAndItsPrivilegesAlthoughItsOwnTeamWasPaused() throws Exception {
        String privilegeSql = """
                SELECT has_table_privilege('auditors', 'gangway.stored_logins', 'SELECT'),
                    has_table_privilege('auditors', 'gangway.usage', 'SELECT')""";
        cluster.executeSql(
                "CREATE TEAM auditors",
                "GRANT SELECT ON gangway.stored_logins TO auditors",
                "REVOKE SELECT ON gangway.usage FROM PUBLIC",
                "ALTER TEAM admin PAUSE");
        saveAndDropSchema();
        cluster.executeSql(
                "ALTER TEAM admin RESUME",
                "REVOKE SELECT ON gangway.stored_logins FROM auditors",
                "GRANT SELECT ON gangway.usage TO PUBLIC");

        assertThat(runCommand("restore").requireSuccess()).contains("Did not pause the team admin");

        assertThat(cluster.queryRows(privilegeSql)).containsExactly("t|f");
    }

    @Test
    void savesTheSnapshotOfAHistoryTableAndDroppedColumns() throws Exception {
        cluster.executeSql(
                "CREATE SNAPSHOT audit FOR TABLE gangway.stored_logins, books.charges",
                "ALTER TABLE books.charges DROP period");
        List<String> logins = cluster.queryRows("SELECT * FROM gangway.stored_logins FOR SNAPSHOT audit");
        runCommand("backup").requireSuccess();
        cluster.executeSql("DROP SNAPSHOT audit");

        runCommand("restore", "--table=audit_gangway.stored_logins", "--as=books.logins")
                .requireSuccess();
        runCommand("restore", "--table=audit_books.charges", "--as=books.earlier")
                .requireSuccess();

        assertThat(cluster.queryRows("TABLE books.logins")).containsExactlyInAnyOrderElementsOf(logins);
        assertThat(cluster.queryRows("TABLE books.earlier")).containsExactly("1|2026-12");
    }

    @Test
    void savesAndPrunesForAUserWhoseTransactionsAreReadOnly() throws Exception {
        cluster.executeSql(
                "CREATE USER nightly SUPERUSER TEAM admin",
                "ALTER USER nightly SET default_transaction_read_only = on");
        runCommand("backup").requireSuccess();

        GangwayCommand.Result result = SampleDatabase.runCommand("backup", cluster, "nightly", directory, "--keep=1");
        cluster.executeSql("DROP USER nightly");

        assertThat(result.requireSuccess()).contains("Deleted 1 earlier").doesNotContain("Cannot update");
    }

    private void saveAndDropSchema() throws SQLException {
        runCommand("backup").requireSuccess();
        dropSchema();
    }

    private static void dropSchema() throws SQLException {
        cluster.executeSql("DROP SCHEMA IF EXISTS books CASCADE");
    }

    private BackupManifest readManifest() throws IOException {
        return BackupManifest.fromBytes(Files.readAllBytes(directory.resolve("manifest")));
    }

    private void editManifest(UnaryOperator<BackupManifest> editor) throws IOException {
        Files.write(directory.resolve("manifest"), editor.apply(readManifest()).toBytes());
    }

    private GangwayCommand.Result runCommand(String command, Object... options) {
        return SampleDatabase.runCommand(command, cluster, "admin", directory, options);
    }

    private static void assertOmission(GangwayCommand.Result result, String message) {
        assertThat(result.output()).contains(message);
        assertThat(result.exitStatus()).isEqualTo(1);
    }
}
