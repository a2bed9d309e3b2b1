package gangway.planner;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.plan.DistributedPlan;
import gangway.plan.catalog.RelationResolver;
import gangway.plan.catalog.TableDefinition;
import java.util.List;

/** Plans queries and writes, and caches the work that executions can share. Thread-safe. */
@SuppressWarnings("DoNotCallSuggester")
public final class Planner implements AutoCloseable {
    /**
     * Analyzes one query, {@code INSERT}, {@code UPDATE} or {@code DELETE}. A cache hit costs one pass of the lexer.
     *
     * @param parameterTypes the declared types of the leading parameters; {@code UNKNOWN} requests inference
     */
    public PreparedQuery prepareQuery(
            String sql, List<DataType> parameterTypes, RelationResolver relations, List<String> searchPath) {
        throw SqlException.createUnsupported("prepareQuery");
    }

    /** Plans the insertion of a stream of batches, which have every column of {@code table}. */
    public static DistributedPlan planCopy(TableDefinition table, ExecutionTarget target) {
        throw SqlException.createUnsupported("planCopy");
    }

    /** Like {@link #planCopy}, for exactly the given batches. The plan has tasks only for the shards of their rows. */
    public static DistributedPlan planInsert(TableDefinition table, List<Batch> batches, ExecutionTarget target) {
        throw SqlException.createUnsupported("planInsert");
    }

    @Override
    public void close() {}
}
