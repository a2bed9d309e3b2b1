package gangway.control.catalog;

import com.google.common.collect.Lists;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.plan.catalog.Distribution;
import java.util.BitSet;
import java.util.List;

/** Applies the steps of layout changes. The swap checks by itself that the copy is complete, whatever its run has done. */
record LayoutEditor(CatalogDraft draft) {
    void applyStep(CatalogChange.LayoutStep step) {
        switch (step) {
            case CatalogChange.RequestLayoutChange request -> requestChange(request);
            case CatalogChange.StartLayoutRun start ->
                putChange(requireRun(start, start.changeId(), start.runNumber() - 1)
                        .startRun(start.coordinator()));
            case CatalogChange.AdvanceLayoutRun advance -> advanceRun(advance);
            case CatalogChange.FailLayoutChange failure -> {
                Table table = draft.tables.get(failure.tableId());
                LayoutChange change = table == null ? null : table.findActiveLayoutChange();
                if (change != null && change.id() == failure.changeId()) {
                    putChange(change.finishChange(failure.timeMillis(), failure.error()));
                }
            }
            case CatalogChange.SwapLayout swap -> swapLayout(swap);
        }
    }

    private void requestChange(CatalogChange.RequestLayoutChange request) {
        Table table = draft.requireTable(request.tableId());
        if (!table.definition().distribution().equals(request.source())) {
            throw WriteValidator.createConflict(
                    "change of the layout of table " + table.definition().name());
        }
        LayoutChange active = table.findActiveLayoutChange();
        if (request.isAutomatic()
                ? !LayoutRules.allowsAutomaticChange(table, request.timeMillis())
                : active != null && !active.request().isAutomatic()) {
            throw new SqlException(
                    SqlState.OBJECT_IN_USE,
                    "another layout change of table %s %s"
                            .formatted(table.definition().name(), active == null ? "has just finished" : "is running"),
                    "See gangway.layout_changes.");
        }
        LayoutRules.checkTarget(table.definition(), request.target());
        putChange(new LayoutChange(
                draft.version,
                request,
                request.source().findShardsToRewrite(request.target()).toLongArray(),
                table.writes().getRowCount(),
                request.coordinator(),
                0,
                LayoutChange.Progress.INITIAL,
                null));
    }

    private void advanceRun(CatalogChange.AdvanceLayoutRun advance) {
        LayoutChange change = requireRun(advance, advance.changeId(), advance.runNumber());
        LayoutChange.Progress old = change.progress();
        putChange(change.withProgress(new LayoutChange.Progress(
                advance.freezesFiles() ? draft.version : old.frozenVersion(),
                advance.fraction(),
                advance.pause(),
                advance.pause() == old.pause() ? old.pauseVersion() : draft.version,
                advance.pauseTimeoutMillis())));
    }

    private void swapLayout(CatalogChange.SwapLayout swap) {
        LayoutChange change = requireRun(swap, swap.changeId(), swap.runNumber());
        Table old = draft.requireTable(swap.tableId());
        BitSet sourceShards = change.getSourceShards();
        Distribution target = change.request().target();
        LayoutRules.checkTarget(old.definition(), target);
        checkCopy(old, sourceShards, swap);

        WriteSet keptWrites = old.writes().removeShards(sourceShards, target.shardCount());
        // A change that keeps files keeps their replicas.
        long groupId = sourceShards.cardinality() < old.definition().getShardCount()
                ? old.groupId()
                : swap.placement().groupId();
        new RetentionEditor(draft).removeFiles(old, write -> {
            BitSet shards = BitSet.valueOf(write.shardBitmap());
            shards.and(sourceShards);
            return shards;
        });
        if (groupId != old.groupId()) {
            draft.groups.addTable(swap.placement(), draft);
            draft.groups.removeTable(old);
            LayoutRules.checkPlacement(
                    old.definition(),
                    Lists.transform(draft.groups.getGroup(groupId).shards(), ShardPlacement::getAssignedWorkers),
                    draft.getWorkers());
        }
        Table table = old.withDefinition(old.definition().applyDistribution(target))
                .withGroupId(groupId)
                .withData(keptWrites, old.statistics(), old.dataVersion())
                .withHistory(WriteHistory.startAfter(draft.version))
                .withLayoutChange(change.finishChange(swap.timeMillis(), null));
        for (CatalogChange.AppendWrite write : swap.writes()) {
            table = addWrite(table, write, swap.startVersion());
        }
        if (table.writes().getRowCount() != old.writes().getRowCount()) {
            throw new SqlException(
                    SqlState.INTERNAL_ERROR,
                    "table %s has %s rows, but would have %s in its new layout"
                            .formatted(
                                    old.definition().name(),
                                    old.writes().getRowCount(),
                                    table.writes().getRowCount()));
        }
        draft.putTable(table);
        draft.recordTableChange(table.getId(), /* removesFiles= */ true);
    }

    /** Each file from before {@code copiedVersion} has been read once, so a lower count means that a copied file was removed. */
    private static void checkCopy(Table table, BitSet sourceShards, CatalogChange.SwapLayout swap) {
        long fileCount = 0;
        boolean hasLaterFile = false;
        for (Write write : table.writes().getContents().writes()) {
            BitSet shards = BitSet.valueOf(write.shardBitmap());
            shards.and(sourceShards);
            if (write.commitVersion() <= swap.copiedVersion()) {
                fileCount += shards.cardinality();
            } else {
                hasLaterFile |= !shards.isEmpty();
            }
        }
        if (fileCount != swap.copiedFileCount()) {
            throw LayoutRules.createRemovedFilesError(table.definition());
        }
        if (hasLaterFile) {
            throw LayoutRules.createOutdatedCopyError(table);
        }
    }

    /** A rewrite mark from after {@code startVersion} applies to all copied files, since a later one deletes rows of the first. */
    private Table addWrite(Table table, CatalogChange.AppendWrite write, long startVersion) {
        List<ShardWrite> files = new StorageEditor(draft).acceptFiles(table, write);
        return table.withData(
                table.writes()
                        .addWrite(
                                write.writeId(),
                                draft.version,
                                files,
                                /* isCompaction= */ false,
                                draft.version - startVersion - 1),
                table.statistics(),
                table.dataVersion());
    }

    private LayoutChange requireRun(CatalogChange.LayoutStep step, long changeId, int runNumber) {
        Table table = draft.requireTable(step.tableId());
        LayoutChange change = table.findActiveLayoutChange();
        if (change == null || change.id() != changeId || change.runNumber() != runNumber) {
            throw WriteValidator.createConflict("end or restart of the layout change of table "
                    + table.definition().name());
        }
        return change;
    }

    private void putChange(LayoutChange change) {
        long tableId = change.request().tableId();
        draft.putTable(draft.requireTable(tableId).withLayoutChange(change));
        draft.recordTableChange(tableId, /* removesFiles= */ false);
    }
}
