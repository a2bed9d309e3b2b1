package gangway.coordinator.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import gangway.control.catalog.Team;
import gangway.control.catalog.TeamSettings;
import gangway.control.protocol.ReadResult;
import gangway.control.ticket.TeamUsage;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class QueueHistoryTest {
    private final QueueHistory history = new QueueHistory();

    @Test
    void reportsDifferencesOfCountersByTeamAndInTotal() {
        history.addSample(10_000, List.of(createTeam("finance", 0, 100)));
        history.addSample(12_000, List.of(createTeam("finance", 3, 104), createTeam("sales", 2, 1)));

        assertThat(history.listPoints("finance", Duration.ofMinutes(2)))
                .containsExactly(
                        new QueueHistory.Point(10_000, 12_000, new QueueHistory.Activity(3, 0, 1_000, 4, 40, 4)));
        assertThat(history.listPoints(null, Duration.ofMinutes(2)))
                .extracting(QueueHistory.Point::activity)
                .containsExactly(new QueueHistory.Activity(5, 0, 1_000, 5, 50, 5));
    }

    @Test
    void keepsPeaksAndSumsOfTheLastHourWhenItMergesSamples() {
        for (int index = 1; index <= 4_000; index++) {
            int queuedCount = Map.of(100, 900, 3_001, 70).getOrDefault(index, 0);
            history.addSample(index * 2_000L, List.of(createTeam("finance", queuedCount, index)));
        }

        List<QueueHistory.Activity> activities =
                Lists.transform(history.listPoints("finance", Duration.ofHours(1)), QueueHistory.Point::activity);

        assertThat(activities).hasSizeBetween(300, 301);
        assertThat(activities.stream()
                        .mapToLong(QueueHistory.Activity::queuedCount)
                        .max())
                .hasValue(70);
        assertThat(activities.stream()
                        .mapToLong(QueueHistory.Activity::finishedCount)
                        .sum())
                .isEqualTo(1_800);
    }

    private static ReadResult.TeamActivity createTeam(String name, int queuedCount, long succeededCount) {
        return new ReadResult.TeamActivity(
                new ReadResult.TeamStatus(new Team(name, TeamSettings.DEFAULT, false), queuedCount, 0),
                0,
                queuedCount == 0 ? 0 : 11_000,
                queuedCount == 0 ? 0 : 1_000,
                new TeamUsage(succeededCount, 0, 0, 10 * succeededCount, List.of(succeededCount), 0, 0),
                null,
                new ReadResult.AuditUsage(0, 0, null));
    }
}
