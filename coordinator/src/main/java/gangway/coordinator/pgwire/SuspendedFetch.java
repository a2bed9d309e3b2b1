package gangway.coordinator.pgwire;

import gangway.columnar.SqlException;
import gangway.coordinator.query.RowStream;
import gangway.coordinator.query.StatementResult;
import gangway.coordinator.session.Portal;
import gangway.expression.SessionValues;
import gangway.formats.ClientEncoding;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * An execution of a portal that stopped at its row limit. While the client processes its rows, as many further rows are
 * encoded. They remain unread in the portal until they are sent. See journal/result-streaming.md.
 */
final class SuspendedFetch {
    private static final long MAX_PREFETCHED_BYTES = 2 << 20;

    private final Portal portal;
    private final StatementResult.Rows rows;
    private final long rowLimit;

    /** Soft, because no quota bounds the sum over all idle cursors. */
    private SoftReference<List<byte[]>> prefetchedMessages = new SoftReference<>(List.of());

    private long prefetchedRowCount;

    SuspendedFetch(Portal portal, StatementResult.Rows rows, long rowLimit) {
        this.portal = portal;
        this.rows = rows;
        this.rowLimit = rowLimit;
    }

    /** Encodes the next rows, as far as they have arrived from the workers. */
    void prefetchRows(SessionValues session, ClientEncoding encoding) {
        List<byte[]> messages = new ArrayList<>();
        MessageWriter writer = new MessageWriter((bytes, length) -> messages.add(Arrays.copyOf(bytes, length)));
        writer.setEncoding(encoding);
        RowEncoder encoder = new RowEncoder(writer, rows.columns(), portal.getFormats(), session);
        long rowCount = 0;
        try (RowStream preview = rows.stream().openPreview()) {
            while (rowCount < rowLimit
                    && writer.getSentBytes() < MAX_PREFETCHED_BYTES
                    && preview.readRows(1, encoder) == 1) {
                rowCount++;
            }
        } catch (SqlException _) {
            return; // The execution that reaches the row reports the error.
        }
        writer.flush();
        prefetchedMessages = new SoftReference<>(messages);
        prefetchedRowCount = rowCount;
    }

    /**
     * Sends the prefetched rows if they begin the requested ones, and returns their number. No statement may have run
     * since this fetch, because it could have read the portal or changed the time zone.
     */
    long sendPrefetchedRows(Portal requestedPortal, long maxRowCount, MessageWriter writer) {
        List<byte[]> messages = prefetchedMessages.get();
        if (messages == null || !portal.equals(requestedPortal) || prefetchedRowCount > maxRowCount) {
            return 0;
        }
        rows.stream().readRows(prefetchedRowCount, (_, _) -> {});
        messages.forEach(writer::sendMessages);
        return prefetchedRowCount;
    }
}
