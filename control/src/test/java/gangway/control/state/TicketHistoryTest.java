package gangway.control.state;

import static gangway.control.state.TicketHistory.RETAINED_TICKET_COUNT;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.protocol.ReadResult;
import gangway.control.ticket.Priority;
import gangway.control.ticket.RunTime;
import gangway.control.ticket.Ticket;
import gangway.control.ticket.TicketState;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TicketHistoryTest {
    private final TicketHistory history = new TicketHistory(new TicketHistory.Snapshot(0, List.of(), List.of()));

    @Test
    void restoresTheSameTicketsFromCompressedAndUncompressedSnapshots() {
        List<Ticket> tickets = LongStream.range(0, RETAINED_TICKET_COUNT + 300)
                .mapToObj(ticketId -> createTicket(ticketId, "SELECT 'größe', " + ticketId))
                .toList();
        tickets.forEach(history::addTicket);
        List<Ticket> expectedTickets = tickets.subList(300, tickets.size());

        for (TicketHistory copy : List.of(
                history,
                new TicketHistory(history.createSnapshot()),
                new TicketHistory(new TicketHistory.Snapshot(tickets.size(), expectedTickets, List.of())))) {
            assertThat(listTickets(copy)).isEqualTo(expectedTickets);
            assertThat(copy.streamCandidates("finance", TicketState.FAILED).count())
                    .isEqualTo(RETAINED_TICKET_COUNT);
            assertThat(copy.streamCandidates(null, TicketState.CANCELLED))
                    .hasSameSizeAs(copy.createSnapshot().tickets());
            assertThat(copy.findTicket(299)).isNull();
            assertThat(copy.findTicket(300)).isEqualTo(expectedTickets.getFirst());
        }
    }

    @Test
    void discardsOnlyTheOldestTextsAboveTheByteLimit() {
        Random random = new Random(1);
        byte[] bytes = new byte[1500];
        for (int ticketId = 0; ticketId < 25_000; ticketId++) {
            random.nextBytes(bytes);
            history.addTicket(createTicket(ticketId, Base64.getEncoder().encodeToString(bytes)));
        }

        assertThat(history.createSnapshot().blocks().stream()
                        .mapToInt(block -> block.texts().length)
                        .sum())
                .isLessThanOrEqualTo(TicketHistory.MAX_TEXT_BYTES);
        Ticket oldest = requireNonNull(history.findTicket(0));
        assertThat(oldest.sql()).isEmpty();
        assertThat(requireNonNull(oldest.error()).state()).isEqualTo(SqlState.IO_ERROR);
        assertThat(requireNonNull(history.findTicket(5_000)).sql()).hasSize(2000);
    }

    private static List<Ticket> listTickets(TicketHistory history) {
        List<Ticket> tickets = new ArrayList<>();
        for (long cursor = history.getCursor(); cursor != 0; ) {
            ReadResult.Tickets page = history.listPage(cursor, true).decodePage();
            tickets.addAll(page.tickets());
            cursor = page.nextCursor();
        }
        return tickets.reversed();
    }

    private static Ticket createTicket(long ticketId, String sql) {
        boolean hasFailed = ticketId % 3 == 0;
        return new Ticket(
                ticketId,
                "finance",
                "ana",
                "psql",
                1,
                ticketId % 2 == 0 ? "request-" + ticketId : null,
                sql,
                2,
                hasFailed ? TicketState.FAILED : TicketState.SUCCEEDED,
                null,
                3,
                4,
                "coordinator-0",
                hasFailed ? null : "localhost:5432",
                5,
                6,
                7,
                8,
                9,
                10,
                hasFailed ? new SqlError(SqlState.IO_ERROR, "message", "detail", null, "context", 11) : null,
                hasFailed ? null : 12L,
                ticketId % 3 == 0,
                new RunTime(13, 0),
                14,
                hasFailed ? Priority.BATCH : Priority.URGENT,
                15,
                null,
                ticketId % 5 == 0);
    }
}
