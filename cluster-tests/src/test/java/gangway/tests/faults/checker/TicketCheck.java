package gangway.tests.faults.checker;

import static java.util.Comparator.comparingLong;

import gangway.tests.faults.checker.Violation.Promise;
import gangway.tests.faults.history.Event.Submission;
import gangway.tests.faults.history.Event.TicketOutcome;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** P3: an acknowledged ticket keeps its identity and sequence, finishes, and is admitted in its team's order. */
record TicketCheck(History history, CheckReport report) {
    void checkHistory() {
        Map<String, Submission> submissionsByRequest = new HashMap<>();
        Map<Long, Submission> submissionsByTicket = new HashMap<>();
        for (Submission submission : history.listSuccesses(Submission.class)) {
            Submission sameRequest = submissionsByRequest.computeIfAbsent(submission.requestId(), _ -> submission);
            if (sameRequest.ticketId() != submission.ticketId()) {
                reportPair("one request has two tickets", sameRequest, submission);
            }
            Submission sameTicket = submissionsByTicket.computeIfAbsent(submission.ticketId(), _ -> submission);
            if (!sameTicket.requestId().equals(submission.requestId())) {
                reportPair("two requests have one ticket", sameTicket, submission);
            }
        }
        checkSequenceOrder(submissionsByTicket.values().stream()
                .sorted(comparingLong(Submission::sequence))
                .toList());

        Map<String, TicketOutcome> lastAdmittedByTeam = new HashMap<>();
        for (TicketOutcome outcome : history.listEvents(TicketOutcome.class).stream()
                .sorted(comparingLong(TicketOutcome::sequence))
                .toList()) {
            Submission submission = submissionsByTicket.get(outcome.ticketId());
            // Nobody cancels these tickets, but a fault can make one exceed its max_run_time.
            boolean hasFinished = outcome.state().matches("succeeded|failed")
                    || outcome.call().message().contains("max_run_time");
            if (!hasFinished || outcome.sequence() != submission.sequence()) {
                reportPair("a ticket was lost or changed", submission, outcome);
            }
            if (outcome.admissionIndex() >= 0) {
                TicketOutcome previous = lastAdmittedByTeam.put(outcome.call().team(), outcome);
                if (previous != null && previous.admissionIndex() >= outcome.admissionIndex()) {
                    reportPair("tickets were admitted out of sequence", previous, outcome);
                }
            }
        }
    }

    /** A ticket that was acknowledged before another request was first sent must have the lower sequence. */
    private void checkSequenceOrder(List<Submission> submissionsBySequence) {
        Map<String, Long> firstSendMillisByRequest = new HashMap<>();
        for (Submission submission : history.listEvents(Submission.class)) {
            firstSendMillisByRequest.merge(
                    submission.requestId(), submission.call().startMillis(), Math::min);
        }
        Map<String, Long> latestSendMillisByTeam = new HashMap<>();
        for (Submission submission : submissionsBySequence) {
            long latestSendMillis = latestSendMillisByTeam.merge(
                    submission.call().team(), firstSendMillisByRequest.get(submission.requestId()), Math::max);
            if (latestSendMillis > submission.call().endMillis()) {
                reportPair("a request sent at a later time has a lower sequence", submission, latestSendMillis);
            }
        }
    }

    private void reportPair(String problem, Object first, Object second) {
        report.addViolation(Promise.P3, "%s: %s and %s".formatted(problem, first, second));
    }
}
