package gangway.coordinator.security;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.Privilege;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;

/** What a {@code READ ONLY} user may still do: change its temporary relations, its password and its settings. */
public final class ReadOnlyRules {
    private static final ImmutableSet<Privilege> READ_PRIVILEGES =
            Sets.immutableEnumSet(Privilege.SELECT, Privilege.HISTORY, Privilege.USAGE, Privilege.READ);

    private ReadOnlyRules() {}

    public static boolean isWritePrivilege(Privilege privilege) {
        return !READ_PRIVILEGES.contains(privilege);
    }

    /** Every change of a transaction passes this test, so a new kind of change is refused until it is listed here. */
    public static boolean isAllowed(CatalogChange change, Catalog catalog, Identity identity) {
        return switch (change) {
            case CatalogChange.CreateSchema create -> isTemporarySchema(create.name());
            case CatalogChange.DropSchema drop -> isTemporarySchema(drop.name());
            case CatalogChange.CreateTable create -> isTemporary(create.definition());
            case CatalogChange.CreateView create -> isTemporary(create.definition());
            case CatalogChange.AlterTable alter ->
                isTemporary(alter.definition())
                        && isTemporary(catalog, alter.definition().id());
            case CatalogChange.AlterView alter ->
                isTemporary(alter.definition())
                        && isTemporary(catalog, alter.definition().id());
            case CatalogChange.DropRelation drop -> isTemporary(catalog, drop.relationId());
            case CatalogChange.AlterRelationAttributes alter -> isTemporary(catalog, alter.relationId());
            case CatalogChange.TruncateTable truncate -> isTemporary(catalog, truncate.tableId());
            case CatalogChange.SetStatistics analysis -> isTemporary(catalog, analysis.tableId());
            case CatalogChange.DiscardMissingValues discard -> isTemporary(catalog, discard.tableId());
            case CatalogChange.RequestRewrite rewrite -> isTemporary(catalog, rewrite.tableId());
            case CatalogChange.EraseHistory erasure -> isTemporary(catalog, erasure.tableId());
            case CatalogChange.LinkColumn link -> isTemporary(catalog, link.tableId());
            case CatalogChange.SetPassword update -> update.userName().equals(identity.userName());
            case CatalogChange.SetUserSettings update -> update.userName().equals(identity.userName());
            default -> false;
        };
    }

    public static boolean isTemporary(Catalog catalog, long relationId) {
        Relation relation = catalog.findRelation(relationId);
        return relation != null && isTemporary(relation);
    }

    static boolean isTemporary(Relation relation) {
        return isTemporarySchema(relation.name().schema());
    }

    static boolean isTemporarySchema(String schema) {
        return schema.startsWith(QualifiedName.TEMPORARY_SCHEMA);
    }
}
