package gangway.rpc.query;

import gangway.rpc.RpcEndpoint;
import gangway.transport.NodeAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/** Sends requests whose duration depends on the size of files. The worker is probed meanwhile, and its silence ends the wait. */
public final class LongRequests {
    private static final Duration REQUEST_TIMEOUT = Duration.ofHours(1);
    private static final long PROBE_INTERVAL_MILLIS = 500;

    private LongRequests() {}

    public static <R> CompletableFuture<R> sendRequest(
            RpcEndpoint endpoint, NodeAddress worker, Object request, Class<R> replyType, Duration silenceTimeout) {
        CompletableFuture<R> reply = endpoint.request(worker, request, replyType, REQUEST_TIMEOUT);
        failIfSilent(endpoint, worker, reply, silenceTimeout);
        return reply;
    }

    private static void failIfSilent(
            RpcEndpoint endpoint, NodeAddress worker, CompletableFuture<?> reply, Duration timeout) {
        CompletableFuture.delayedExecutor(PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS, Thread::startVirtualThread)
                .execute(() -> {
                    try {
                        if (!reply.isDone()) {
                            endpoint.request(worker, new WorkerStatus.Request(), WorkerStatus.class, timeout)
                                    .join();
                            failIfSilent(endpoint, worker, reply, timeout);
                        }
                    } catch (CompletionException exception) {
                        reply.completeExceptionally(exception);
                    }
                });
    }
}
