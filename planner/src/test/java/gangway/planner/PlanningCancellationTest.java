package gangway.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Checkpoints;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import gangway.expression.Expressions;
import gangway.expression.SessionValues;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class PlanningCancellationTest {
    private static final String SQL = "SELECT amount FROM charges JOIN shipments USING (shipment_id)";
    private static final EvaluationContext CANCELED = createContext(() -> {
        throw new SqlException(SqlState.QUERY_CANCELED, "canceled");
    });

    @AutoClose
    private final Planner planner = new Planner();

    private final FakeCatalog catalog = FakeCatalog.createFreight(4);

    @Test
    void cancelsAnalysisAndOptimizationWithoutCachingTheError() {
        assertThatThrownBy(() -> prepareQuery(CANCELED)).hasMessage("canceled");

        PreparedQuery query = prepareQuery(() -> SessionValues.DEFAULT);
        assertThatThrownBy(() -> query.bindParameters(List.of(), CANCELED, catalog, _ -> List.of()))
                .hasMessage("canceled");

        assertThat(catalog.planQuery(planner, SQL).tasks()).isNotEmpty();
    }

    @Test
    void cancelsStatementThatWaitsForAnotherAnalysis() {
        CompletableFuture<Boolean> started = new CompletableFuture<>();
        CompletableFuture<Boolean> resumed = new CompletableFuture<>();
        CompletableFuture<PreparedQuery> first = CompletableFuture.supplyAsync(() -> prepareQuery(createContext(() -> {
            started.complete(true);
            resumed.join();
        })));
        started.join();

        assertThatThrownBy(() -> prepareQuery(CANCELED)).hasMessage("canceled");

        resumed.complete(true);
        assertThat(first.join().getColumns()).hasSize(1);
    }

    @Test
    void cancelsPassOverOneLargeExpression() {
        Expression expression = Expression.Constant.TRUE;
        for (int depth = 0; depth < 22; depth++) {
            expression = new Expression.And(List.of(expression, expression));
        }
        Expression root = expression;

        assertThatThrownBy(() -> Checkpoints.runWithContext(CANCELED, () -> Expressions.visitNodes(root, _ -> {})))
                .hasMessage("canceled");
    }

    private PreparedQuery prepareQuery(EvaluationContext context) {
        return planner.prepareQuery(SQL, List.of(), catalog, List.of("public"), context);
    }

    private static EvaluationContext createContext(Runnable checkpoint) {
        return new EvaluationContext() {
            @Override
            public SessionValues getSession() {
                return SessionValues.DEFAULT;
            }

            @Override
            public void checkpoint() {
                checkpoint.run();
            }
        };
    }
}
