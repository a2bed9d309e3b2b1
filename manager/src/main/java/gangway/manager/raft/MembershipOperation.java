package gangway.manager.raft;

import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import java.util.Collection;

/**
 * A {@link Membership} as MicroRaft's log holds it. MicroRaft reads the endpoint and mode only to terminate a removed member. A
 * member that has been added again replays its own removal, so they never name one.
 */
record MembershipOperation(Membership membership) implements UpdateRaftGroupMembersOp {
    @Override
    public Collection<RaftEndpoint> getMembers() {
        return MemberEndpoint.fromAddresses(membership.listAddresses());
    }

    @Override
    public Collection<RaftEndpoint> getVotingMembers() {
        return MemberEndpoint.fromAddresses(membership.listVoters());
    }

    @Override
    public RaftEndpoint getEndpoint() {
        return new MemberEndpoint(membership.listVoters().getFirst());
    }

    @Override
    public MembershipChangeMode getMode() {
        return MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER;
    }
}
