package gangway.cli.backup;

import com.google.common.collect.Iterables;
import gangway.columnar.SqlState;
import gangway.coordinator.backup.BackupTable;
import gangway.coordinator.pgcatalog.Identifiers;
import gangway.plan.catalog.QualifiedName;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;

/**
 * Keeps the staged, unpublished tables of snapshots within the target's metadata limit. In the source they shared the definitions and
 * statistics of their tables, so they may need many times its metadata.
 */
final class StagedCopies {
    private static final int TABLES_PER_COMMIT = 1000;

    /** Each refusal omits this fraction of the copies, so the number of attempts is logarithmic. */
    private static final int OMISSION_DIVISOR = 8;

    private record Copy(BackupTable table, QualifiedName stagedName) {}

    final Set<QualifiedName> omittedNames = new TreeSet<>();

    private final BackupClient client;
    private final SequencedMap<QualifiedName, Copy> copiesByName = new LinkedHashMap<>();
    private boolean hasStatistics = true;

    StagedCopies(BackupClient client) {
        this.client = client;
    }

    boolean isEmpty() {
        return copiesByName.isEmpty();
    }

    /** Commits the transaction that has loaded {@code stagedName}, or omits the copy. Returns false if it must be loaded again. */
    boolean commitCopy(BackupTable table, QualifiedName stagedName) throws SQLException {
        QualifiedName name = table.definition().name();
        if (!hasStatistics) {
            discardStatistics(table);
        }
        try {
            client.executeSql("COMMIT AND CHAIN");
            copiesByName.put(name, new Copy(table, stagedName));
        } catch (SQLException exception) {
            if (!BackupClient.hasState(exception, SqlState.PROGRAM_LIMIT_EXCEEDED)) {
                throw exception;
            }
            client.executeSql("ROLLBACK AND CHAIN");
            if (hasStatistics) {
                discardAllStatistics();
                return false;
            }
            omittedNames.add(name);
        }
        return true;
    }

    void markPublished(QualifiedName name) {
        copiesByName.remove(name);
    }

    /** Discards the copies' statistics or, if they have none, omits the last copies. */
    void reduceMetadata() throws SQLException {
        if (hasStatistics) {
            discardAllStatistics();
            return;
        }
        for (int dropCount = Math.ceilDiv(copiesByName.size(), OMISSION_DIVISOR); dropCount > 0; dropCount--) {
            Copy last = copiesByName.sequencedValues().removeLast();
            client.executeSql("DROP TABLE " + Identifiers.quoteName(last.stagedName()));
            client.executeSql("COMMIT AND CHAIN");
            omittedNames.add(last.table().definition().name());
        }
    }

    private void discardAllStatistics() throws SQLException {
        hasStatistics = false;
        System.out.println(
                "The tables of snapshots get no statistics, to fit the metadata limit. ANALYZE computes them.");
        for (List<Copy> batch : Iterables.partition(copiesByName.values(), TABLES_PER_COMMIT)) {
            for (Copy copy : batch) {
                discardStatistics(copy.table());
            }
            client.executeSql("COMMIT AND CHAIN");
        }
    }

    /** That is the effect of staging a copy a second time. */
    private void discardStatistics(BackupTable table) throws SQLException {
        client.callFunction("gangway_stage_table(?)", RestoreCommand.encodeDefinition(table));
    }
}
