package gangway.tests.faults.checker;

/** One line of a worker's audit log. {@code event} is {@code start}, {@code reserve} or {@code release}. */
record AuditEntry(String event, long ticketId, long grantIndex, String team, int threads, long timeMs) {}
