package gangway.control.ticket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Ints;
import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Finished tickets in compressed form. Snapshots store both layouts, so neither may change.
 *
 * @param searchKeys the {@link #computeSearchKey} of every search that matches a ticket
 * @param fields the deflated output of {@link #writeFields} for each ticket
 * @param texts the same for {@link #writeTexts}, or empty if the texts were discarded
 */
public record TicketBlock(long[] ticketIds, int[] searchKeys, byte[] fields, byte[] texts) {
    private static final String DISCARDED_MESSAGE = "the message of this error is no longer retained";
    private static final int NULL_MARKER = -1;
    private static final int HAS_ROW_COUNT = 1;
    private static final int IS_PRIVILEGED = 2;
    private static final int HAS_RUN_TIME = 4;
    private static final int HAS_USER_ID = 8;
    private static final int HAS_PRIORITY_AND_WAIT = 16;
    private static final int IS_CACHE_HIT = 32;

    public static TicketBlock encodeTickets(List<Ticket> tickets) {
        ByteArrayDataOutput fields = ByteStreams.newDataOutput();
        ByteArrayDataOutput texts = ByteStreams.newDataOutput();
        for (Ticket ticket : tickets) {
            writeFields(fields, ticket);
            writeTexts(texts, ticket);
        }
        return new TicketBlock(
                tickets.stream().mapToLong(Ticket::ticketId).toArray(),
                tickets.stream()
                        .flatMapToInt(ticket -> IntStream.of(
                                computeSearchKey(null, ticket.state()),
                                computeSearchKey(ticket.team(), ticket.state())))
                        .distinct()
                        .toArray(),
                deflateBytes(fields.toByteArray()),
                deflateBytes(texts.toByteArray()));
    }

    public TicketBlock withoutTexts() {
        return new TicketBlock(ticketIds, searchKeys, fields, new byte[0]);
    }

    public boolean mayContain(@Nullable String team, TicketState state) {
        return Ints.contains(searchKeys, computeSearchKey(team, state));
    }

    public List<Ticket> decodeTickets(boolean includesTexts) {
        ByteBuffer fieldInput = inflateBytes(fields);
        ByteBuffer textInput = includesTexts && texts.length > 0 ? inflateBytes(texts) : null;
        List<Ticket> tickets = new ArrayList<>(ticketIds.length);
        for (long ticketId : ticketIds) {
            tickets.add(readTicket(ticketId, fieldInput, textInput));
        }
        return tickets;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof TicketBlock block && decodeTickets(true).equals(block.decodeTickets(true));
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(ticketIds);
    }

    private static int computeSearchKey(@Nullable String team, TicketState state) {
        return Objects.hash(team, state.name());
    }

    private static void writeFields(ByteArrayDataOutput output, Ticket ticket) {
        writeString(output, ticket.team());
        writeString(output, ticket.userName());
        writeString(output, ticket.applicationName());
        output.writeInt(ticket.backendPid());
        writeString(output, ticket.requestId());
        output.writeLong(ticket.sequence());
        writeString(output, ticket.state().name());
        output.writeLong(ticket.admissionIndex());
        output.writeInt(ticket.attempt());
        writeString(output, ticket.coordinator());
        writeString(output, ticket.coordinatorAddress());
        output.writeInt(ticket.workerCount());
        output.writeLong(ticket.reservedThreads());
        output.writeLong(ticket.submittedAtMillis());
        output.writeLong(ticket.admittedAtMillis());
        output.writeLong(ticket.finishedAtMillis());
        output.writeLong(ticket.cpuMillis());
        writeString(
                output, ticket.error() == null ? null : ticket.error().state().name());
        output.writeByte(HAS_RUN_TIME
                | HAS_USER_ID
                | HAS_PRIORITY_AND_WAIT
                | (ticket.writtenRowCount() == null ? 0 : HAS_ROW_COUNT)
                | (ticket.isCacheHit() ? IS_CACHE_HIT : 0)
                | (ticket.isPrivileged() ? IS_PRIVILEGED : 0));
        if (ticket.writtenRowCount() != null) {
            output.writeLong(ticket.writtenRowCount());
        }
        output.writeLong(ticket.runTime().endedMillis());
        output.writeLong(ticket.userId());
        writeString(output, ticket.priority().name());
        output.writeLong(ticket.waitMillis());
    }

    private static void writeTexts(ByteArrayDataOutput output, Ticket ticket) {
        writeString(output, ticket.sql());
        SqlError error = ticket.error();
        if (error != null) {
            writeString(output, error.message());
            writeString(output, error.detail());
            writeString(output, error.hint());
            writeString(output, error.context());
            output.writeInt(error.position());
        }
    }

    private static Ticket readTicket(long ticketId, ByteBuffer fields, @Nullable ByteBuffer texts) {
        int flags;
        return new Ticket(
                ticketId,
                readString(fields),
                readString(fields),
                readString(fields),
                fields.getInt(),
                readNullableString(fields),
                texts == null ? "" : readString(texts),
                fields.getLong(),
                TicketState.valueOf(readString(fields)),
                null,
                fields.getLong(),
                fields.getInt(),
                readNullableString(fields),
                readNullableString(fields),
                fields.getInt(),
                fields.getLong(),
                fields.getLong(),
                fields.getLong(),
                fields.getLong(),
                fields.getLong(),
                readError(fields, texts),
                ((flags = fields.get()) & HAS_ROW_COUNT) == 0 ? null : fields.getLong(),
                (flags & IS_PRIVILEGED) != 0,
                (flags & HAS_RUN_TIME) == 0 ? RunTime.ZERO : new RunTime(fields.getLong(), 0),
                (flags & HAS_USER_ID) == 0 ? 0 : fields.getLong(),
                (flags & HAS_PRIORITY_AND_WAIT) == 0 ? Priority.NORMAL : Priority.valueOf(readString(fields)),
                (flags & HAS_PRIORITY_AND_WAIT) == 0 ? 0 : fields.getLong(),
                null,
                (flags & IS_CACHE_HIT) != 0);
    }

    private static @Nullable SqlError readError(ByteBuffer fields, @Nullable ByteBuffer texts) {
        String stateName = readNullableString(fields);
        if (stateName == null) {
            return null;
        }
        SqlState state = SqlState.valueOf(stateName);
        return texts == null
                ? new SqlError(state, DISCARDED_MESSAGE)
                : new SqlError(
                        state,
                        readString(texts),
                        readNullableString(texts),
                        readNullableString(texts),
                        readNullableString(texts),
                        texts.getInt());
    }

    private static void writeString(ByteArrayDataOutput output, @Nullable String value) {
        if (value == null) {
            output.writeInt(NULL_MARKER);
        } else {
            byte[] bytes = value.getBytes(UTF_8);
            output.writeInt(bytes.length);
            output.write(bytes);
        }
    }

    private static String readString(ByteBuffer input) {
        return requireNonNull(readNullableString(input));
    }

    private static @Nullable String readNullableString(ByteBuffer input) {
        int length = input.getInt();
        if (length == NULL_MARKER) {
            return null;
        }
        String value = new String(input.array(), input.arrayOffset() + input.position(), length, UTF_8);
        input.position(input.position() + length);
        return value;
    }

    private static byte[] deflateBytes(byte[] bytes) {
        try (Deflater deflater = new Deflater(Deflater.BEST_SPEED)) {
            return readAllBytes(new DeflaterInputStream(new ByteArrayInputStream(bytes), deflater, bytes.length));
        }
    }

    private static ByteBuffer inflateBytes(byte[] bytes) {
        return ByteBuffer.wrap(readAllBytes(new InflaterInputStream(new ByteArrayInputStream(bytes))));
    }

    private static byte[] readAllBytes(InputStream input) {
        try (input) {
            return input.readAllBytes();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
