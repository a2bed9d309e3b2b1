package gangway.control.state;

import gangway.control.catalog.AttributeChange;
import gangway.control.catalog.CatalogChange;
import gangway.control.protocol.Command;

/** How much of the managers' memory a commit may use, in ascending order of restriction. A new kind of change is {@link #GROWTH}. */
enum CommitPurpose {
    /** Never refused. It frees memory or disk space, or keeps the cluster working, and can add only a bounded amount. */
    CLEANUP,

    /** It may use a reserve, because it precedes a cleanup, a login or a read. */
    PREPARATION,

    GROWTH;

    static CommitPurpose classifyCommit(Command.CommitTransaction commit) {
        CommitPurpose purpose = commit.request() == null ? CLEANUP : PREPARATION;
        for (CatalogChange change : commit.changes()) {
            if (change instanceof CatalogChange.RemoveAuditRecords) {
                // No query is admitted unless the query history can be stored.
                return CLEANUP;
            }
            CommitPurpose changePurpose = classifyChange(change);
            purpose = changePurpose.compareTo(purpose) > 0 ? changePurpose : purpose;
        }
        return purpose;
    }

    private static CommitPurpose classifyChange(CatalogChange change) {
        return switch (change) {
            case CatalogChange.Precondition _,
                    CatalogChange.RequireUnchanged _,
                    CatalogChange.AuditChange _,
                    CatalogChange.ProposeCommitTime _,
                    CatalogChange.DropRelation _,
                    CatalogChange.DropSchema _,
                    CatalogChange.DropSnapshot _,
                    CatalogChange.DropLocation _,
                    CatalogChange.DropUser _,
                    CatalogChange.DropTeam _,
                    CatalogChange.EraseHistory _,
                    CatalogChange.SetHistoryRetention _,
                    CatalogChange.RequestRewrite _,
                    CatalogChange.DiscardMissingValues _,
                    CatalogChange.AppendHistory _,
                    CatalogChange.FailLayoutChange _,
                    CatalogChange.AlterTeam _,
                    CatalogChange.SetTeamPaused _,
                    CatalogChange.SetPassword _,
                    CatalogChange.DrainWorker _,
                    CatalogChange.DropWorker _ -> CLEANUP;
            case CatalogChange.AppendWrite write ->
                write.isCompaction() || write.shards().stream().allMatch(file -> file.rowCount() == 0)
                        ? CLEANUP
                        : GROWTH;
            case CatalogChange.AlterRelationAttributes alter -> classifyAttributeChange(alter.change());
            case CatalogChange.AlterSchemaAttributes alter -> classifyAttributeChange(alter.change());
            case CatalogChange.TruncateTable _, CatalogChange.RecordSignOn _, CatalogChange.CreateTeam _ -> PREPARATION;
            default -> GROWTH;
        };
    }

    private static CommitPurpose classifyAttributeChange(AttributeChange change) {
        return switch (change) {
            case AttributeChange.RevokePrivileges _ -> CLEANUP;
            case AttributeChange.AdvanceSequence _, AttributeChange.SetSequenceValue _ -> PREPARATION;
            default -> GROWTH;
        };
    }
}
