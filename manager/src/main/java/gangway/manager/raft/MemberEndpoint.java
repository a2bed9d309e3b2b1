package gangway.manager.raft;

import io.microraft.RaftEndpoint;
import org.jspecify.annotations.Nullable;

/** A member index in the form that MicroRaft uses. */
record MemberEndpoint(int index) implements RaftEndpoint {
    static int getIndex(@Nullable RaftEndpoint endpoint) {
        return endpoint == null ? HardState.NO_MEMBER : ((MemberEndpoint) endpoint).index();
    }

    @Override
    public Object getId() {
        return index;
    }
}
