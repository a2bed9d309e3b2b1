package gangway.coordinator.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.Table;
import gangway.control.catalog.Worker;
import gangway.control.catalog.WorkerIdentity;
import gangway.coordinator.ddl.TableDefinitions;
import gangway.coordinator.execution.StandalonePlan;
import gangway.expression.SessionValues;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import gangway.planner.ExecutionTarget;
import gangway.planner.Planner;
import gangway.planner.PreparedQuery;
import gangway.rpc.query.QueryReport;
import gangway.rpc.query.WarmUpScript;
import gangway.sql.syntax.SchemaStatement;
import gangway.sql.syntax.SqlParser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plans {@code tables.sql} and {@code queries.sql} for the temporary workers of a warm-up. Thread-safe. */
final class WarmUpPlanner {
    private static final List<String> SEARCH_PATH = List.of("public");
    private static final int CORE_COUNT = 2;

    /** The queries replace {@code :n} by each number from 1 to this. */
    private static final int VARIANT_COUNT = 3;

    private final Planner planner;
    private final List<StandalonePlan> writes = new ArrayList<>();
    private Catalog catalog = Catalog.INITIAL;
    private @Nullable WarmUpScript queries;

    WarmUpPlanner(Planner planner) {
        this.planner = planner;
        for (int index = 0; index < WarmUpScript.WORKER_COUNT; index++) {
            // Each worker replaces the addresses by those of its own temporary workers.
            WorkerIdentity identity = createWorkerIdentity(index, "localhost:1");
            catalog = catalog.applyChanges(List.of(
                    new CatalogChange.RegisterWorker(new Worker(index, identity, 1, true, Worker.Membership.ACTIVE))));
        }
    }

    /** Creates the tables, and returns the statements that fill them. It is called once, before the other methods. */
    synchronized WarmUpScript planWrites() {
        for (String sql : readStatements("tables.sql")) {
            writes.add(createTable((SchemaStatement.CreateTableAs) SqlParser.parseStatement(sql)));
        }
        return new WarmUpScript(writes.stream()
                .map(plan -> new WarmUpScript.Statement(plan.createMessages(), /* readsRows= */ true))
                .toList());
    }

    /** The tables of all workers have the same shards and distributions of values, so one worker's reports describe them all. */
    synchronized WarmUpScript planQueries(List<QueryReport> writeReports) {
        long writeCount =
                writeReports.stream().map(QueryReport::grantIndex).distinct().count();
        if (writeCount != writes.size()) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "the reports describe %s tables instead of %s, so another release has planned their writes"
                            .formatted(writeCount, writes.size()));
        }
        if (queries == null) {
            Catalog filledCatalog = catalog;
            for (int index = 0; index < writes.size(); index++) {
                long writeId = WarmUpScript.WritesRequest.FIRST_WRITE_ID + index;
                filledCatalog = filledCatalog.applyChanges(writes.get(index).listChanges(writeId, writeReports));
            }
            List<WarmUpScript.Statement> statements = new ArrayList<>();
            for (int variant = 0; variant < VARIANT_COUNT; variant++) {
                for (String sql : readQueries(variant)) {
                    StandalonePlan query = planStatement(sql, filledCatalog);
                    statements.add(new WarmUpScript.Statement(query.createMessages(), /* readsRows= */ true));
                    if (variant == 0) {
                        statements.add(new WarmUpScript.Statement(
                                new StandalonePlan(query.plan(), catalog).createMessages(), /* readsRows= */ false));
                    }
                }
            }
            queries = new WarmUpScript(statements);
        }
        return queries;
    }

    synchronized List<TableDefinition> listTables() {
        return catalog.listTablesAfter(0).stream().map(Table::definition).toList();
    }

    static WorkerIdentity createWorkerIdentity(int index, String address) {
        String name = "warm-up-" + index;
        return new WorkerIdentity(name, index, address, name, WarmUpScript.THREAD_COUNT, CORE_COUNT);
    }

    /** Returns the queries, whose literals depend on {@code variant}. */
    static List<String> readQueries(int variant) {
        String digit = Integer.toString(1 + variant % VARIANT_COUNT);
        return readStatements("queries.sql").stream()
                .map(sql -> sql.replaceAll("(?<!:):n", digit))
                .toList();
    }

    /** Adds the empty table to the catalog, and returns the plan that fills it. */
    private StandalonePlan createTable(SchemaStatement.CreateTableAs statement) {
        String query = statement.query().text();
        List<ColumnDefinition> columns = TableDefinitions.deriveColumns(
                prepareQuery(query, catalog).getColumns(), List.of(), TableDefinitions::toStoredType);
        TableDefinition table = new TableDefinition(
                writes.size() + 1,
                new QualifiedName(SEARCH_PATH.getFirst(), statement.name().getName()),
                columns,
                TableDefinitions.createDistribution(statement.layout(), columns, catalog));
        catalog = catalog.applyChanges(List.of(catalog.planTableCreation(table, /* owner= */ "")));
        return planStatement("INSERT INTO " + table.name().name() + " " + query, catalog);
    }

    private StandalonePlan planStatement(String sql, Catalog tables) {
        return new StandalonePlan(
                prepareQuery(sql, tables)
                        .bindParameters(List.of(), () -> SessionValues.DEFAULT, tables, _ -> List.of())
                        .planDistributed(new ExecutionTarget(tables, WarmUpScript.THREAD_COUNT)),
                tables);
    }

    private PreparedQuery prepareQuery(String sql, Catalog tables) {
        return planner.prepareQuery(sql, List.of(), tables, SEARCH_PATH, () -> SessionValues.DEFAULT);
    }

    private static List<String> readStatements(String fileName) {
        try {
            return Splitter.on("\n\n")
                    .splitToList(Resources.toString(Resources.getResource(WarmUpPlanner.class, fileName), UTF_8));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
