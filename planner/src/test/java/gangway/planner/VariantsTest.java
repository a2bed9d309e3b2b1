package gangway.planner;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.expression.EvaluationContext;
import gangway.expression.SessionValues;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class VariantsTest {
    private final PlanningPool pool = new PlanningPool();
    private final Variants<String> variants = new Variants<>();

    /** Only a statement that waits passes checkpoints here. */
    private record Context(String team, CountDownLatch checkpoints) implements EvaluationContext {
        Context(String team) {
            this(team, new CountDownLatch(1));
        }

        @Override
        public SessionValues getSession() {
            return SessionValues.DEFAULT;
        }

        @Override
        public String getTeam() {
            return team;
        }

        @Override
        public void checkpoint() {
            checkpoints.countDown();
        }
    }

    @Test
    void createsAValueOnceAlthoughTheFirstMissIsQueuedBehindItsTeam() throws Exception {
        CompletableFuture<String> longPlan = new CompletableFuture<>();
        try (pool;
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Context busyTeam = new Context("busy");
            for (int index = 0; index < 20; index++) {
                executor.execute(() -> pool.runTask(busyTeam, longPlan::join));
            }
            busyTeam.checkpoints().await();
            Context firstMiss = new Context("busy");
            Future<String> firstValue = executor.submit(() -> findValue(firstMiss));
            firstMiss.checkpoints().await();

            try {
                assertThat(executor.submit(() -> findValue(new Context("other")))
                                .get(1, TimeUnit.MINUTES))
                        .isEqualTo("other");
                assertThat(firstValue.get(1, TimeUnit.MINUTES)).isEqualTo("other");
            } finally {
                longPlan.complete("");
            }
        }
    }

    private String findValue(Context context) {
        return variants.findOrCreate(pool, context, value -> value, context::team, value -> value);
    }
}
