package gangway.coordinator.security;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import gangway.control.catalog.AttributeChange;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.ObjectAttributes;
import gangway.control.catalog.Privilege;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What {@code ALTER DEFAULT PRIVILEGES} stores: table privileges in a schema's attributes. They give no access by
 * themselves, and are copied to each relation that the schema's owner creates there.
 */
public final class DefaultPrivileges {
    public static final ImmutableSet<Privilege> SCHEMA_PRIVILEGES =
            Sets.immutableEnumSet(Privilege.USAGE, Privilege.CREATE);
    public static final ImmutableSet<Privilege> TABLE_PRIVILEGES = Sets.immutableEnumSet(
            Privilege.SELECT,
            Privilege.INSERT,
            Privilege.UPDATE,
            Privilege.DELETE,
            Privilege.TRUNCATE,
            Privilege.HISTORY);

    /** PostgreSQL's privileges, which {@code GRANT ALL} gives and its catalog shows. {@code HISTORY} has to be named. */
    public static final ImmutableSet<Privilege> STANDARD_TABLE_PRIVILEGES =
            Sets.immutableEnumSet(Sets.difference(TABLE_PRIVILEGES, Set.of(Privilege.HISTORY)));

    private DefaultPrivileges() {}

    /** Returns the grants for a relation that {@code team} has just created in {@code schema}. */
    public static List<CatalogChange> planGrants(ObjectAttributes schema, String team, long relationId) {
        if (!schema.owner().equals(team)) {
            return List.of();
        }
        return filterGrants(schema, TABLE_PRIVILEGES).entrySet().stream()
                .<CatalogChange>map(grant -> new CatalogChange.AlterRelationAttributes(
                        relationId, new AttributeChange.GrantPrivileges(grant.getKey(), grant.getValue())))
                .toList();
    }

    /** Like {@link #filterGrants}, and first the owner with what it has as such. */
    public static Map<String, Set<Privilege>> listHolders(ObjectAttributes attributes, Set<Privilege> privileges) {
        Map<String, Set<Privilege>> holders = new LinkedHashMap<>();
        holders.put(attributes.owner(), attributes.getOwnerPrivileges(privileges));
        filterGrants(attributes, privileges).forEach(holders::putIfAbsent);
        holders.values().removeIf(Set::isEmpty);
        return holders;
    }

    /** Returns which of {@code privileges} each grantee has, without the grantees that have none. */
    public static Map<String, Set<Privilege>> filterGrants(ObjectAttributes attributes, Set<Privilege> privileges) {
        Map<String, Set<Privilege>> grants = Maps.transformValues(
                attributes.privilegesByGrantee(),
                granted -> Sets.immutableEnumSet(Sets.intersection(granted, privileges)));
        return Maps.filterValues(grants, granted -> !granted.isEmpty());
    }
}
