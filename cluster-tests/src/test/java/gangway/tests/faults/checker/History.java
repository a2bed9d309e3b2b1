package gangway.tests.faults.checker;

import com.google.common.collect.Range;
import com.google.common.io.MoreFiles;
import gangway.tests.faults.history.Call;
import gangway.tests.faults.history.Event;
import gangway.tests.faults.history.Event.Fault;
import gangway.tests.faults.history.HistoryFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The events of a run and its workers' audit logs. */
final class History {
    private static final String AUDIT_SUFFIX = ".audit.jsonl";
    private static final JsonMapper AUDIT_MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build();

    private final List<Event> events;
    private final List<Fault> faults;
    private final Map<String, List<AuditEntry>> auditLogsByWorker;

    History(List<Event> events, Map<String, List<AuditEntry>> auditLogsByWorker) {
        this.events = events;
        this.auditLogsByWorker = auditLogsByWorker;
        faults = listEvents(Fault.class);
    }

    static History readDirectory(Path directory) throws IOException {
        Map<String, List<AuditEntry>> auditLogs = new TreeMap<>();
        for (Path file : MoreFiles.listFiles(directory)) {
            String name = file.getFileName().toString();
            if (name.endsWith(AUDIT_SUFFIX)) {
                try (Stream<String> lines = Files.lines(file)) {
                    auditLogs.put(
                            name.replace(AUDIT_SUFFIX, ""),
                            lines.map(line -> AUDIT_MAPPER.readValue(line, AuditEntry.class))
                                    .toList());
                }
            }
        }
        return new History(HistoryFile.readEvents(directory), auditLogs);
    }

    Map<String, List<AuditEntry>> getAuditLogs() {
        return auditLogsByWorker;
    }

    <T extends Event> List<T> listEvents(Class<T> type) {
        return events.stream().filter(type::isInstance).map(type::cast).toList();
    }

    <T extends Event.Request> List<T> listSuccesses(Class<T> type) {
        return listEvents(type).stream()
                .filter(request -> request.call().hasSucceeded())
                .toList();
    }

    /** Returns, for each grant that the team of {@code call} got during it, the time until its first release. */
    List<Range<Long>> listGrantIntervals(Call call) {
        Map<Long, Long> releaseMillisByGrant = findFirstTimes(call.team(), "release");
        return findFirstTimes(call.team(), "reserve").entrySet().stream()
                .filter(start -> start.getValue() >= call.startMillis() && start.getValue() <= call.endMillis())
                .map(start -> Range.closed(
                        start.getValue(), releaseMillisByGrant.getOrDefault(start.getKey(), Long.MAX_VALUE)))
                .toList();
    }

    /** Returns the time of the first audit entry with {@code event} for each grant of {@code team}, in grant order. */
    private Map<Long, Long> findFirstTimes(String team, String event) {
        Map<Long, Long> millisByGrant = new TreeMap<>();
        auditLogsByWorker.values().stream()
                .flatMap(List::stream)
                .filter(entry -> entry.event().equals(event) && entry.team().equals(team))
                .forEach(entry -> millisByGrant.merge(entry.grantIndex(), entry.timeMs(), Math::min));
        return millisByGrant;
    }

    /** Returns the faults that overlap an interval. */
    List<Fault> listFaults(long startMillis, long endMillis) {
        return faults.stream()
                .filter(fault -> fault.startMillis() <= endMillis && fault.endMillis() >= startMillis)
                .toList();
    }
}
