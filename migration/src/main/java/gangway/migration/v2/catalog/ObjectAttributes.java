package gangway.migration.v2.catalog;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Sets;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The owner, privileges and comments of a schema, table or view.
 *
 * @param comments keyed by column id, or by {@link #WHOLE_OBJECT}
 */
public record ObjectAttributes(
        String owner, Map<String, Set<Privilege>> privilegesByGrantee, Map<Integer, String> comments) {
    /** The grantee that stands for everyone. */
    public static final String PUBLIC = "public";

    public static final int WHOLE_OBJECT = -1;

    ObjectAttributes(String owner) {
        this(owner, Map.of(), Map.of());
    }

    ObjectAttributes applyChange(AttributeChange change) {
        Map<String, Set<Privilege>> newPrivileges = new TreeMap<>(privilegesByGrantee);
        Map<Integer, String> newComments = new TreeMap<>(comments);
        String newOwner = owner;
        switch (change) {
            case AttributeChange.SetOwner(String role) -> newOwner = role;
            case AttributeChange.GrantPrivileges(String grantee, Set<Privilege> privileges) ->
                newPrivileges.put(grantee, Sets.immutableEnumSet(Sets.union(getPrivileges(grantee), privileges)));
            case AttributeChange.RevokePrivileges(String grantee, Set<Privilege> privileges) ->
                newPrivileges.put(grantee, Sets.immutableEnumSet(Sets.difference(getPrivileges(grantee), privileges)));
            case AttributeChange.SetComment comment ->
                newComments.compute(comment.columnId(), (_, _) -> comment.text());
        }
        newPrivileges.values().removeIf(Set::isEmpty);
        return new ObjectAttributes(newOwner, ImmutableMap.copyOf(newPrivileges), ImmutableMap.copyOf(newComments));
    }

    boolean namesRole(String role) {
        return owner.equals(role) || privilegesByGrantee.containsKey(role);
    }

    private Set<Privilege> getPrivileges(String grantee) {
        return privilegesByGrantee.getOrDefault(grantee, Set.of());
    }
}
