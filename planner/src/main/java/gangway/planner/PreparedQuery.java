package gangway.planner;

import gangway.columnar.DataType;
import gangway.expression.EvaluationContext;
import gangway.plan.catalog.DataLayout;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.RelationResolver;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.PlanNode.TableWrite;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An analyzed statement. Immutable. */
public interface PreparedQuery {
    /** Returns the result columns, of which a write has none. */
    List<OutputColumn> getColumns();

    /** Returns the declared or inferred type of each parameter. */
    List<DataType> getParameterTypes();

    /** Returns the relations for which the statement needs the {@code SELECT} privilege. */
    List<Relation> getReadRelations();

    /** The table that a statement modifies, and how. */
    record WriteTarget(TableDefinition table, TableWrite.Operation operation) {}

    /** Returns null for a query. */
    @Nullable
    WriteTarget findWriteTarget();

    /** Returns whether every name still resolves to the same relation. If not, the caller prepares the text again. */
    boolean isCurrent(RelationResolver relations);

    /**
     * Binds the boxed values of the parameters, and optimizes the statement unless a cached plan suits them.
     *
     * @param context evaluates constant expressions, also during later calls to the result
     */
    BoundQuery bindParameters(
            List<? extends @Nullable Object> values,
            EvaluationContext context,
            DataLayout layout,
            VirtualTableReader virtualTables);
}
