package gangway.coordinator.security;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs who ran each statement that changes definitions, privileges, teams, users or nodes. */
public final class StatementAuditLog {
    private static final Logger LOG = LoggerFactory.getLogger(StatementAuditLog.class);

    private StatementAuditLog() {}

    /** Must precede the commit, so that no committed statement is missing. {@code sql} must contain no password. */
    public static void logStatement(Identity identity, String sql) {
        LOG.atInfo()
                .addKeyValue("user", identity.userName())
                .addKeyValue("team", identity.team())
                .addKeyValue("sql", sql)
                .log("Catalog statement");
    }
}
