package gangway.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import gangway.columnar.ClusterVersion;
import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.catalog.AttributeChange;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.EncodedSizes;
import gangway.control.catalog.ShardWrite;
import gangway.control.coordinator.CoordinatorEffect;
import gangway.control.protocol.Command;
import gangway.control.protocol.CommandBatch;
import gangway.control.protocol.CoordinatorMessage;
import gangway.control.protocol.Event;
import gangway.control.protocol.LogEntry;
import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.Timeouts;
import gangway.control.state.ClusterSnapshot;
import gangway.control.state.ClusterStateMachine;
import gangway.control.state.CoordinatorRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The limits on the commands that a manager holds at once, and the timeouts during a large commit. */
final class LargeCommitTest {
    private static final List<CatalogChange> SMALL_CHANGES = createChanges(1 << 20);
    private static final List<CatalogChange> LARGE_CHANGES = createChanges(9 << 20);
    private static final long LARGE_RESEND_TIMEOUT_MILLIS = Timeouts.RESEND_TIMEOUT_MILLIS
            + Timeouts.estimateTransferMillis(EncodedSizes.estimateChanges(LARGE_CHANGES));

    private final ControlFixture cluster = new ControlFixture(1, 8);
    private final ControlFixture.Coordinator first = cluster.startCoordinator("first");
    private final ControlFixture.Coordinator second = cluster.startCoordinator("second");

    @Test
    void refusesACommitThatTheSmallestManagerCannotHold() {
        first.performEffects(first.controller.onMessage(
                "follower",
                new CoordinatorMessage.RenewalReply(
                        "follower", null, null, 9 << 20, 0, ClusterVersion.SUPPORTED, true, null),
                cluster.getNowMillis()));

        first.performEffects(startCommit(first, LARGE_CHANGES));

        assertThat(first.getLast(CoordinatorEffect.RequestCompleted.class)
                        .error()
                        .state())
                .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
        assertThat(countCommits(cluster.log)).isZero();
    }

    @Test
    void largeCommitWaitsUntilEveryCoordinatorHasThePreviousOne() {
        ControlFixture.Coordinator slow = cluster.startCoordinator("slow");
        slow.canReceive = false;
        for (ControlFixture.Coordinator coordinator : List.of(first, first, second)) {
            coordinator.performEffects(startCommit(coordinator, LARGE_CHANGES));
        }
        cluster.advanceTime(2_000);
        assertThat(countCommits(cluster.log)).isEqualTo(1);

        second.performEffects(startCommit(second, SMALL_CHANGES));
        assertThat(countCommits(cluster.log)).isEqualTo(2);

        slow.canReceive = true;
        cluster.advanceTime(5_000);
        assertThat(countCommits(cluster.log)).isEqualTo(4);
        assertThat(first.listEffects(CoordinatorEffect.RequestCompleted.class))
                .hasSize(2)
                .allMatch(completed -> completed.error() == null);
    }

    @Test
    void withdrawsOnlyACommitThatHasNotBeenSent() {
        SqlError error = new SqlError(SqlState.QUERY_CANCELED, "canceled");
        first.canReceive = false;
        long sentId = first.controller.allocateId();
        long unsentId = first.controller.allocateId();
        first.performEffects(first.controller.commitTransaction(sentId, LARGE_CHANGES, List.of()));
        first.performEffects(first.controller.commitTransaction(unsentId, LARGE_CHANGES, List.of()));
        first.performEffects(first.controller.onMessage(
                "leader",
                new CoordinatorMessage.RenewalReply(
                        "leader", null, null, Long.MAX_VALUE, sentId, ClusterVersion.SUPPORTED, true, null),
                cluster.getNowMillis()));

        first.performEffects(first.controller.withdrawCommit(sentId, error));
        first.performEffects(first.controller.withdrawCommit(unsentId, error));
        first.canReceive = true;
        cluster.advanceTime(5_000);

        assertThat(countCommits(cluster.log)).isOne();
        assertThat(first.listEffects(CoordinatorEffect.RequestCompleted.class))
                .containsExactly(
                        new CoordinatorEffect.RequestCompleted(unsentId, error),
                        new CoordinatorEffect.RequestCompleted(sentId, null));
    }

    @Test
    void announcesTheSizeOfACommitOnlyOnceItIsPermitted() {
        long requestId = first.controller.allocateId();
        first.performEffects(first.controller.commitTransaction(requestId, LARGE_CHANGES, List.of()));

        assertThat(listMessages(first.controller.onTick(cluster.getNowMillis())))
                .singleElement()
                .isInstanceOfSatisfying(ManagerMessage.Renewal.class, renewal -> {
                    assertThat(renewal.largeCommitId()).isEqualTo(requestId);
                    assertThat(renewal.largeCommitBytes()).isZero();
                });

        List<ManagerMessage> messages = listMessages(first.controller.onMessage(
                "leader",
                new CoordinatorMessage.RenewalReply(
                        "leader", null, null, Long.MAX_VALUE, requestId, ClusterVersion.SUPPORTED, true, null),
                cluster.getNowMillis()));

        assertThat(messages).hasExactlyElementsOfTypes(ManagerMessage.Renewal.class, CommandBatch.class);
        assertThat(((ManagerMessage.Renewal) messages.getFirst()).largeCommitBytes())
                .isGreaterThan(9 << 20);
    }

    @Test
    void timeoutOfAnEarlierCommandDoesNotResendALargeCommit() {
        List<CommandBatch> batches = dropCommandBatches(first);
        first.performEffects(startCommit(first, createChanges(1)));
        cluster.advanceTime(Timeouts.RESEND_TIMEOUT_MILLIS / 2);
        first.performEffects(startCommit(first, LARGE_CHANGES));

        cluster.advanceTime(LARGE_RESEND_TIMEOUT_MILLIS - 500);
        assertThat(batches.size()).isEqualTo(2);

        first.isOutboundDropped = _ -> false;
        cluster.advanceTime(1_500);
        assertThat(first.listEffects(CoordinatorEffect.RequestCompleted.class)).hasSize(2);
    }

    @Test
    void resendsALargeCommitOnlyToALeaderThatReplies() {
        List<CommandBatch> batches = dropCommandBatches(first);
        first.performEffects(startCommit(first, LARGE_CHANGES));
        cluster.advanceTime(Timeouts.TICK_INTERVAL_MILLIS);
        first.canReceive = false;

        cluster.advanceTime(2 * LARGE_RESEND_TIMEOUT_MILLIS);
        assertThat(batches.size()).isOne();

        first.canReceive = true;
        first.isOutboundDropped = _ -> false;
        cluster.advanceTime(LARGE_RESEND_TIMEOUT_MILLIS + 500);
        assertThat(first.getLast(CoordinatorEffect.RequestCompleted.class).error())
                .isNull();
    }

    @Test
    void acknowledgesALargeEventBeforeApplyingItAndLaterEventsAfterwards() {
        long oldVersion = first.controller.getCatalog().version();
        List<CoordinatorMessage.EventBatch> batches = commitAndWithholdEvents();

        List<CoordinatorEffect> effects = new ArrayList<>();
        batches.forEach(batch -> effects.addAll(first.controller.onMessage("manager", batch, cluster.getNowMillis())));

        assertThat(first.controller.getCatalog().version()).isEqualTo(oldVersion);
        assertThat(listMessages(effects))
                .singleElement()
                .isInstanceOfSatisfying(
                        ManagerMessage.Renewal.class,
                        renewal -> assertThat(renewal.receivedEventNumber())
                                .isEqualTo(getRecord(first).getLastEventNumber() - 1));
        assertThat(Lists.transform(
                        first.controller.onTick(cluster.getNowMillis() + Timeouts.TICK_INTERVAL_MILLIS),
                        effect -> effect.getClass().getSimpleName()))
                .containsSubsequence("ChangesCommitted", "CatalogUpdated", "RequestCompleted");
    }

    @Test
    void keepsTheLeaseIfDecodingAndApplyingALargeEventEachTakeLessThanALease() {
        List<CoordinatorMessage.EventBatch> batches = commitAndWithholdEvents();
        cluster.advanceTime(Timeouts.LEASE_DURATION_MILLIS - 1_000);
        for (CoordinatorMessage.EventBatch batch : List.copyOf(batches)) {
            first.performEffects(first.controller.onMessage("manager", batch, cluster.getNowMillis()));
        }

        first.canSend = false;
        cluster.advanceTime(Timeouts.LEASE_DURATION_MILLIS - 1_000);

        assertThat(getRecord(first).hasLease()).isTrue();
        cluster.advanceTime(1_200);
        assertThat(getRecord(first).hasLease()).isFalse();
    }

    @Test
    void sendsALargeEventOnceAndExpiresTheLeaseIfItStaysUnacknowledged() {
        List<CoordinatorMessage.EventBatch> batches = commitAndWithholdEvents();

        cluster.advanceTime(Timeouts.LEASE_DURATION_MILLIS + Timeouts.RENEWAL_INTERVAL_MILLIS + 200);

        assertThat(batches.stream()
                        .flatMap(batch -> batch.events().stream())
                        .filter(Event.CatalogChanged.class::isInstance)
                        .count())
                .isOne();
        assertThat(getRecord(first).hasLease()).isFalse();
    }

    @Test
    void resendsALostLargeEventWithinTheLease() {
        commitAndWithholdEvents();
        cluster.isDropped = _ -> false;

        cluster.advanceTime(2 * Timeouts.LEASE_DURATION_MILLIS);

        assertThat(first.listEffects(CoordinatorEffect.SnapshotsLost.class)).isEmpty();
        assertThat(first.getLast(CoordinatorEffect.RequestCompleted.class).error())
                .isNull();
    }

    @Test
    void fileKeepsNoWrapperAroundItsDecodedWorkers() {
        List<Integer> decodedWorkers = Collections.unmodifiableList(Arrays.asList(0, 1));

        assertThat(new ShardWrite(0, 1, 0, 1, decodedWorkers, List.of()).durableWorkers())
                .isEqualTo(decodedWorkers)
                .hasSameClassAs(List.of(0, 1));
    }

    @Test
    void lostCoordinatorGivesUpItsTurn() {
        first.canReceive = false;
        first.performEffects(startCommit(first, LARGE_CHANGES));
        cluster.advanceTime(200);
        first.canSend = false;
        second.performEffects(startCommit(second, LARGE_CHANGES));

        cluster.advanceTime(Timeouts.LEASE_DURATION_MILLIS + 2_000);

        assertThat(second.getLast(CoordinatorEffect.RequestCompleted.class).error())
                .isNull();
    }

    @Test
    void coordinatorSendsOnlyAWindowOfCommands() {
        List<CoordinatorEffect> effects = new ArrayList<>();
        for (int count = 0; count < 20; count++) {
            effects.addAll(startCommit(first, SMALL_CHANGES));
        }
        assertThat(effects).hasSizeLessThan(6);

        first.performEffects(effects);
        cluster.advanceTime(15_000);
        assertThat(first.listEffects(CoordinatorEffect.RequestCompleted.class)).hasSize(20);
    }

    @Test
    void leaderLogsAResentBatchOnce() {
        ManagerMessage batch = ((CoordinatorEffect.SendToManager)
                        startCommit(first, SMALL_CHANGES).getFirst())
                .message();
        var _ = cluster.manager.onMessage("first", batch, cluster.getNowMillis());
        cluster.sendToManager("first", batch);
        cluster.sendToManager("first", batch);

        assertThat(countCommits(cluster.log)).isEqualTo(1);
    }

    @Test
    void leaderDropsProposalsThatExceedItsLimit() {
        List<Command> commands = List.of(new Command.CommitTransaction(1, SMALL_CHANGES, List.of(), null));
        for (int coordinatorId = 10; coordinatorId < 110; coordinatorId++) {
            var _ = cluster.manager.onMessage(
                    "other", new CommandBatch(coordinatorId, coordinatorId, 1, commands, 0), cluster.getNowMillis());
        }
        cluster.advanceTime(100);

        assertThat(countCommits(cluster.log)).isBetween(30L, 34L);
    }

    @Test
    void snapshotStoresTheEventOfALargeCommitOnce() {
        first.canReceive = false;
        second.canReceive = false;
        first.performEffects(startCommit(first, SMALL_CHANGES));
        Event event = new Event.CatalogChanged(SMALL_CHANGES);

        ClusterSnapshot snapshot = cluster.manager.createSnapshot();

        assertThat(snapshot.coordinators().coordinators())
                .noneMatch(coordinator -> coordinator.outbox().contains(event));
        for (CoordinatorRecord restored :
                new ClusterStateMachine(snapshot).getCoordinators().listCoordinators()) {
            assertThat(restored.listEvents(restored.getAcknowledgedEventNumber() + 1, 10))
                    .containsOnlyOnce(event);
        }
    }

    /** Logs a large commit of {@link #first}. Returns a live list of its event batches, none of which is delivered. */
    private List<CoordinatorMessage.EventBatch> commitAndWithholdEvents() {
        List<CoordinatorMessage.EventBatch> batches = new ArrayList<>();
        cluster.isDropped = message -> message instanceof CoordinatorMessage.EventBatch batch
                && batch.coordinatorId() == first.controller.getCoordinatorId()
                && batches.add(batch);
        first.performEffects(startCommit(first, LARGE_CHANGES));
        cluster.advanceTime(Timeouts.TICK_INTERVAL_MILLIS);
        assertThat(countCommits(cluster.log)).isOne();
        return batches;
    }

    private CoordinatorRecord getRecord(ControlFixture.Coordinator coordinator) {
        return cluster.manager.getState().getCoordinators().findById(coordinator.controller.getCoordinatorId());
    }

    /** Returns a live list of the dropped batches. Renewals still reach the leader. */
    private static List<CommandBatch> dropCommandBatches(ControlFixture.Coordinator coordinator) {
        List<CommandBatch> batches = new ArrayList<>();
        coordinator.isOutboundDropped = message -> message instanceof CommandBatch batch && batches.add(batch);
        return batches;
    }

    private static List<CoordinatorEffect> startCommit(
            ControlFixture.Coordinator coordinator, List<CatalogChange> changes) {
        return coordinator.controller.commitTransaction(coordinator.controller.allocateId(), changes, List.of());
    }

    private static List<ManagerMessage> listMessages(List<CoordinatorEffect> effects) {
        return Lists.transform(effects, effect -> ((CoordinatorEffect.SendToManager) effect).message());
    }

    private static List<CatalogChange> createChanges(int byteCount) {
        return List.of(new CatalogChange.AlterSchemaAttributes(
                "public", new AttributeChange.SetComment(0, "x".repeat(byteCount))));
    }

    private static long countCommits(List<LogEntry> log) {
        long commitCount = 0;
        for (CommandBatch batch :
                Iterables.filter(Iterables.concat(Lists.transform(log, LogEntry::records)), CommandBatch.class)) {
            commitCount += Iterables.size(Iterables.filter(batch.commands(), Command.CommitTransaction.class));
        }
        return commitCount;
    }
}
