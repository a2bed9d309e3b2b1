package gangway.manager;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.control.audit.Actor;
import gangway.control.audit.StatementDetails;
import gangway.control.audit.StatementReport;
import gangway.control.catalog.StateSizes;
import gangway.control.protocol.Command;
import gangway.control.protocol.StateLimits;
import gangway.control.state.AuditOutbox;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reports statements that have no ticket, while nothing stores the query history. */
final class QueryHistoryMemoryTest {
    private static final long LIMIT_BYTES = 64 << 20;

    private final StateDriver driver = new StateDriver(3, new StateLimits(LIMIT_BYTES, StateLimits.NO_LIMIT));

    @ParameterizedTest
    @CsvSource({"60, x", "4, \u20ac", "60, \u20ac"})
    void unstoredRecordsStayWithinTheLimit(int teamCount, String character) {
        String sql = character.repeat(20_000);
        for (int index = 0; index < 3_000; index++) {
            reportStatement("team_" + index % teamCount, sql);
        }
        reportStatement("idle_team", "SELECT 1");

        assertThat(StateSizes.measureValue(getOutbox())).isBetween(LIMIT_BYTES / 4, LIMIT_BYTES);
        assertThat(getOutbox().records().getLast().getActor().team()).isEqualTo("idle_team");
        long replayedBytes = driver.getMemory().getTransientBytes();
        driver.restartFromSnapshot();
        assertThat(driver.getMemory().getTransientBytes()).isEqualTo(replayedBytes);
    }

    private void reportStatement(String team, String sql) {
        StatementDetails details = new StatementDetails(
                driver.allocateId(), new Actor(team, team, 0, false, ""), "", 0, 0, sql, List.of(), List.of());
        driver.applyCommand(new Command.ReportActivity(
                List.of(new StatementReport(details.key(), details, new StatementReport.End(null, null, 1))),
                List.of()));
    }

    private AuditOutbox.Snapshot getOutbox() {
        return driver.state.createSnapshot().tickets().audit().outbox();
    }
}
