package gangway.planner;

import static java.util.Objects.requireNonNull;

import gangway.columnar.ColumnStatistics;
import gangway.columnar.DataType;
import gangway.columnar.FrequentValues;
import gangway.columnar.KeyHash;
import gangway.columnar.LongVector;
import gangway.columnar.StatisticsCollector;
import gangway.expression.EvaluationContext;
import gangway.expression.SessionValues;
import gangway.plan.DistributedPlan;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.DataLayout;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.RelationResolver;
import gangway.plan.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A catalog whose statistics are declared rather than measured. Shard i has its three replicas on the workers from i on.
 */
final class FakeCatalog implements RelationResolver, DataLayout {
    static final EvaluationContext CONTEXT = () -> SessionValues.DEFAULT;
    static final int THREAD_LIMIT = 48;

    private static final Map<Integer, ColumnStatistics> STATISTICS_BY_DISTINCT_COUNT = new ConcurrentHashMap<>();

    private final int workerCount;
    private final int coreCount;
    private final Map<QualifiedName, Relation> relations = new HashMap<>();
    private final List<StoredTable> tables = new ArrayList<>();
    private int hostCount = 1;

    /** A column with the values from 0 to {@code distinctCount - 1}. If it is skewed, half of the rows have 1. */
    record Column(String name, DataType type, int distinctCount, double topValueFraction) {
        Column(String name, DataType type, int distinctCount) {
            this(name, type, distinctCount, 0);
        }
    }

    private record StoredTable(
            TableDefinition definition,
            List<Column> columns,
            long[] shardRowCounts,
            int[][] replicas,
            Map<Integer, ColumnStatistics> statisticsByColumn) {}

    FakeCatalog(int workerCount) {
        this(workerCount, 16);
    }

    FakeCatalog(int workerCount, int coreCount) {
        this.workerCount = workerCount;
        this.coreCount = coreCount;
    }

    /** Returns a small freight schema in which {@code shipments} and {@code charges} are co-located. */
    static FakeCatalog createFreight(int workerCount) {
        FakeCatalog catalog = new FakeCatalog(workerCount);
        Distribution byFirstColumn = new Distribution.Hashed(List.of(0), Math.max(16, workerCount));
        Column shipmentId = new Column("shipment_id", DataType.BIGINT, 4_000_000);
        Column customerId = new Column("customer_id", DataType.INTEGER, 100_000);
        Column laneId = new Column("lane_id", DataType.INTEGER, 2000);
        Column amount = new Column("amount", DataType.ofNumeric(12, 2), 4000);
        catalog.addTable("lanes", new Distribution.Replicated(), 2000, laneId, new Column("region", DataType.TEXT, 8));
        catalog.addTable(
                "customers",
                new Distribution.Hashed(List.of(0), 4),
                100_000,
                customerId,
                new Column("name", DataType.TEXT, 100_000),
                new Column("country", DataType.TEXT, 50));
        catalog.addTable(
                "shipments",
                byFirstColumn,
                4_000_000,
                shipmentId,
                customerId,
                laneId,
                new Column("ship_day", DataType.INTEGER, 730));
        catalog.addTable("charges", byFirstColumn, 8_000_000, shipmentId, amount);
        catalog.addTable(
                "events",
                byFirstColumn,
                8_000_000,
                new Column("trip_id", DataType.BIGINT, 200_000),
                shipmentId,
                new Column("delay", DataType.INTEGER, 2000));
        return catalog;
    }

    TableDefinition addTable(String name, Distribution distribution, long rowCount, Column... columns) {
        List<ColumnDefinition> definitions = IntStream.range(0, columns.length)
                .mapToObj(index -> new ColumnDefinition(index, columns[index].name, columns[index].type, true))
                .toList();
        TableDefinition table =
                new TableDefinition(tables.size() + 1L, new QualifiedName("public", name), definitions, distribution);
        long[] shardRowCounts = new long[table.getShardCount()];
        Arrays.fill(shardRowCounts, Math.ceilDiv(rowCount, shardRowCounts.length));
        int replicaCount = table.isReplicated() ? workerCount : Math.min(3, workerCount);
        int[][] replicas = new int[shardRowCounts.length][];
        Arrays.setAll(
                replicas,
                shard -> IntStream.range(shard, shard + replicaCount)
                        .map(worker -> worker % workerCount)
                        .toArray());
        tables.add(new StoredTable(table, List.of(columns), shardRowCounts, replicas, new HashMap<>()));
        addRelation(table);
        return table;
    }

    void setHostCount(int newHostCount) {
        hostCount = newHostCount;
    }

    void addRelation(Relation relation) {
        relations.put(relation.name(), relation);
    }

    TableDefinition getTable(String name) {
        return (TableDefinition) requireNonNull(findRelation(new QualifiedName("public", name)));
    }

    /** Replaces the table's layout by one with the same shard count. */
    void setDistribution(String tableName, Distribution distribution) {
        TableDefinition old = getTable(tableName);
        replaceTable(new TableDefinition(old.id(), old.name(), old.columns(), distribution));
    }

    /** Replaces the definition that has the id of {@code table}, and keeps its shards. */
    void replaceTable(TableDefinition table) {
        StoredTable stored = getStoredTable(table.id());
        tables.set(
                tables.indexOf(stored),
                new StoredTable(
                        table, stored.columns, stored.shardRowCounts, stored.replicas, stored.statisticsByColumn));
        addRelation(table);
    }

    List<TableDefinition> listTables() {
        return tables.stream().map(StoredTable::definition).toList();
    }

    void setReplicas(String tableName, int shard, int... workers) {
        getStoredTable(getTable(tableName).id()).replicas[shard] = workers;
    }

    void setShardRowCount(String tableName, int shard, long rowCount) {
        getStoredTable(getTable(tableName).id()).shardRowCounts[shard] = rowCount;
    }

    /** Replaces the statistics that the table's {@link Column} declares. */
    void setColumnStatistics(String tableName, int columnId, ColumnStatistics statistics) {
        getStoredTable(getTable(tableName).id()).statisticsByColumn.put(columnId, statistics);
    }

    /** Binds {@code sql}. Each virtual table has the single row (1). */
    BoundQuery bindQuery(Planner planner, String sql, Object... values) {
        return planner.prepareQuery(sql, List.of(), this, List.of("public"), CONTEXT)
                .bindParameters(List.of(values), CONTEXT, this, _ -> List.of(List.of(1L)));
    }

    DistributedPlan planQuery(Planner planner, String sql, Object... values) {
        return bindQuery(planner, sql, values).planDistributed(new ExecutionTarget(this, THREAD_LIMIT));
    }

    @Override
    public boolean hasSchema(String schema) {
        return schema.equals("public");
    }

    @Override
    public @Nullable Relation findRelation(QualifiedName name) {
        return relations.get(name);
    }

    @Override
    public int[] getLiveWorkers() {
        return IntStream.range(0, workerCount).toArray();
    }

    @Override
    public String getWorkerName(int worker) {
        return "worker-" + worker;
    }

    @Override
    public String getWorkerHost(int worker) {
        return "host-" + worker % hostCount;
    }

    @Override
    public int getCoreCount(int worker) {
        return coreCount;
    }

    @Override
    public TableDefinition findTable(long tableId) {
        return getStoredTable(tableId).definition;
    }

    @Override
    public int[] getReadableReplicas(long tableId, int shard) {
        return getStoredTable(tableId).replicas[shard];
    }

    @Override
    public boolean isShardWritable(long tableId, int shard) {
        return true;
    }

    @Override
    public long getRowCount(long tableId) {
        return Arrays.stream(getStoredTable(tableId).shardRowCounts).sum();
    }

    @Override
    public long getShardRowCount(long tableId, int shard) {
        return getStoredTable(tableId).shardRowCounts[shard];
    }

    @Override
    public ColumnStatistics getColumnStatistics(long tableId, int columnId) {
        ColumnStatistics replacement =
                getStoredTable(tableId).statisticsByColumn.get(columnId);
        if (replacement != null) {
            return replacement;
        }
        Column column = getStoredTable(tableId).columns.get(columnId);
        ColumnStatistics uniform = STATISTICS_BY_DISTINCT_COUNT.computeIfAbsent(column.distinctCount, distinctCount -> {
            StatisticsCollector collector = new StatisticsCollector(DataType.BIGINT);
            collector.addVector(
                    new LongVector(LongStream.range(0, distinctCount).toArray(), null), distinctCount);
            return collector.build();
        });
        FrequentValues frequentValues = new FrequentValues(LongStream.of(1, 2)
                .filter(rank -> rank * column.topValueFraction <= 0.5)
                .mapToObj(rank -> new FrequentValues.Entry(
                        KeyHash.hashLong(rank), (long) (column.topValueFraction * getRowCount(tableId)) / rank))
                .toList());
        return column.topValueFraction > 0
                ? new ColumnStatistics(
                        getRowCount(tableId) / 3,
                        0,
                        uniform.minimum(),
                        uniform.maximum(),
                        uniform.distinctSketch(),
                        frequentValues)
                : uniform;
    }

    private StoredTable getStoredTable(long tableId) {
        return tables.get((int) tableId - 1);
    }
}
