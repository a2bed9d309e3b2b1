package gangway.coordinator.result;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.TableHistory;
import gangway.coordinator.cluster.DroppedRelations;
import gangway.coordinator.security.AccessControl;
import gangway.coordinator.security.Identity;
import gangway.plan.catalog.PastTable;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.ViewDefinition;
import gangway.plan.catalog.VirtualTableDefinition;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Who computed a result, and from which relations. Every copy of the result has it, and every read is checked against it. */
public record ResultSource(Identity submitter, List<ReadRelation> relations) {
    /** {@code isOwned} tells whether the submitter could act for the relation's owner. */
    public record ReadRelation(long relationId, boolean isOwned, boolean isPast) {}

    /**
     * Describes the stored relations among {@code relations}, which a statement names and {@code access} has resolved. It adds
     * those that the submitter's own views read, since the submitter can drop or replace such a view after a {@code REVOKE}.
     */
    public static List<ReadRelation> describeRelations(
            AccessControl access, List<Relation> relations, List<PastTable> pastTables) {
        Set<ReadRelation> descriptions = new LinkedHashSet<>();
        relations.forEach(relation -> addRelation(access, relation, descriptions));
        for (PastTable past : pastTables) {
            TableHistory history = access.catalog().history().tables().get(past.tableId());
            TableDefinition table = access.catalog().findTable(past.tableId());
            boolean isOwned = table != null
                    ? access.isOwner(table)
                    : history != null && access.identity().canActFor(history.owner());
            TableDefinition successor = table == null && !isOwned ? findSuccessor(access.catalog(), past) : null;
            if (successor == null) {
                descriptions.add(new ReadRelation(past.tableId(), isOwned, /* isPast= */ true));
            } else {
                descriptions.add(new ReadRelation(successor.id(), /* isOwned= */ false, /* isPast= */ false));
                descriptions.add(new ReadRelation(successor.id(), /* isOwned= */ false, /* isPast= */ true));
            }
        }
        return List.copyOf(descriptions);
    }

    /** Returns the table that now has the name which the dropped {@code past} had in its snapshot. Its privileges govern that read. */
    private static @Nullable TableDefinition findSuccessor(Catalog catalog, PastTable past) {
        return catalog.history().snapshots().values().stream()
                .filter(snapshot -> snapshot.timeMicros() == past.timeMicros())
                .flatMap(snapshot -> snapshot.tableIdsByName().entrySet().stream())
                .filter(entry -> entry.getValue() == past.tableId())
                .findFirst()
                .map(entry -> catalog.findRelation(entry.getKey()) instanceof TableDefinition table ? table : null)
                .orElse(null);
    }

    private static void addRelation(AccessControl access, @Nullable Relation relation, Set<ReadRelation> descriptions) {
        if (relation == null || relation instanceof VirtualTableDefinition) {
            return;
        }
        ReadRelation read = new ReadRelation(
                Objects.requireNonNull(access.catalog().relationIds().get(relation.name())),
                access.isOwner(relation),
                /* isPast= */ false);
        if (descriptions.add(read) && read.isOwned() && relation instanceof ViewDefinition view) {
            view.listReadDependencies()
                    .forEach(name -> addRelation(access, access.catalog().findRelation(name), descriptions));
        }
    }

    /** Throws 42501 unless {@code reader} is an administrator, or is the submitter and may still read the relations. */
    void requireReadable(AccessControl reader, DroppedRelations dropped) {
        if (reader.identity().isAdministrator()) {
            return;
        }
        if (!reader.identity().equals(submitter)) {
            throw createForeignResultError();
        }
        for (ReadRelation read : relations) {
            Relation relation = reader.catalog().findRelation(read.relationId());
            if (read.isPast() && relation instanceof TableDefinition table) {
                reader.requireHistory(table);
            } else if (relation != null) {
                reader.requireReadable(relation);
            } else {
                // The privilege may have been revoked, or the relation transferred, before the drop.
                String owner = dropped.findOwner(reader.catalog(), read.relationId());
                if (!read.isOwned() || owner == null || !reader.identity().canActFor(owner)) {
                    throw new SqlException(
                            SqlState.INSUFFICIENT_PRIVILEGE,
                            read.isOwned() && owner == null
                                    ? "the result comes from a dropped relation whose last owner is unknown"
                                    : "the result comes from another team's relation, which has been dropped");
                }
            }
        }
    }

    static SqlException createForeignResultError() {
        return new SqlException(
                SqlState.INSUFFICIENT_PRIVILEGE, "a result can be read only by the user who submitted its statement");
    }
}
