package gangway.control.catalog;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * The owner, privileges and comments of a schema, table or view.
 *
 * @param comments keyed by column id, or by {@link #WHOLE_OBJECT}
 * @param creationVersion the catalog version in which a schema got its name, which tells apart the schemas that have had
 *     it; 0 if that was in 0.4.0 or earlier, and for a relation
 * @param revokedOwnerPrivileges the privileges that ownership does not include, because they were revoked from an owner
 * @param lastValuesBySequenceId the last reserved value of each of a table's sequences that has been used
 */
public record ObjectAttributes(
        String owner,
        Map<String, Set<Privilege>> privilegesByGrantee,
        Map<Integer, String> comments,
        long creationVersion,
        Set<Privilege> revokedOwnerPrivileges,
        Map<Integer, Long> lastValuesBySequenceId) {
    public ObjectAttributes {
        // Attributes that were stored without this component decode it as null.
        lastValuesBySequenceId = requireNonNullElse(lastValuesBySequenceId, Map.of());
    }

    /** The grantee that stands for everyone. */
    public static final String PUBLIC = "public";

    public static final int WHOLE_OBJECT = -1;

    public ObjectAttributes(
            String owner, Map<String, Set<Privilege>> privilegesByGrantee, Map<Integer, String> comments) {
        this(owner, privilegesByGrantee, comments, 0, Set.of(), Map.of());
    }

    ObjectAttributes(String owner) {
        this(owner, Map.of(), Map.of());
    }

    ObjectAttributes retainOwnerAndSequences() {
        return new ObjectAttributes(owner, Map.of(), Map.of(), 0, Set.of(), lastValuesBySequenceId);
    }

    /** Returns whether {@code role} has {@code privilege} as the owner, or by a grant to it or to everyone. */
    public boolean hasPrivilege(String role, Privilege privilege) {
        return (owner.equals(role) && !revokedOwnerPrivileges.contains(privilege))
                || getPrivileges(role).contains(privilege)
                || getPrivileges(PUBLIC).contains(privilege);
    }

    /** Returns those of {@code privileges} that the owner has without the grants to everyone. */
    public Set<Privilege> getOwnerPrivileges(Set<Privilege> privileges) {
        return Sets.immutableEnumSet(
                Sets.difference(privileges, Sets.difference(revokedOwnerPrivileges, getPrivileges(owner))));
    }

    ObjectAttributes applyChange(AttributeChange change) {
        Map<String, Set<Privilege>> newPrivileges = new TreeMap<>(privilegesByGrantee);
        Map<Integer, String> newComments = new TreeMap<>(comments);
        Set<Privilege> newRevocations = Sets.newEnumSet(revokedOwnerPrivileges, Privilege.class);
        Map<Integer, Long> newLastValues = new TreeMap<>(lastValuesBySequenceId);
        String newOwner = owner;
        switch (change) {
            case AttributeChange.SetOwner(String role, Set<Privilege> ownerPrivileges) -> {
                newOwner = role;
                for (String grantee : List.of(owner, role)) {
                    newRevocations.removeAll(Sets.intersection(getPrivileges(grantee), ownerPrivileges));
                    newPrivileges.put(grantee, subtractPrivileges(grantee, ownerPrivileges));
                }
            }
            case AttributeChange.GrantPrivileges(String grantee, Set<Privilege> privileges, boolean affectsOwner) -> {
                if (affectsOwner && grantee.equals(owner)) {
                    newRevocations.removeAll(privileges);
                } else {
                    newPrivileges.put(grantee, Sets.immutableEnumSet(Sets.union(getPrivileges(grantee), privileges)));
                }
            }
            case AttributeChange.RevokePrivileges(String grantee, Set<Privilege> privileges, boolean affectsOwner) -> {
                newPrivileges.put(grantee, subtractPrivileges(grantee, privileges));
                if (affectsOwner && grantee.equals(owner)) {
                    newRevocations.addAll(privileges);
                }
            }
            case AttributeChange.SetSequenceValue set -> newLastValues.put(set.sequenceId(), set.lastValue());
            case AttributeChange.AdvanceSequence advance -> {
                if (!Objects.equals(
                        newLastValues.put(advance.sequenceId(), advance.lastValue()), advance.expectedValue())) {
                    throw WriteValidator.createConflict("use of a sequence");
                }
            }
            case AttributeChange.SetComment comment ->
                newComments.compute(comment.columnId(), (_, _) -> comment.text());
        }
        newPrivileges.values().removeIf(Set::isEmpty);
        return new ObjectAttributes(
                newOwner,
                ImmutableMap.copyOf(newPrivileges),
                ImmutableMap.copyOf(newComments),
                creationVersion,
                Sets.immutableEnumSet(newRevocations),
                ImmutableMap.copyOf(newLastValues));
    }

    private Set<Privilege> subtractPrivileges(String grantee, Set<Privilege> privileges) {
        return Sets.immutableEnumSet(Sets.difference(getPrivileges(grantee), privileges));
    }

    ObjectAttributes withCreationVersion(long version) {
        return new ObjectAttributes(
                owner, privilegesByGrantee, comments, version, revokedOwnerPrivileges, lastValuesBySequenceId);
    }

    boolean namesRole(String role) {
        return owner.equals(role) || privilegesByGrantee.containsKey(role);
    }

    private Set<Privilege> getPrivileges(String grantee) {
        return privilegesByGrantee.getOrDefault(grantee, Set.of());
    }
}
