package gangway.coordinator.warmup;

import gangway.node.idle.IdleThrottle;
import gangway.planner.Planner;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.codec.Codec;
import gangway.rpc.query.WarmUpScript;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the workers' warm-up, and plans its statements repeatedly so that the JVM compiles the planner. Thread-safe. */
public final class CoordinatorWarmUp implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorWarmUp.class);

    /** Enough for code that runs once per statement to leave the interpreter and the profiling tier. */
    private static final int ROUND_COUNT = 16;

    /** Its cache stays apart from that of the clients' statements. */
    private final Planner planner = new Planner();

    private final WarmUpPlanner statements = new WarmUpPlanner(planner);
    private final CompletableFuture<WarmUpScript> writes = CompletableFuture.supplyAsync(statements::planWrites);

    /** Registers the handlers of the workers' requests with {@code endpoint}. */
    public CoordinatorWarmUp(RpcEndpoint endpoint) {
        endpoint.onRequest(WarmUpScript.WritesRequest.class, (_, _) -> writes);
        endpoint.onBlockingRequest(
                WarmUpScript.QueriesRequest.class, (_, request) -> statements.planQueries(request.writeReports()));
    }

    /** Waits until the JVM has loaded the parser, the function library and the optimizer, which would delay the first clients. */
    public void awaitClassLoading() {
        var _ = writes.join();
    }

    /** Plans in idle time, until the rounds end or the calling thread is interrupted. */
    public void runRounds(BooleanSupplier isBusy) {
        try {
            IdleThrottle throttle = new IdleThrottle(isBusy);
            for (int round = 0; round < ROUND_COUNT; round++) {
                for (String sql : WarmUpPlanner.readQueries(round)) {
                    throttle.awaitIdleCpu();
                    var _ = Codec.of(WarmUpScript.Statement.class).encode(statements.planOverEmptyTables(sql));
                }
            }
        } catch (InterruptedException | TimeoutException _) {
            LOG.info("The warm-up ended early, because the coordinator is stopping or was busy");
        } catch (IOException | RuntimeException | OutOfMemoryError exception) {
            LOG.warn("The warm-up failed, so the first queries will be slower", exception);
        }
    }

    @Override
    public void close() {
        planner.close();
    }
}
