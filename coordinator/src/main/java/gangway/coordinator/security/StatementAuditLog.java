package gangway.coordinator.security;

import gangway.sql.syntax.AdministrationStatement;
import gangway.sql.syntax.SchemaStatement;
import gangway.sql.syntax.SqlText;
import gangway.sql.syntax.Statement;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs who ran each statement that changes definitions, privileges, teams, users or nodes. */
public final class StatementAuditLog {
    private static final Logger LOG = LoggerFactory.getLogger(StatementAuditLog.class);

    private StatementAuditLog() {}

    /** Logs a client's statement. No erasure reaches a log, so the literals of one that can name rows' values are omitted. */
    public static void logStatement(Identity identity, Statement syntax, String sql) {
        boolean mayQuoteValues =
                syntax instanceof SchemaStatement || syntax instanceof AdministrationStatement.CancelTickets;
        logStatement(identity, mayQuoteValues ? SqlText.redactLiterals(sql) : sql);
    }

    /** Must precede the commit, so that no committed statement is missing. {@code sql} must contain no password. */
    public static void logStatement(Identity identity, String sql) {
        LOG.atInfo()
                .addKeyValue("user", identity.userName())
                .addKeyValue("team", identity.team())
                .addKeyValue("sql", sql)
                .log("Catalog statement");
    }
}
