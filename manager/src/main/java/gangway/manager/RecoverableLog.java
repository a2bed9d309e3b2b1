package gangway.manager;

import com.google.common.collect.Iterables;
import gangway.control.protocol.LogRecord.SetAbsentManagers;
import gangway.manager.raft.Snapshot;
import gangway.manager.raft.StoredState;
import org.jspecify.annotations.Nullable;

/** Finds the part of a manager's log whose files {@link RecoveryHorizon} makes the workers keep. */
final class RecoverableLog {
    private RecoverableLog() {}

    /** Returns {@code log} up to its last state that does not list {@code member} as absent, or null if it has no such state. */
    static @Nullable StoredState findPrefix(StoredState log, int member) {
        boolean isAbsent = isAbsent(log.snapshot(), member);
        int entryCount = isAbsent ? -1 : 0;
        for (int index = 0; index < log.entries().size(); index++) {
            byte[] payload = log.entries().get(index).payload();
            if (payload.length > 0 && StateEncoding.hasCurrentFormat(payload)) {
                for (SetAbsentManagers change :
                        Iterables.filter(StateEncoding.decodeEntry(payload).records(), SetAbsentManagers.class)) {
                    isAbsent = change.managersByMember().containsKey(member);
                }
            }
            entryCount = isAbsent ? entryCount : index + 1;
        }
        return entryCount < 0
                ? null
                : new StoredState(log.hardState(), log.snapshot(), log.entries().subList(0, entryCount));
    }

    private static boolean isAbsent(Snapshot snapshot, int member) {
        return snapshot.position().index() > 0
                && StateEncoding.hasCurrentFormat(snapshot.state())
                && StateEncoding.readAbsentMembers(snapshot.state()).contains(member);
    }
}
