package gangway.manager.raft;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The contents of a member's disk. {@code entries} follow the snapshot's position. */
public record StoredState(HardState hardState, Snapshot snapshot, List<RaftEntry> entries) {
    public static final StoredState INITIAL = new StoredState(HardState.INITIAL, Snapshot.NONE, List.of());

    /** Returns the members after the last entry. {@code defaultFounders} apply if the state names none. */
    public Membership findMembership(List<String> defaultFounders) {
        return listMemberships(defaultFounders).getLast();
    }

    /** Returns the members of the snapshot, and those of each later change. */
    List<Membership> listMemberships(List<String> defaultFounders) {
        Membership base = requireNonNullElse(
                snapshot.membership(),
                Membership.fromFounders(hardState.founders().isEmpty() ? defaultFounders : hardState.founders()));
        return Stream.concat(
                        Stream.of(base),
                        entries.stream().map(RaftEntry::membership).filter(Objects::nonNull))
                .toList();
    }

    public LogPosition getLastPosition() {
        LogPosition base = snapshot.position();
        return entries.isEmpty() ? base : new LogPosition(entries.getLast().term(), base.index() + entries.size());
    }

    /**
     * Returns the state of a disk with {@code snapshot} and a log whose {@code entries} follow {@code base}. The snapshot is
     * replaced before the log, so after a crash the log may start before it or conflict with it.
     */
    public static StoredState combineFiles(
            HardState hardState, Snapshot snapshot, LogPosition base, List<RaftEntry> entries) {
        long coveredCount = snapshot.position().index() - base.index();
        boolean isMatching = coveredCount >= 0
                && coveredCount <= entries.size()
                && snapshot.position().term()
                        == (coveredCount == 0
                                ? base.term()
                                : entries.get((int) coveredCount - 1).term());
        return new StoredState(
                hardState, snapshot, isMatching ? entries.subList((int) coveredCount, entries.size()) : List.of());
    }
}
