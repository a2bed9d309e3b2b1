package gangway.coordinator.cluster;

import static java.util.Objects.requireNonNull;

import gangway.columnar.ErrorKind;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.AttributeChange;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.Table;
import gangway.plan.catalog.ColumnSequence;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Reserves the values of sequences by commits of their own, so that no value is used twice whatever fails. Nothing is cached, so
 * values rise across sessions. The requests that arrive during a commit share the next one. Thread-safe.
 */
public final class SequenceReserver {
    private record SequenceKey(long tableId, int sequenceId) {}

    private record Request(ColumnSequence sequence, long count, CompletableFuture<Long> firstValue) {}

    private final ControlPlane controlPlane;

    /** Has an entry while a commit is under way. */
    private final Map<SequenceKey, List<Request>> waitingRequests = new HashMap<>();

    SequenceReserver(ControlPlane controlPlane) {
        this.controlPlane = controlPlane;
    }

    /** Completes with the first of {@code count} consecutive values. */
    public CompletableFuture<Long> reserveValues(long tableId, ColumnSequence sequence, long count) {
        SequenceKey key = new SequenceKey(tableId, sequence.id());
        Request request = new Request(sequence, count, new CompletableFuture<>());
        synchronized (this) {
            List<Request> requests = waitingRequests.putIfAbsent(key, new ArrayList<>());
            if (requests != null) {
                requests.add(request);
                return request.firstValue();
            }
        }
        commitRequests(key, List.of(request));
        return request.firstValue();
    }

    private void commitRequests(SequenceKey key, List<Request> requests) {
        var _ = CompletableFuture.completedFuture(requests)
                .thenCompose(_ -> sendCommit(key, requests))
                .whenCompleteAsync(
                        (firstValues, failure) -> {
                            SqlError error = failure == null
                                    ? null
                                    : SqlError.fromThrowable(
                                            failure instanceof CompletionException
                                                    ? requireNonNull(failure.getCause())
                                                    : failure);
                            // A commit with an unknown outcome leaves at most a gap.
                            if (error != null
                                    && (error.kind() == ErrorKind.WRITE_CONFLICT
                                            || error.state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN)) {
                                var _ = controlPlane
                                        .synchronizeCatalog()
                                        .whenComplete((_, _) -> commitRequests(key, requests));
                                return;
                            }
                            for (int index = 0; index < requests.size(); index++) {
                                if (error == null) {
                                    requests.get(index).firstValue().complete(firstValues[index]);
                                } else {
                                    requests.get(index).firstValue().completeExceptionally(new SqlException(error));
                                }
                            }
                            List<Request> nextRequests = takeWaitingRequests(key);
                            if (!nextRequests.isEmpty()) {
                                commitRequests(key, nextRequests);
                            }
                        },
                        Thread::startVirtualThread);
    }

    private CompletableFuture<long[]> sendCommit(SequenceKey key, List<Request> requests) {
        Table table = controlPlane.getCatalog().tables().get(key.tableId());
        if (table == null) {
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "the table of the sequence was dropped by a concurrent transaction");
        }
        Long expectedValue = table.attributes().lastValuesBySequenceId().get(key.sequenceId());
        Long lastValue = expectedValue;
        long[] firstValues = new long[requests.size()];
        for (int index = 0; index < firstValues.length; index++) {
            ColumnSequence sequence = requests.get(index).sequence();
            firstValues[index] = sequence.advanceValue(lastValue, 1);
            lastValue = sequence.advanceValue(lastValue, requests.get(index).count());
        }
        return controlPlane
                .commitUnderAnyLease(List.of(new CatalogChange.AlterRelationAttributes(
                        key.tableId(),
                        new AttributeChange.AdvanceSequence(
                                key.sequenceId(), expectedValue, requireNonNull(lastValue)))))
                .thenApply(_ -> firstValues);
    }

    private synchronized List<Request> takeWaitingRequests(SequenceKey key) {
        List<Request> requests = requireNonNull(waitingRequests.remove(key));
        if (!requests.isEmpty()) {
            waitingRequests.put(key, new ArrayList<>());
        }
        return requests;
    }
}
