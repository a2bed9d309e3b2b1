package gangway.tests.faults.checker;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import gangway.tests.faults.checker.Violation.Promise;
import gangway.tests.faults.history.Call;
import gangway.tests.faults.history.Event;
import gangway.tests.faults.history.Event.BatchState;
import gangway.tests.faults.history.Event.BatchWrite;
import gangway.tests.faults.history.Event.Fault;
import gangway.tests.faults.history.Event.Increment;
import gangway.tests.faults.history.Event.Query;
import gangway.tests.faults.history.Event.Request;
import gangway.tests.faults.history.FaultKind;
import java.util.List;
import java.util.Set;

/** P2, P5 and P7: every request ends in time, with the right rows or with a documented error that has a cause. */
record OutcomeCheck(History history, CheckReport report) {
    private static final Set<String> FAULT_SQL_STATES = Set.of("40001", "53100", "57014", "57P01", "57P03", "58030");
    /** For how long after its end a fault explains errors. A silent connection is closed after 10 s. */
    private static final long FAULT_EFFECT_MILLIS = 15_000;
    /** The workload's {@code max_run_time}. */
    private static final long MAX_RUN_MILLIS = 30_000;
    /** {@link #MAX_RUN_MILLIS} twice: once to wait and once to run. The proven bound is far longer. */
    static final long MAX_FAULT_FREE_MILLIS = 2 * MAX_RUN_MILLIS;

    void checkHistory() {
        for (Request request : history.listEvents(Request.class)) {
            Call call = request.call();
            report.incrementCount(request.getClass().getSimpleName(), call.sqlState());
            if (request instanceof Query query && call.hasSucceeded()) {
                report.incrementCount("Successful Query by name", query.name());
            }
            if (request instanceof Query query && !query.difference().isEmpty()) {
                report.addViolation(Promise.P2, "wrong answer: " + query);
            }
            if (!call.hasSucceeded()
                    && !isExpectedError(request)
                    && !isConflictWithSwap(call)
                    && !isExpiryOnFullDisk(request)) {
                if (isShortage(call)) {
                    report.addViolation(Promise.P7, "a team within its share lacked memory or space: " + request);
                } else if (!call.sqlState().startsWith("08") && !FAULT_SQL_STATES.contains(call.sqlState())) {
                    report.addViolation(Promise.P2, "no fault may cause this SQLSTATE: " + request);
                } else if (history.listFaults(call.startMillis() - FAULT_EFFECT_MILLIS, call.endMillis())
                        .isEmpty()) {
                    report.addViolation(Promise.P2, "error without a fault: " + request);
                }
            }
            long faultFreeMillis = computeFaultFreeMillis(call, List.of());
            if (!isHolder(request)) {
                report.addSample("request time outside faults, ms", faultFreeMillis);
            }
            boolean isLate =
                    faultFreeMillis > MAX_FAULT_FREE_MILLIS || call.sqlState().equals(Call.CLIENT_TIMEOUT);
            if (isLate && !(isHolder(request) && isDelayedOnlyByRetries(call))) {
                report.addViolation(
                        Promise.P5, "unanswered for %s ms outside faults: %s".formatted(faultFreeMillis, request));
            }
        }
    }

    /** Returns whether the workload itself causes the error, by a write conflict or by exceeding a limit. */
    private static boolean isExpectedError(Request request) {
        boolean canConflict = request instanceof Increment
                || (request instanceof Query query && query.name().equals("ROTATION"))
                || (request instanceof BatchWrite write && write.state() != BatchState.INSERTED);
        boolean canExceedRunTime = isHolder(request)
                || (request instanceof Query query && query.name().equals("OVERSIZED_AGGREGATE"));
        String sqlState = request.call().sqlState();
        boolean isNoisy = request.call().team().equals(Event.NOISY_TEAM);
        return (isNoisy && sqlState.startsWith("53"))
                || (canConflict && sqlState.equals("40001"))
                || (canExceedRunTime && sqlState.equals("57014"));
    }

    /** A layout change may fail a write that is open at its swap, but only after it has waited for 3 s. */
    private boolean isConflictWithSwap(Call call) {
        return call.sqlState().equals("40001")
                && call.message().contains("change of the definition")
                && history.listEvents(Query.class).stream()
                        .filter(query -> query.name().equals("LAYOUT_CHANGE"))
                        .map(Query::call)
                        .anyMatch(change -> change.startMillis() + 3_000 <= call.endMillis()
                                && call.startMillis() <= change.endMillis());
    }

    /** History gives way on a nearly full disk, which an injected fault or a refused write must show. */
    private boolean isExpiryOnFullDisk(Request request) {
        if (!(request instanceof Event.PostingRead read)
                || !read.call().sqlState().equals("72000")) {
            return false;
        }
        long startMillis = read.pastMillis() - FAULT_EFFECT_MILLIS;
        long endMillis = read.call().endMillis();
        return history.listFaults(startMillis, endMillis).stream()
                        .anyMatch(fault -> fault.kind() == FaultKind.FULL_DISK)
                || history.listEvents(Request.class).stream()
                        .map(Request::call)
                        .anyMatch(call -> call.sqlState().equals("53100")
                                && call.endMillis() >= startMillis
                                && call.startMillis() <= endMillis + FAULT_EFFECT_MILLIS);
    }

    /** A full disk also causes SQLSTATE 53100, but with another message. */
    private static boolean isShortage(Call call) {
        return call.sqlState().equals("53200") || call.message().contains("above its share");
    }

    private static boolean isHolder(Request request) {
        return request instanceof Query query && query.name().equals("HOLD");
    }

    /**
     * A holder's query ends only when one grant lasts for {@code max_run_time}, so frequent faults can restart it until
     * the client's timeout. Returns whether {@code call} meets the limit without the grants that faults interrupted,
     * and, if the client timed out, was then running under a grant that had not exceeded that time.
     */
    private boolean isDelayedOnlyByRetries(Call call) {
        List<Range<Long>> grants = history.listGrantIntervals(call);
        if (grants.isEmpty()) {
            return false;
        }
        List<Range<Long>> interruptedGrants = grants.subList(0, grants.size() - 1).stream()
                .filter(grant -> grant.upperEndpoint() - grant.lowerEndpoint() < MAX_RUN_MILLIS
                        && !history.listFaults(grant.upperEndpoint(), grant.upperEndpoint())
                                .isEmpty())
                .toList();
        boolean isRunning = grants.getLast().contains(call.endMillis())
                && call.endMillis() - grants.getLast().lowerEndpoint() < MAX_RUN_MILLIS;
        return computeFaultFreeMillis(call, interruptedGrants) <= MAX_FAULT_FREE_MILLIS
                && (isRunning || !call.sqlState().equals(Call.CLIENT_TIMEOUT));
    }

    private long computeFaultFreeMillis(Call call, List<Range<Long>> interruptedGrants) {
        RangeSet<Long> intervals = TreeRangeSet.create(List.of(Range.closed(call.startMillis(), call.endMillis())));
        for (Fault fault : history.listFaults(call.startMillis(), call.endMillis())) {
            intervals.remove(Range.closed(fault.startMillis(), fault.endMillis()));
        }
        intervals.removeAll(interruptedGrants);
        return intervals.asRanges().stream()
                .mapToLong(range -> range.upperEndpoint() - range.lowerEndpoint())
                .sum();
    }
}
