package gangway.tests.faults.checker;

import static java.util.Comparator.comparingLong;

import gangway.tests.faults.checker.Violation.Promise;
import gangway.tests.faults.history.Event.FairTicket;
import gangway.tests.faults.history.Event.Submission;
import gangway.tests.faults.history.Event.TicketOutcome;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** P3: an acknowledged ticket keeps its identity and sequence, finishes, and is admitted in its team's order. Under the fair order it keeps its priority, and the order is that of its user and priority. */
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

        Map<Long, FairTicket> fairTickets = new HashMap<>();
        for (FairTicket ticket : history.listEvents(FairTicket.class)) {
            fairTickets.put(ticket.ticketId(), ticket);
            report.incrementCount("FairTicket", ticket.isMoved() ? "moved" : ticket.priority());
            if (!ticket.allowedPriorities().contains(ticket.priority())) {
                report.addViolation(Promise.P3, "a ticket has the wrong priority: " + ticket);
            }
        }

        Map<List<String>, TicketOutcome> lastAdmittedByQueue = new HashMap<>();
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
            FairTicket fairTicket = fairTickets.get(outcome.ticketId());
            if (outcome.admissionIndex() >= 0 && (fairTicket == null || !fairTicket.isMoved())) {
                String team = outcome.call().team();
                TicketOutcome previous = lastAdmittedByQueue.put(
                        fairTicket == null
                                ? List.of(team)
                                : List.of(team, fairTicket.userName(), fairTicket.priority()),
                        outcome);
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
