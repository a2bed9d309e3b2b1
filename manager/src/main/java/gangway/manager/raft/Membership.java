package gangway.manager.raft;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;

/**
 * The members of the group. A log entry changes the role of one, and takes effect when it is appended.
 *
 * @param index the log index of that entry, or 0 for the founders
 * @param members every address that has been a member, with the founders first. A member's id is its index here, and never changes.
 */
public record Membership(long index, int founderCount, List<Member> members) {
    /** What a member does. */
    public enum Role {
        VOTER,
        /** It gets the log, but counts toward no majority. */
        LEARNER,
        /** It has been removed, or was never a member. */
        NONE
    }

    public record Member(String address, Role role) {}

    public static Membership fromFounders(List<String> addresses) {
        return new Membership(
                0,
                addresses.size(),
                addresses.stream()
                        .map(address -> new Member(address, Role.VOTER))
                        .toList());
    }

    /** Returns the id of a current or former member, or {@link HardState#NO_MEMBER}. */
    public int findId(String address) {
        return Iterables.indexOf(members, member -> member.address().equals(address));
    }

    public Role getRole(String address) {
        int id = findId(address);
        return id == HardState.NO_MEMBER ? Role.NONE : members.get(id).role();
    }

    public boolean isVoter(String address) {
        return getRole(address) == Role.VOTER;
    }

    public List<String> listVoters() {
        return members.stream()
                .filter(member -> member.role() == Role.VOTER)
                .map(Member::address)
                .toList();
    }

    /** Returns the voters and the learners. */
    public List<String> listAddresses() {
        return members.stream()
                .filter(member -> member.role() != Role.NONE)
                .map(Member::address)
                .toList();
    }

    List<String> listFounders() {
        return members.stream().limit(founderCount).map(Member::address).toList();
    }

    boolean isOnlyVoter(String address) {
        return listVoters().equals(List.of(address));
    }

    boolean isOnlyMember(String address) {
        return listAddresses().equals(List.of(address));
    }

    /** Returns whether {@code address} is the only member here, and {@code other} proves that the group has grown since. */
    boolean isOutgrownBy(String address, Membership other) {
        return isOnlyMember(address)
                && other.index > index
                && other.listVoters().size() > 1;
    }

    Membership withRole(String address, Role role, long entryIndex) {
        List<Member> changed = new ArrayList<>(members);
        int id = findId(address);
        if (id == HardState.NO_MEMBER) {
            changed.add(new Member(address, role));
        } else {
            changed.set(id, new Member(address, role));
        }
        return new Membership(entryIndex, founderCount, List.copyOf(changed));
    }
}
