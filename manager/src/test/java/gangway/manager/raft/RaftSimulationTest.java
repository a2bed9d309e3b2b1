package gangway.manager.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import gangway.manager.raft.RaftReplica.Status;
import gangway.manager.raft.SimulatedGroup.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random faults from a seed. */
final class RaftSimulationTest {
    private static final int FAULT_COUNT = 120;
    private static final int ADDRESS_COUNT = 7;

    @ParameterizedTest(name = "members={0}")
    @ValueSource(ints = {1, 2, 3, 5})
    void keepsCommittedEntriesAndResumesAfterFaults(int memberCount) {
        SimulatedGroup.listSeeds()
                .forEach(seed -> assertThatCode(
                                () -> new FaultSchedule(new SimulatedGroup(memberCount, seed)).runSchedule())
                        .as("seed=%s", seed)
                        .doesNotThrowAnyException());
    }

    @ParameterizedTest(name = "members={0}")
    @ValueSource(ints = {2, 3, 5})
    void keepsCommittedEntriesThroughTransfersOfLeadership(int memberCount) {
        SimulatedGroup.listSeeds().forEach(seed -> {
            SimulatedGroup group = new SimulatedGroup(memberCount, seed);
            group.prefersFollowers = true;
            assertThatCode(() -> new FaultSchedule(group).runSchedule())
                    .as("seed=%s", seed)
                    .doesNotThrowAnyException();
        });
    }

    /** Any address can be added or removed at any time, also again, with the disk that it had or with an older one. */
    @ParameterizedTest(name = "founders={0}")
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void keepsCommittedEntriesThroughChangesOfTheMembers(int founderCount) {
        LongAdder changeCount = new LongAdder();
        SimulatedGroup.listSeeds().forEach(seed -> {
            SimulatedGroup group = new SimulatedGroup(founderCount, ADDRESS_COUNT, seed);
            group.prefersFollowers = seed % 4 == 0;
            assertThatCode(() -> new FaultSchedule(group, /* changesMembers= */ true).runSchedule())
                    .as("seed=%s", seed)
                    .doesNotThrowAnyException();
            changeCount.add(group.getChangeCount());
        });
        assertThat(changeCount.sum())
                .isGreaterThan(5 * SimulatedGroup.listSeeds().count());
    }

    private static final class FaultSchedule {
        private static final Set<Status> REJOINED = Set.of(Status.AWAITING_LEADER, Status.FOLLOWING, Status.LEADING);

        private record DiskCopy(Member member, StoredState state) {}

        private final SimulatedGroup group;
        private final boolean changesMembers;
        private final List<DiskCopy> diskCopies = new ArrayList<>();

        /** The rollbacks whose members have not caught up yet. */
        private final List<DiskCopy> activeRollbacks = new ArrayList<>();

        FaultSchedule(SimulatedGroup group) {
            this(group, /* changesMembers= */ false);
        }

        FaultSchedule(SimulatedGroup group, boolean changesMembers) {
            this.group = group;
            this.changesMembers = changesMembers;
            group.members.forEach(member -> diskCopies.add(new DiskCopy(member, StoredState.INITIAL)));
        }

        void runSchedule() {
            group.runFor(2000);
            group.messageFaultProbability = group.random.nextDouble(0.25);
            for (int count = 0; count < FAULT_COUNT; count++) {
                if (changesMembers) {
                    changeMembers();
                }
                injectFault(chooseMember());
                group.runFor(group.random.nextInt(group.random.nextBoolean() ? 40 : 1000));
                group.verifyOnlyLastPayloadsAreUncommitted();
            }

            group.messageFaultProbability = 0;
            group.healLinks();
            group.members.forEach(this::resumeMember);
            if (changesMembers) {
                group.addAllMembers();
            }
            group.assertCatchUpAndProgress();
        }

        /** A change needs a leader, so the faults sometimes end first. Planned stops occur here too. */
        private void changeMembers() {
            if (group.random.nextInt(4) == 0) {
                group.healLinks();
                group.members.forEach(this::resumeMember);
                group.runFor(group.random.nextInt(3000));
            }
            Member member = chooseMember();
            if (group.random.nextInt(10) == 0 && member.replica != null) {
                diskCopies.add(new DiskCopy(member, member.disk.getDurableState()));
                member.stop();
                return;
            }
            group.requestChange(member, /* isRemoval= */ group.random.nextBoolean());
            group.runFor(group.random.nextInt(60));
        }

        private void injectFault(Member member) {
            switch (group.random.nextInt(19)) {
                case 0 -> member.crash();
                case 1 -> member.restart();
                case 2 -> member.isPaused = true;
                case 3 -> group.listMembers(Status.LEADING).forEach(group::isolateMember);
                case 4, 5 -> group.cutLink(member, chooseMember());
                case 6, 7 -> group.healLinks();
                case 8 -> diskCopies.add(new DiskCopy(member, member.disk.getDurableState()));
                case 9, 10, 11 -> rollBackDisk();
                case 12 -> group.members.forEach(group.random.nextInt(4) == 0 ? Member::restart : this::resumeMember);
                case 13 ->
                    group.listMembers(Status.FOLLOWING)
                            .forEach(observer -> group.reportConnectionLoss(observer, member));
                default -> resumeMember(member);
            }
        }

        /** Stays within the fault model: one stale disk, or empty disks on fewer than half of the members. */
        private void rollBackDisk() {
            activeRollbacks.removeIf(copy -> copy.member().replica != null
                    && REJOINED.contains(copy.member().replica.getStatus()));
            DiskCopy copy = diskCopies.get(group.random.nextInt(diskCopies.size()));
            activeRollbacks.add(copy);
            boolean areAllEmpty = activeRollbacks.stream()
                    .allMatch(rollback -> rollback.state().equals(StoredState.INITIAL));
            // A change can leave three voters, and a lone voter has no protection.
            int maxRollbackCount = changesMembers ? (group.canLoseDisk() ? 1 : 0) : group.members.size() / 2;
            if (activeRollbacks.size() <= maxRollbackCount && (areAllEmpty || activeRollbacks.size() == 1)) {
                copy.member().restartFrom(copy.state());
            } else {
                activeRollbacks.removeLast();
            }
        }

        private void resumeMember(Member member) {
            member.isPaused = false;
            if (member.replica == null || member.isRemoved) {
                member.restart();
            }
        }

        private Member chooseMember() {
            return group.members.get(group.random.nextInt(group.members.size()));
        }
    }
}
