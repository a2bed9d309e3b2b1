package gangway.tests.manager;

import static gangway.tests.fixture.GangwayCommand.runGangway;
import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.TeamOptions;
import gangway.control.ticket.Grant;
import gangway.plan.ResourceVector;
import gangway.tests.manager.SyntheticCoordinator.Query;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 180, threadMode = ThreadMode.SEPARATE_THREAD)
final class ManagerFaultTest {
    private final List<String> confirmedTeams = new ArrayList<>();
    private ManagerProcesses managers;
    private SyntheticNodes nodes;
    private SyntheticCoordinator coordinator;

    @BeforeEach
    void startNodes(@TempDir Path directory) throws IOException {
        managers = new ManagerProcesses(directory, 3);
        nodes = new SyntheticNodes(managers.listAddresses(), 2);
        coordinator = nodes.addCoordinator();
    }

    @AfterEach
    void stopNodes() throws IOException {
        managers.close();
        nodes.close();
    }

    @Test
    void queuedTicketsKeepTheirOrderWhenLeadersCrashAndPause() throws Exception {
        String team = createTeam();
        coordinator.commitChanges(new CatalogChange.SetTeamPaused(team, true));
        List<Query> queries = Stream.generate(() -> coordinator.submitQuery(team, ResourceVector.of(1, 1)))
                .limit(3000)
                .toList();
        List<Long> ticketIds =
                queries.stream().map(query -> query.ticketId().join()).toList();

        int crashedLeader = coordinator.findLeaderIndex();
        managers.killManager(crashedLeader);
        createTeam();
        managers.startAndAwaitRejoin(crashedLeader);
        createTeam();
        int pausedLeader = coordinator.findLeaderIndex();
        managers.sendSignal(pausedLeader, "STOP");
        createTeam();
        // Every lease is then overdue on the old leader's clock. An expiry would fail the queued tickets.
        Thread.sleep(15_000);
        managers.sendSignal(pausedLeader, "CONT");
        // Without the new leader, a commit needs the resumed manager.
        managers.killManager(coordinator.findLeaderIndex());
        createTeam();
        assertThat(queries).noneMatch(query -> query.grant().isDone());
        coordinator.commitChanges(new CatalogChange.SetTeamPaused(team, false));

        List<Grant> grants = queries.stream().map(query -> query.grant().join()).toList();
        assertThat(grants).extracting(Grant::ticketId).isEqualTo(ticketIds);
        assertThat(grants).extracting(Grant::grantIndex).isSorted();
    }

    @Test
    void managersReturnWithStaleCorruptAndEmptyDisks() throws IOException {
        Path firstLog = managers.getDataDirectory(0).resolve("log");
        byte[] staleLog = Files.readAllBytes(firstLog);
        createTeam();
        managers.killManager(0);
        Files.write(firstLog, staleLog);
        managers.startAndAwaitRejoin(0);

        createTeam();
        managers.killManager(1);
        Files.writeString(managers.getDataDirectory(1).resolve("log"), "not a log");
        managers.startAndAwaitRejoin(1);

        createTeam();
        managers.killManager(2);
        managers.deleteData(2);
        managers.startAndAwaitRejoin(2);

        assertThat(nodes.addCoordinator().listTeams()).containsAll(confirmedTeams);
    }

    @Test
    void commitsWaitWhileMostDisksAreFullAndThenResume() throws Exception {
        String team = createTeam();
        managers.limitFileSize(0, "1");
        managers.limitFileSize(1, "1");
        Query query = coordinator.submitQuery(team, ResourceVector.of(1));
        Thread.sleep(2000);
        assertThat(query.ticketId()).isNotDone();

        managers.limitFileSize(0, "unlimited");
        managers.limitFileSize(1, "unlimited");
        query.grant().join();
        assertThat(nodes.addCoordinator().listTeams()).containsAll(confirmedTeams);
    }

    @Test
    void recoverFormsNewGroupFromOneSurvivor() throws IOException {
        createTeam();
        int survivor = coordinator.findLeaderIndex();
        List<Integer> lostManagers = List.of((survivor + 1) % 3, (survivor + 2) % 3);
        lostManagers.forEach(managers::killManager);
        for (int index : lostManagers) {
            managers.deleteData(index);
            managers.startManager(index);
        }
        waitUntilAsserted(
                () -> assertThat(managers.readLog(lostManagers.getFirst())).contains("gangway recover"));

        Path directory = managers.getDataDirectory(survivor);
        assertThat(runGangway("recover", "--data-directory", directory).output())
                .contains("another process is using");
        managers.killManager(survivor);
        assertThat(runGangway("recover", "--data-directory", directory).output())
                .contains("The log ends at term", "Nothing was changed");
        runGangway("recover", "--data-directory", directory, "--accept-data-loss")
                .requireSuccess();
        managers.startManager(survivor);

        assertThat(nodes.addCoordinator().listTeams()).containsAll(confirmedTeams);
    }

    private String createTeam() {
        String name = "team-" + confirmedTeams.size();
        coordinator.commitChanges(new CatalogChange.CreateTeam(name, TeamOptions.NONE, false));
        confirmedTeams.add(name);
        return name;
    }
}
