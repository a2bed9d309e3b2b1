package gangway.tests.faults.workload;

import gangway.tests.faults.history.Event.FairTicket;
import gangway.tests.faults.history.Event.Submission;
import gangway.tests.faults.history.HistoryFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** The users of a team with the fair order. They send HTTP tickets of all priorities, and change some. Thread-safe. */
record FairClients(HistoryFile history, TicketClient tickets) {
    static final String TEAM = "fair";
    static final List<String> USER_NAMES = List.of("fair_ana", "fair_ben", "fair_cem");

    private static final List<String> PRIORITIES = List.of("urgent", "normal", "batch");
    private static final int TICKETS_PER_BURST = 6;

    /** The join has one row, but the estimate of a long query. Short ones may overtake their user's earlier tickets. */
    private static final String SQL =
            "SELECT n, pg_sleep(0.1) FROM numbers, generate_series(1, 40000) s WHERE n - 1 = 0 AND s * n < 2";

    private record SentTicket(Submission submission, List<String> allowedPriorities, boolean isMoved) {}

    /** Returns the statements that follow the creation of the team. */
    static List<String> listSetupStatements(String password) {
        return Stream.concat(
                        Stream.of("ALTER TEAM %s SET (queue_order = 'fair')".formatted(TEAM)),
                        USER_NAMES.stream()
                                .flatMap(userName -> Stream.of(
                                        "CREATE USER %s PASSWORD '%s' TEAM %s".formatted(userName, password, TEAM),
                                        "ALTER USER %s SET gangway.max_priority = 'urgent'".formatted(userName))))
                .toList();
    }

    void runTicketBurst(String userName) throws InterruptedException {
        List<SentTicket> sentTickets = new ArrayList<>();
        for (int index = 0; index < TICKETS_PER_BURST; index++) {
            String priority = drawPriority();
            Submission submission = tickets.submitQuery(
                    TEAM,
                    userName,
                    Map.of("sql", SQL, "request_id", UUID.randomUUID().toString(), "priority", priority));
            if (submission.call().hasSucceeded()) {
                sentTickets.add(
                        index == TICKETS_PER_BURST - 1
                                ? changePriority(submission, userName, priority)
                                : new SentTicket(submission, List.of(priority), false));
            }
        }
        for (SentTicket sent : sentTickets) {
            tickets.awaitOutcome(
                    sent.submission(),
                    ticket -> history.appendEvent(new FairTicket(
                            sent.submission().ticketId(),
                            userName,
                            ticket.path("priority").asString("unknown"),
                            sent.allowedPriorities(),
                            sent.isMoved())));
        }
    }

    /** An error leaves the outcome open, because an earlier transmission of the request may have taken effect. */
    private SentTicket changePriority(Submission submission, String userName, String priority)
            throws InterruptedException {
        String newPriority = drawPriority();
        boolean isConfirmed =
                tickets.changePriority(submission, userName, newPriority).call().hasSucceeded();
        return new SentTicket(submission, isConfirmed ? List.of(newPriority) : List.of(priority, newPriority), true);
    }

    private static String drawPriority() {
        return PRIORITIES.get(ThreadLocalRandom.current().nextInt(PRIORITIES.size()));
    }
}
