package gangway.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import gangway.control.catalog.Catalog;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.control.state.ClusterStateMachine;
import gangway.control.ticket.Ticket;
import gangway.control.ticket.TicketState;
import gangway.migration.v2.catalog.Replica;
import gangway.migration.v2.catalog.Segment;
import gangway.migration.v2.catalog.Shard;
import gangway.migration.v2.catalog.Table;
import gangway.migration.v2.state.ClusterSnapshot;
import gangway.migration.v2.state.LogEntry;
import gangway.rpc.codec.Codec;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Replays and converts the logs that earlier releases recorded in their simulators. Never rewrite a recording. */
@ParameterizedClass
@ValueSource(strings = {"0.1.0", "0.2.0"})
final class ReleasedLogTest {
    record Recording(List<RecordedLog> logs) {}

    record RecordedLog(List<LogEntry> entries, ClusterSnapshot finalState) {}

    private final List<RecordedLog> logs;

    ReleasedLogTest(String release) throws IOException {
        Path file = Path.of("src/test/releases", release + ".gz");
        try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
            logs = Codec.of(Recording.class).decode(input.readAllBytes()).logs();
        }
        assertThat(logs).hasSize(101);
    }

    @Test
    void replaysEachLogToTheStateThatTheReleaseDerived() {
        for (RecordedLog log : logs) {
            assertThat(Codec.of(ClusterSnapshot.class).decode(replayLog(log).encodeSnapshot()))
                    .usingRecursiveComparison()
                    .ignoringFieldsMatchingRegexes(".*outbox\\.status")
                    .isEqualTo(log.finalState());
        }
    }

    @Test
    void conversionKeepsEveryWriteAndReadableReplica() {
        for (RecordedLog log : logs) {
            Catalog catalog = convertLog(log).getCatalog();
            var released = log.finalState().catalog();
            for (Table table : released.tables().values()) {
                assertThat(catalog.getRowCount(table.getId())).isEqualTo(table.rowCount());
                for (int shardIndex = 0; shardIndex < table.shards().size(); shardIndex++) {
                    Shard shard = table.shards().get(shardIndex);
                    assertThat(catalog.getShard(table.getId(), shardIndex).getWriteIds())
                            .containsExactly(shard.segments().stream()
                                    .mapToLong(Segment::writeId)
                                    .toArray());
                    assertThat(catalog.getReadableReplicas(table.getId(), shardIndex))
                            .containsExactlyInAnyOrder(shard.replicas().stream()
                                    .filter(Replica::isInSync)
                                    .mapToInt(Replica::workerIndex)
                                    .filter(workerIndex ->
                                            released.getWorker(workerIndex).acceptsTasks())
                                    .toArray());
                }
            }
        }
    }

    @Test
    void conversionKeepsQueuedDetachedTicketsInOrder() {
        for (RecordedLog log : logs) {
            ReleasedState state = new ReleasedState();
            applyEntries(state, log.entries().subList(0, log.entries().size() / 2));
            var expectedTickets =
                    Codec.of(ClusterSnapshot.class).decode(state.encodeSnapshot()).tickets().liveTickets().stream()
                            .filter(ticket -> ticket.admission().isQueued()
                                    && ticket.request().isDetached())
                            .map(ticket -> tuple(
                                    ticket.admission().ticketId(),
                                    ticket.admission().sequence(),
                                    ticket.request().sql()))
                            .toList();

            var result = (ReadResult.Tickets)
                    new ClusterStateMachine(state.convertState()).readState(new ReadRequest.ListUnfinishedTickets());

            assertThat(result.tickets())
                    .allMatch(ticket -> ticket.state() == TicketState.QUEUED)
                    .extracting(Ticket::ticketId, Ticket::sequence, Ticket::sql)
                    .filteredOn(expectedTickets::contains)
                    .isEqualTo(expectedTickets);
        }
    }

    /** A component that was appended to a record since the release decodes as null unless a converter sets it. */
    @Test
    void conversionSetsEveryRequiredComponent() throws ReflectiveOperationException {
        Set<String> missingComponents = new TreeSet<>();
        for (RecordedLog log : logs) {
            for (int divisor : List.of(1, 2)) {
                ReleasedState state = new ReleasedState();
                applyEntries(state, log.entries().subList(0, log.entries().size() / divisor));
                findMissingComponents(state.convertState(), missingComponents);
            }
        }
        assertThat(missingComponents).isEmpty();
    }

    private static void findMissingComponents(Object value, Set<String> names) throws ReflectiveOperationException {
        if (value instanceof Map<?, ?> map) {
            findMissingComponents(List.of(map.keySet(), map.values()), names);
        } else if (value instanceof Collection<?> elements) {
            for (Object element : elements) {
                findMissingComponents(element, names);
            }
        } else if (value instanceof Record) {
            for (RecordComponent component : value.getClass().getRecordComponents()) {
                Method accessor = component.getAccessor();
                accessor.setAccessible(true);
                Object componentValue = accessor.invoke(value);
                AnnotatedType type = component.getAnnotatedType();
                if (componentValue == null && !type.isAnnotationPresent(Nullable.class)) {
                    names.add(value.getClass().getName() + "." + component.getName());
                }
                findMissingComponents(componentValue, names);
            }
        }
    }

    private static ClusterStateMachine convertLog(RecordedLog log) {
        return new ClusterStateMachine(replayLog(log).convertState());
    }

    private static ReleasedState replayLog(RecordedLog log) {
        ReleasedState state = new ReleasedState();
        applyEntries(state, log.entries());
        return state;
    }

    private static void applyEntries(ReleasedState state, List<LogEntry> entries) {
        entries.forEach(entry -> state.applyEntry(Codec.of(LogEntry.class).encode(entry)));
    }
}
