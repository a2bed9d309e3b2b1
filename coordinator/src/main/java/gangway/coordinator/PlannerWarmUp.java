package gangway.coordinator;

import com.google.common.collect.ImmutableList;
import gangway.columnar.DataType;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.User;
import gangway.control.catalog.Worker;
import gangway.control.catalog.WorkerIdentity;
import gangway.expression.SessionValues;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import gangway.planner.ExecutionTarget;
import gangway.planner.Planner;
import java.util.ArrayList;
import java.util.List;

/**
 * Plans statements of common shapes against an imaginary cluster, so that the first clients do not wait while the JVM
 * loads the parser, the function library and the optimizer.
 */
final class PlannerWarmUp {
    private static final int WORKER_COUNT = 4;
    private static final int THREAD_COUNT = 48;
    private static final ImmutableList<ColumnDefinition> COLUMNS = ImmutableList.of(
            new ColumnDefinition(0, "id", DataType.BIGINT, false),
            new ColumnDefinition(1, "other_id", DataType.INTEGER, true),
            new ColumnDefinition(2, "label", DataType.TEXT, true),
            new ColumnDefinition(3, "price", DataType.ofNumeric(12, 2), true),
            new ColumnDefinition(4, "ratio", DataType.DOUBLE, true),
            new ColumnDefinition(5, "due_on", DataType.DATE, true),
            new ColumnDefinition(6, "seen_at", DataType.TIMESTAMP, true));
    private static final ImmutableList<String> STATEMENTS = ImmutableList.of(
            "SELECT * FROM facts WHERE id IN (1, 2, 3) ORDER BY id",
            """
            SELECT d.label, date_trunc('month', f.seen_at), count(*), avg(f.ratio), count(DISTINCT f.other_id),
                sum(CASE WHEN f.label LIKE 'a%' THEN f.price * 2 ELSE coalesce(f.price, 0) END) AS total
            FROM facts f JOIN dimensions d ON d.id = f.other_id LEFT JOIN facts g ON g.id = f.id
            WHERE f.due_on BETWEEN DATE '2000-01-01' AND DATE '2000-01-01' + INTERVAL '1 month'
            GROUP BY 1, 2 HAVING max(g.price) > 0.5 ORDER BY total DESC LIMIT 10""",
            """
            WITH totals AS (SELECT other_id, min(seen_at) AS first_seen_at FROM facts GROUP BY other_id)
            SELECT f.id, rank() OVER (PARTITION BY f.label ORDER BY t.first_seen_at)
            FROM facts f JOIN totals t USING (other_id)
            WHERE NOT EXISTS (SELECT 1 FROM dimensions d WHERE d.label = f.label)
            UNION ALL SELECT id, 1 FROM dimensions""",
            "UPDATE facts SET price = price + 1 WHERE label <> 'a'");

    private PlannerWarmUp() {}

    static void planStatements(Planner planner) {
        Catalog catalog = createCatalog();
        for (String sql : STATEMENTS) {
            planner.prepareQuery(sql, List.of(), catalog, List.of("public"), () -> SessionValues.DEFAULT)
                    .bindParameters(List.of(), () -> SessionValues.DEFAULT, catalog, _ -> List.of())
                    .planDistributed(new ExecutionTarget(catalog, THREAD_COUNT));
        }
    }

    private static Catalog createCatalog() {
        List<CatalogChange> changes = new ArrayList<>();
        for (int index = 0; index < WORKER_COUNT; index++) {
            String name = "warm-up-" + index;
            changes.add(new CatalogChange.RegisterWorker(new Worker(
                    index,
                    new WorkerIdentity(name, 1, name, name, THREAD_COUNT, 1),
                    1,
                    true,
                    Worker.Membership.ACTIVE)));
        }
        Catalog catalog = Catalog.INITIAL.applyChanges(changes);
        return catalog.applyChanges(List.of(
                createTable(catalog, 1, "facts", new Distribution.Hashed(List.of(0), WORKER_COUNT)),
                createTable(catalog, 2, "dimensions", new Distribution.Replicated())));
    }

    private static CatalogChange createTable(Catalog catalog, long id, String name, Distribution distribution) {
        return catalog.planTableCreation(
                new TableDefinition(id, new QualifiedName("public", name), COLUMNS, distribution),
                User.ADMINISTRATOR_NAME);
    }
}
