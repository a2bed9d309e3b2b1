package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import gangway.coordinator.backup.BackupManifest;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Commits one random catalog statement while another is uncommitted. If both commit, the catalog must equal that of one
 * of the two serial orders. {@code -Dcatalog.seed} and {@code -Dcatalog.pairCount} select other pairs.
 */
final class InterleavedCatalogChangeTest extends ClientTestBase {
    private static final long SEED = Long.getLong("catalog.seed", 1);
    private static final int PAIR_COUNT = Integer.getInteger("catalog.pairCount", 300);
    private static final String SUCCESS = "00000";

    /** Each run replaces {@code #} by a prefix of its own. */
    private static final String SETUP_SQL = """
            CREATE TEAM #ops; CREATE TEAM #hr; CREATE TEAM #new; CREATE USER #lee TEAM #ops, #hr;
            CREATE SCHEMA #s; CREATE SCHEMA #empty;
            CREATE TABLE #s.t (id int, obsolete int, debit int, credit int) DISTRIBUTED BY (id);
            ALTER TABLE #s.t DROP COLUMN obsolete;
            CREATE VIEW #s.a AS SELECT id FROM #s.t; CREATE VIEW #s.b AS SELECT 2 AS id;
            CREATE FUNCTION #f(x int DEFAULT 1) RETURNS int RETURN x; CREATE MATERIALIZED VIEW #m AS SELECT 1 AS id""";

    /** The statements of one group use the same objects. */
    private static final List<List<String>> STATEMENT_GROUPS = List.of(
            List.of(
                    "GRANT #new TO #lee",
                    "REVOKE #hr FROM #lee",
                    "REVOKE #ops FROM #lee",
                    "ALTER USER #lee SUPERUSER",
                    "ALTER USER #lee SET statement_timeout = 1000",
                    "ALTER USER #lee SET search_path = other",
                    "DROP USER #lee",
                    "DROP USER #lee; CREATE USER #lee TEAM #new",
                    "DROP TEAM #new",
                    "DROP TEAM #new; CREATE TEAM #new",
                    "ALTER TEAM #new PAUSE",
                    "GRANT CREATE ON DATABASE gangway TO #new",
                    "GRANT SELECT ON #s.t TO #new",
                    "ALTER SCHEMA #empty OWNER TO #new"),
            List.of(
                    "CREATE VIEW #s.v AS SELECT debit FROM #s.t",
                    "CREATE VIEW #empty.v AS TABLE #s.a",
                    "CREATE OR REPLACE VIEW #s.a AS TABLE #s.b",
                    "CREATE OR REPLACE VIEW #s.b AS TABLE #s.a",
                    "CREATE OR REPLACE VIEW #s.b AS SELECT debit AS id FROM #s.t",
                    "ALTER VIEW #s.a RENAME TO c",
                    "ALTER VIEW #s.b RENAME COLUMN id TO other",
                    "ALTER VIEW #s.b SET SCHEMA #empty",
                    "DROP VIEW #s.b",
                    "DROP TABLE #s.t CASCADE",
                    "DROP TABLE #s.t CASCADE; CREATE TABLE #s.t (id int, debit int, credit int)",
                    "ALTER TABLE #s.t RENAME TO u",
                    "ALTER TABLE #s.t RENAME COLUMN debit TO amount",
                    "ALTER TABLE #s.t DROP COLUMN debit",
                    "ALTER TABLE #s.t DROP COLUMN debit CASCADE",
                    "ALTER TABLE #s.t ALTER debit TYPE bigint",
                    "ALTER TABLE #s.t OWNER TO #ops",
                    "GRANT SELECT ON ALL TABLES IN SCHEMA #s TO #hr",
                    "ALTER SCHEMA #s RENAME TO #renamed",
                    "DROP SCHEMA #s CASCADE",
                    "DROP SCHEMA #empty; CREATE SCHEMA #empty AUTHORIZATION #hr"),
            List.of(
                    "CREATE OR REPLACE FUNCTION #f(x int DEFAULT 2) RETURNS int RETURN x",
                    "CREATE OR REPLACE FUNCTION #f(x int DEFAULT 1) RETURNS int STRICT RETURN x",
                    "ALTER FUNCTION #f(int) RENAME TO #g",
                    "DROP FUNCTION #f CASCADE",
                    "CREATE VIEW #s.v AS SELECT #f() AS id",
                    "CREATE VIEW #s.w AS TABLE #m",
                    "ALTER MATERIALIZED VIEW #m RENAME TO #n",
                    "REFRESH MATERIALIZED VIEW #m WITH NO DATA",
                    "DROP MATERIALIZED VIEW #m"));

    private int runCount;

    @Test
    void givesTheOutcomeOfASerialOrderOrAnError() throws SQLException {
        List<List<String>> pairs = new ArrayList<>();
        STATEMENT_GROUPS.forEach(group -> pairs.addAll(Lists.cartesianProduct(group, group)));
        Collections.shuffle(pairs, new Random(SEED));
        List<List<String>> anomalies = new ArrayList<>();
        int committedCount = 0;
        for (List<String> pair : pairs.subList(0, Math.min(PAIR_COUNT, pairs.size()))) {
            String prefix = createObjects();
            client.execute("BEGIN", pair.getFirst().replace("#", prefix));
            otherClient.execute(pair.getLast().replace("#", prefix));
            String state = client.startStatement("COMMIT").join();
            assertThat(state).as("seed %s, %s", SEED, pair).matches("00000|40001|42...|2BP01");
            if (state.equals(SUCCESS)) {
                committedCount++;
                Set<String> outcome = describeCatalog(prefix);
                if (!outcome.equals(runSerially(pair.reversed())) && !outcome.equals(runSerially(pair))) {
                    anomalies.add(pair);
                }
            }
        }
        assertThat(anomalies).as("seed %s", SEED).isEmpty();
        assertThat(committedCount).isPositive();
    }

    /** Returns the resulting catalog, or an empty set if a statement fails. */
    private Set<String> runSerially(List<String> statements) throws SQLException {
        String prefix = createObjects();
        for (String sql : statements) {
            if (!client.startStatement(sql.replace("#", prefix)).join().equals(SUCCESS)) {
                return Set.of();
            }
        }
        return describeCatalog(prefix);
    }

    private String createObjects() throws SQLException {
        String prefix = "run" + ++runCount + "_";
        client.execute(SETUP_SQL.replace("#", prefix));
        return prefix;
    }

    private Set<String> describeCatalog(String prefix) throws SQLException {
        BackupManifest manifest = BackupManifest.mergeParts(List.of());
        BackupManifest part;
        do {
            part = BackupManifest.fromBytes(Base64.getDecoder()
                    .decode(client.queryRows("SELECT gangway_export_manifest(%s)".formatted(manifest.countObjects()))
                            .getFirst()));
            manifest = BackupManifest.mergeParts(List.of(manifest, part));
        } while (part.countObjects() > 0);
        return Stream.of(
                        manifest.schemas().entrySet(),
                        manifest.teams(),
                        manifest.users(),
                        manifest.views(),
                        Lists.transform(
                                manifest.tables(),
                                table -> List.of(
                                        table.definition().name(),
                                        table.definition().columns(),
                                        table.attributes())))
                .flatMap(objects -> objects.stream().map(Object::toString))
                .filter(text -> text.contains(prefix))
                // Object ids and catalog versions differ between runs.
                .map(text -> text.replace(prefix, "#")
                        .replaceAll("(ViewDefinition\\[id|, id|creationVersion|bindingMicros)=\\d+", "$1"))
                .collect(Collectors.toSet());
    }
}
