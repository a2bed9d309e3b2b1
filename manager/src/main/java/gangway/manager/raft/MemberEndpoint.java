package gangway.manager.raft;

import io.microraft.RaftEndpoint;
import java.util.List;

/** A member's address in the form that MicroRaft uses. */
record MemberEndpoint(String address) implements RaftEndpoint {
    static String getAddress(RaftEndpoint endpoint) {
        return ((MemberEndpoint) endpoint).address();
    }

    static List<RaftEndpoint> fromAddresses(List<String> addresses) {
        return addresses.stream().<RaftEndpoint>map(MemberEndpoint::new).toList();
    }

    @Override
    public Object getId() {
        return address;
    }
}
