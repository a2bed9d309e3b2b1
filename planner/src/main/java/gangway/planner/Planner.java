package gangway.planner;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.Iterables;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import gangway.plan.DistributedPlan;
import gangway.plan.catalog.RelationResolver;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.PlanNode.TableWrite;
import gangway.plan.node.RowChange;
import gangway.planner.scan.ShardPruner;
import gangway.planner.spread.KeyUsage;
import gangway.planner.template.WriteTemplate;
import gangway.sql.analysis.AnalyzedStatement;
import gangway.sql.analysis.Analyzer;
import gangway.sql.syntax.NormalizedStatement;
import gangway.sql.syntax.SqlParser;
import gangway.sql.syntax.SqlText;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plans queries and writes, and caches the work that executions can share. Thread-safe. */
public final class Planner implements AutoCloseable {
    /** The total length of the cached keys. A statement that expands to more nodes than characters counts its nodes. */
    private static final int MAX_CACHED_CHARACTERS = 1 << 20;

    private static final int ENTRY_OVERHEAD_CHARACTERS = 256;
    private static final int MAX_UNWEIGHED_NODE_COUNT = 250;

    /** A statement with more literals is nearly always a bulk {@code INSERT}, whose key will not recur. */
    private static final int MAX_CACHED_LITERAL_COUNT = 2000;

    /** An analysis may retain its literals, which the weight of a cache entry omits. */
    private static final int MAX_CACHED_LITERAL_CHARACTERS = 16 << 10;

    /** The size that is assumed for a stream of unknown length. */
    private static final double COPY_ROW_COUNT = 1e12;

    private final PlanningPool pool = new PlanningPool();
    private final KeyUsage keyUsage = new KeyUsage();
    private final LoadingCache<CacheKey, Variants<CachedStatement>> statements = Caffeine.newBuilder()
            .maximumWeight(MAX_CACHED_CHARACTERS)
            .<CacheKey, Variants<CachedStatement>>weigher((key, variants) -> ENTRY_OVERHEAD_CHARACTERS
                    + Math.max(
                            key.normalizedSql.length(),
                            variants.sumWeights(cached ->
                                    Math.max(0, cached.getAnalysis().nodeCount() - MAX_UNWEIGHED_NODE_COUNT))))
            .executor(Runnable::run)
            .build(_ -> new Variants<>());

    private record CacheKey(String normalizedSql, List<DataType> parameterTypes, List<String> searchPath) {}

    /**
     * Analyzes one query or write. A cache hit costs one pass of the lexer.
     *
     * @param parameterTypes the declared types of the leading parameters; {@code UNKNOWN} requests inference
     * @param context cancels the analysis at its checkpoints
     */
    public PreparedQuery prepareQuery(
            String sql,
            List<DataType> parameterTypes,
            RelationResolver relations,
            List<String> searchPath,
            EvaluationContext context) {
        NormalizedStatement normalized = SqlText.normalizeStatement(sql);
        CacheKey key = new CacheKey(normalized.key(), List.copyOf(parameterTypes), List.copyOf(searchPath));
        if (normalized.occurrences().size() > MAX_CACHED_LITERAL_COUNT
                || sql.length() - normalized.key().length() > MAX_CACHED_LITERAL_CHARACTERS) {
            return new PreparedQuery(
                    pool.runTask(context, () -> analyzeStatement(sql, null, key, relations, context)),
                    normalized,
                    context.getSession(),
                    /* isCacheHit= */ false);
        }
        Variants<CachedStatement> variants = statements.get(key);
        return variants.findOrCreate(
                pool,
                context,
                cached -> cached.getAnalysis().literals().matchesStatement(normalized) && cached.isCurrent(relations)
                        ? new PreparedQuery(cached, normalized, context.getSession(), /* isCacheHit= */ true)
                        : null,
                () -> analyzeStatement(sql, normalized, key, relations, context),
                created -> {
                    // A replacement makes the cache weigh the entry again.
                    statements.asMap().replace(key, variants, variants);
                    return new PreparedQuery(created, normalized, context.getSession(), /* isCacheHit= */ false);
                });
    }

    /** Plans the insertion of a stream of batches, which have every column of {@code analyzedTable}. */
    public static DistributedPlan planCopy(TableDefinition analyzedTable, ExecutionTarget target) {
        TableDefinition table = adoptLayout(analyzedTable, target);
        return target.createScheduler()
                .scheduleClientInput(table, COPY_ROW_COUNT, ShardPruner.getAllShards(table.getShardCount()));
    }

    /** Like {@link #planCopy}, for exactly the given batches. The plan has tasks only for the shards of their rows. */
    public static DistributedPlan planInsert(
            TableDefinition analyzedTable, List<Batch> batches, ExecutionTarget target) {
        TableDefinition table = adoptLayout(analyzedTable, target);
        double rowCount = batches.stream().mapToDouble(Batch::rowCount).sum();
        return target.createScheduler()
                .scheduleClientInput(table, rowCount, ShardPruner.findShardsOfRows(table, batches));
    }

    /** Plans the {@link TableWrite.Operation#CHANGE} of {@code rows}, which have {@code types} and lack only the shard. */
    public static DistributedPlan planChanges(
            TableDefinition analyzedTable,
            List<RowChange> changes,
            List<DataType> types,
            Batch rows,
            ExecutionTarget target) {
        TableDefinition table = adoptLayout(analyzedTable, target);
        for (RowChange change : changes) {
            if (!Iterables.all(change.lookupKeys(), table.distribution()::isShardDeterminedBy)) {
                throw new SqlException(
                        SqlState.SERIALIZATION_FAILURE,
                        "the layout of table \"%s\" changed while the statement was waiting".formatted(table.name()));
            }
        }
        return target.createScheduler()
                .scheduleClientInput(
                        new WriteTemplate(table, TableWrite.Operation.CHANGE, false),
                        types,
                        rows.rowCount(),
                        ShardPruner.findShardsOfRows(table, List.of(rows)));
    }

    /** A client's rows do not depend on the layout, so they follow the layout changes that precede their grant. */
    static TableDefinition adoptLayout(TableDefinition table, ExecutionTarget target) {
        TableDefinition current = target.layout().findTable(table.id());
        TableDefinition changed = current == null ? table : table.followDiscards(current);
        while (current != null && changed.schemaVersion() < current.schemaVersion()) {
            changed = changed.applyDistribution(current.distribution());
        }
        return changed.equals(current) ? changed : table;
    }

    public KeyUsage getKeyUsage() {
        return keyUsage;
    }

    /** Forgets all statements, whose analyses may retain literals. */
    public void clearCache() {
        statements.invalidateAll();
    }

    /** Returns how many analyses and optimizations were needed because the cache had no suitable entry. */
    public long getCacheMissCount() {
        return pool.getTaskCount();
    }

    @Override
    public void close() {
        pool.close();
    }

    private CachedStatement analyzeStatement(
            String sql,
            @Nullable NormalizedStatement normalized,
            CacheKey key,
            RelationResolver relations,
            EvaluationContext context) {

        RecordingResolver resolver = new RecordingResolver(relations);
        AnalyzedStatement analysis = Analyzer.analyzeStatement(
                SqlParser.parseStatement(sql), normalized, key.parameterTypes, resolver, key.searchPath);
        List<Expression> boundLiterals = normalized == null ? analysis.listSessionLiterals() : List.of();
        return new CachedStatement(
                boundLiterals.isEmpty() ? analysis : analysis.bindLiterals(context),
                boundLiterals,
                resolver.getLookups(),
                pool,
                key.hashCode());
    }
}
