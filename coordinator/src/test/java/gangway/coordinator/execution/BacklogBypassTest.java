package gangway.coordinator.execution;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.TeamOptions;
import gangway.control.catalog.TeamSettings.QueueOrder;
import gangway.control.ticket.Priority;
import gangway.control.ticket.QueryRequest;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class BacklogBypassTest {
    private static final Catalog CATALOG = Catalog.INITIAL.applyChanges(List.of(new CatalogChange.CreateTeam(
            "finance", new TeamOptions(null, null, null, null, QueueOrder.FAIR, null), /* ifNotExists= */ false)));

    @Test
    void expectsAColleagueOrAHigherPriorityToPassAFlood() {
        assertThat(isExpected("ben", Priority.NORMAL, "ana", "ana")).isTrue();
        assertThat(isExpected("ana", Priority.URGENT, "ana", "ana")).isTrue();
        assertThat(isExpected("ana", Priority.NORMAL, "ana", "ana")).isFalse();
        assertThat(isExpected("ben", Priority.BATCH, "ana", "ana")).isFalse();
    }

    @Test
    void expectsNothingAmongManyUsersOrWithoutTheFairOrder() {
        assertThat(isExpected("ben", Priority.URGENT, "a", "b", "c", "d")).isTrue();
        assertThat(isExpected("ben", Priority.URGENT, "a", "b", "c", "d", "e")).isFalse();
        assertThat(BacklogBypass.isExpected(createRequest("ben", Priority.NORMAL), Catalog.INITIAL, List.of()))
                .isFalse();
    }

    private static boolean isExpected(String userName, Priority priority, String... runningUserNames) {
        return BacklogBypass.isExpected(
                createRequest(userName, priority),
                CATALOG,
                Stream.of(runningUserNames)
                        .map(name -> createRequest(name, Priority.NORMAL))
                        .toList());
    }

    private static QueryRequest createRequest(String userName, Priority priority) {
        return QueryRequest.createSessionless(
                "finance",
                userName,
                "",
                null,
                "SELECT 1",
                Map.of(Priority.SETTING, priority.getSqlName()),
                /* isDetached= */ false);
    }
}
