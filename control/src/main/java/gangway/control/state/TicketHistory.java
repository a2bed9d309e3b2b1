package gangway.control.state;

import static gangway.control.protocol.ReadRequest.ListFinishedTickets.PAGE_TICKET_COUNT;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.primitives.Longs;
import gangway.control.protocol.ReadResult;
import gangway.control.ticket.Ticket;
import gangway.control.ticket.TicketBlock;
import gangway.control.ticket.TicketState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest finished tickets. A ticket's position is the number of tickets that finished before it. All but the
 * newest are compressed in blocks.
 */
public final class TicketHistory {
    public static final int RETAINED_TICKET_COUNT = 100_000;

    /** The compressed size of SQL and error texts above which the oldest blocks lose theirs. No rule reads them. */
    static final int MAX_TEXT_BYTES = 32 << 20;

    private static final int BLOCK_TICKET_COUNT = 128;
    private static final int TICKETS_PER_TEXT_LIMIT_CHECK = 32 * BLOCK_TICKET_COUNT;

    /** The replicated fields. {@code blocks} and then {@code tickets} are the last of {@code finishedCount}. */
    public record Snapshot(long finishedCount, List<Ticket> tickets, List<TicketBlock> blocks) {}

    private final NavigableMap<Long, Supplier<TicketBlock>> blocksByPosition = new TreeMap<>();
    private final List<Ticket> newestTickets = new ArrayList<>();

    private long finishedCount;
    private long maxTextBytes = MAX_TEXT_BYTES;
    private Executor compressionExecutor = Runnable::run;

    TicketHistory(Snapshot snapshot) {
        finishedCount = snapshot.finishedCount()
                - snapshot.tickets().size()
                - (long) snapshot.blocks().size() * BLOCK_TICKET_COUNT;
        for (TicketBlock block : snapshot.blocks()) {
            blocksByPosition.put(finishedCount, () -> block);
            finishedCount += BLOCK_TICKET_COUNT;
        }
        snapshot.tickets().forEach(this::addTicket);
    }

    /** Lets {@code executor} compress blocks ahead of their first use. No result depends on when it does. */
    void setCompressionExecutor(Executor executor) {
        compressionExecutor = executor;
    }

    void setAvailableTextBytes(long byteCount) {
        maxTextBytes = Math.min(MAX_TEXT_BYTES, byteCount);
    }

    void addTicket(Ticket ticket) {
        finishedCount++;
        newestTickets.add(ticket);
        if (newestTickets.size() == BLOCK_TICKET_COUNT) {
            if (finishedCount % TICKETS_PER_TEXT_LIMIT_CHECK < BLOCK_TICKET_COUNT) {
                discardOldestTexts();
            }
            List<Ticket> tickets = List.copyOf(newestTickets);
            blocksByPosition.put(getNewestPosition(), encodeInBackground(() -> tickets));
            newestTickets.clear();
            blocksByPosition
                    .headMap(getFirstPosition() - BLOCK_TICKET_COUNT, true)
                    .clear();
        }
    }

    @Nullable
    Ticket findTicket(long ticketId) {
        for (Ticket ticket : newestTickets) {
            if (ticket.ticketId() == ticketId) {
                return ticket;
            }
        }
        for (Map.Entry<Long, Supplier<TicketBlock>> entry :
                blocksByPosition.reversed().entrySet()) {
            int index = Longs.indexOf(entry.getValue().get().ticketIds(), ticketId);
            if (index >= 0 && entry.getKey() + index >= getFirstPosition()) {
                return entry.getValue().get().decodeTickets(true).get(index);
            }
        }
        return null;
    }

    /** Replaces the retained ticket that has the id of {@code replacement}. */
    void replaceTicket(Ticket replacement) {
        UnaryOperator<Ticket> replacer = ticket -> ticket.ticketId() == replacement.ticketId() ? replacement : ticket;
        newestTickets.replaceAll(replacer);
        for (Map.Entry<Long, Supplier<TicketBlock>> entry :
                blocksByPosition.reversed().entrySet()) {
            if (Longs.contains(entry.getValue().get().ticketIds(), replacement.ticketId())) {
                rewriteBlock(entry, replacer);
                return;
            }
        }
    }

    /** Makes the retained tickets of {@code team} visible to administrators only. */
    void restrictTickets(String team) {
        UnaryOperator<Ticket> replacer = ticket -> ticket.team().equals(team) ? ticket.toPrivileged() : ticket;
        newestTickets.replaceAll(replacer);
        for (Map.Entry<Long, Supplier<TicketBlock>> entry : blocksByPosition.entrySet()) {
            TicketBlock block = entry.getValue().get();
            if (Arrays.stream(TicketState.values()).anyMatch(state -> block.mayContain(team, state))) {
                rewriteBlock(entry, replacer);
            }
        }
    }

    Set<Long> collectTicketIds() {
        Set<Long> ticketIds = new HashSet<>(Lists.transform(newestTickets, Ticket::ticketId));
        blocksByPosition.forEach((position, block) -> ticketIds.addAll(Longs.asList(
                        block.get().ticketIds())
                .subList(Math.clamp(getFirstPosition() - position, 0, BLOCK_TICKET_COUNT), BLOCK_TICKET_COUNT)));
        return ticketIds;
    }

    /** Erases the texts of the tickets whose id {@code isErased}, including those that only the oldest block still has. */
    void eraseTexts(LongPredicate isErased) {
        newestTickets.replaceAll(ticket -> isErased.test(ticket.ticketId()) ? ticket.eraseTexts() : ticket);
        blocksByPosition.replaceAll((_, supplier) -> {
            TicketBlock block = supplier.get();
            Set<Long> erasedIds =
                    Arrays.stream(block.ticketIds()).filter(isErased).boxed().collect(Collectors.toSet());
            return erasedIds.isEmpty()
                    ? supplier
                    : encodeInBackground(() -> Lists.transform(
                            block.decodeTickets(/* includesTexts= */ erasedIds.size() < BLOCK_TICKET_COUNT),
                            ticket -> erasedIds.contains(ticket.ticketId()) ? ticket.eraseTexts() : ticket));
        });
    }

    private Supplier<TicketBlock> encodeInBackground(Supplier<List<Ticket>> tickets) {
        Supplier<TicketBlock> block = Suppliers.memoize(() -> TicketBlock.encodeTickets(tickets.get()));
        compressionExecutor.execute(() -> {
            var _ = block.get();
        });
        return block;
    }

    private static void rewriteBlock(Map.Entry<Long, Supplier<TicketBlock>> entry, UnaryOperator<Ticket> replacer) {
        entry.setValue(
                Suppliers.ofInstance(TicketBlock.encodeTickets(entry.getValue().get().decodeTickets(true).stream()
                        .map(replacer)
                        .toList())));
    }

    /** Returns the cursor of the first page. A page has the tickets below a position, newest first. */
    long getCursor() {
        return finishedCount;
    }

    ReadResult.EncodedTickets listPage(long cursor, boolean includesTexts) {
        long endPosition = Math.clamp(cursor, getFirstPosition(), finishedCount);
        long startPosition = Math.max(endPosition - PAGE_TICKET_COUNT, getFirstPosition());
        long basePosition = startPosition < getNewestPosition()
                ? requireNonNull(blocksByPosition.floorKey(startPosition))
                : getNewestPosition();
        return new ReadResult.EncodedTickets(
                blocksByPosition.subMap(basePosition, endPosition).values().stream()
                        .map(Supplier::get)
                        .map(block -> includesTexts ? block : block.withoutTexts())
                        .toList(),
                List.copyOf(newestTickets),
                (int) (startPosition - basePosition),
                (int) (endPosition - startPosition),
                startPosition == getFirstPosition() ? 0 : startPosition);
    }

    /**
     * Returns a superset of the tickets in {@code state}, newest first. A null {@code team} matches every team.
     * Any thread may consume the stream, which decodes blocks as it reaches them.
     */
    Stream<Ticket> streamCandidates(@Nullable String team, TicketState state) {
        long firstPosition = getFirstPosition();
        return Streams.stream(Iterables.concat(
                List.copyOf(newestTickets).reversed(),
                FluentIterable.from(new TreeMap<>(blocksByPosition).reversed().entrySet())
                        .filter(entry -> entry.getValue().get().mayContain(team, state))
                        .transformAndConcat(entry -> entry.getValue()
                                .get()
                                .decodeTickets(true)
                                .subList(
                                        Math.clamp(firstPosition - entry.getKey(), 0, BLOCK_TICKET_COUNT),
                                        BLOCK_TICKET_COUNT)
                                .reversed())));
    }

    Snapshot createSnapshot() {
        discardOldestTexts();
        return new Snapshot(
                finishedCount,
                List.copyOf(newestTickets),
                blocksByPosition.values().stream().map(Supplier::get).toList());
    }

    /** Returns the position of the oldest retained ticket, which may be inside the oldest block. */
    private long getFirstPosition() {
        return Math.max(0, finishedCount - RETAINED_TICKET_COUNT);
    }

    /** Returns the position of the first of {@link #newestTickets}. */
    private long getNewestPosition() {
        return finishedCount - newestTickets.size();
    }

    private void discardOldestTexts() {
        long textBytes = 0;
        for (Map.Entry<Long, Supplier<TicketBlock>> entry :
                blocksByPosition.reversed().entrySet()) {
            textBytes += entry.getValue().get().texts().length;
            if (textBytes > maxTextBytes) {
                entry.setValue(Suppliers.ofInstance(entry.getValue().get().withoutTexts()));
            }
        }
    }
}
