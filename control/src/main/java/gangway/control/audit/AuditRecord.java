package gangway.control.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import gangway.control.ticket.Ticket;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One row of the history. {@code teamVersion} is the {@code Team.creationVersion}, which tells apart the teams of one name. */
public sealed interface AuditRecord {
    Actor getActor();

    long estimateBytes();

    /**
     * A statement that has ended.
     *
     * @param ticket the last one, without its texts; null if the statement had none
     * @param isReplacement whether an earlier record has {@code statementId}, because the coordinator was presumed lost
     */
    record StatementRecord(
            long statementId,
            StatementDetails details,
            long teamVersion,
            String coordinator,
            @Nullable Ticket ticket,
            long finishedAtMillis,
            long cpuMillis,
            long reservedThreadMillis,
            StatementReport.End end,
            boolean isReplacement)
            implements AuditRecord {
        @Override
        public Actor getActor() {
            return details.actor();
        }

        @Override
        public long estimateBytes() {
            return 384
                    + details.estimateBytes()
                    + (end.error() == null ? 0 : end.error().message().length());
        }

        /** Returns the size of the row without compression, which counts toward its team's limit. */
        public long estimateStoredBytes() {
            long byteCount = 128;
            for (String text : Iterables.concat(
                    List.of(
                            details.sql(),
                            details.applicationName(),
                            end.error() == null ? "" : end.error().message()),
                    details.tablesRead(),
                    details.tablesWritten())) {
                byteCount += Integer.BYTES + text.getBytes(UTF_8).length;
            }
            return byteCount;
        }
    }

    record LoginRecord(Login login, long teamVersion, String coordinator) implements AuditRecord {
        @Override
        public Actor getActor() {
            return login.actor();
        }

        @Override
        public long estimateBytes() {
            return 256;
        }
    }
}
