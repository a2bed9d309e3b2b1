package gangway.coordinator.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Utf8;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.NamedSnapshot;
import gangway.control.catalog.ObjectAttributes;
import gangway.control.catalog.PastNames;
import gangway.control.catalog.PastTables;
import gangway.control.catalog.Privilege;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.PastTable;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Presents the named snapshots as ordinary tables, in a schema {@code SNAPSHOT_SCHEMA} for each of a snapshot's schemas. Each has
 * its table's owner and no grants, because a later revocation on the table would not reach it.
 */
final class SnapshotCopies {
    private static final int MAX_NAME_BYTES = 63;

    final Map<String, ObjectAttributes> schemas = new LinkedHashMap<>();
    final List<BackupTable> tables = new ArrayList<>();

    private final Catalog catalog;

    SnapshotCopies(Catalog catalog, Collection<NamedSnapshot> snapshots) {
        this.catalog = catalog;
        snapshots.forEach(this::addSnapshot);
    }

    private void addSnapshot(NamedSnapshot snapshot) {
        Map<String, String> copySchemas = new HashMap<>();
        new TreeMap<>(snapshot.tableIdsByName()).forEach((name, tableId) -> {
            PastTables.Version version = PastTables.findEpochVersion(catalog, tableId, snapshot.timeMicros());
            // An empty table would turn the error of its read into a result. Release 0.6.0 let a snapshot list a table
            // that its own transaction dropped.
            if (version == null || !version.epoch().isPopulated()) {
                return;
            }
            String schema = copySchemas.computeIfAbsent(name.schema(), _ -> addSchema(snapshot, name.schema()));
            BackupTable table = describeTable(snapshot, version, new QualifiedName(schema, name.name()));
            tables.add(table);
            grantUsage(schema, table.attributes().owner());
        });
    }

    private String addSchema(NamedSnapshot snapshot, String originalSchema) {
        String preferredName = snapshot.name() + "_" + originalSchema;
        // Such names are reserved, and some mean temporary schemas.
        preferredName = preferredName.startsWith("pg_") ? "snapshot_" + preferredName : preferredName;
        String name = appendSuffix(preferredName, "");
        for (int number = 2;
                catalog.hasSchema(name)
                        || catalog.teams().containsKey(name)
                        || name.equals("information_schema")
                        || schemas.containsKey(name);
                number++) {
            name = appendSuffix(preferredName, "_" + number);
        }
        schemas.put(
                name,
                new ObjectAttributes(
                        snapshot.owner(),
                        Map.of(),
                        Map.of(
                                ObjectAttributes.WHOLE_OBJECT,
                                "Schema %s in snapshot %s of %s"
                                        .formatted(
                                                originalSchema,
                                                snapshot.name(),
                                                Instant.EPOCH.plus(snapshot.timeMicros(), ChronoUnit.MICROS)))));
        return name;
    }

    private static String appendSuffix(String name, String suffix) {
        String prefix = name;
        while (Utf8.encodedLength(prefix + suffix) > MAX_NAME_BYTES) {
            prefix = prefix.substring(0, prefix.offsetByCodePoints(prefix.length(), -1));
        }
        return prefix + suffix;
    }

    private void grantUsage(String schema, String team) {
        ObjectAttributes attributes = requireNonNull(schemas.get(schema));
        if (!team.equals(attributes.owner())) {
            Map<String, Set<Privilege>> grants = new TreeMap<>(attributes.privilegesByGrantee());
            grants.put(team, Set.of(Privilege.USAGE));
            schemas.put(schema, new ObjectAttributes(attributes.owner(), grants, attributes.comments()));
        }
    }

    /** The copy has the columns that a read of the snapshot would show, without their defaults and constraints. */
    private BackupTable describeTable(NamedSnapshot snapshot, PastTables.Version version, QualifiedName name) {
        PastTable past = PastTables.describeVersion(
                        version, name, new PastNames(null, snapshot.timeMicros()), null, catalog)
                .table();
        long pastId = past.definition().id();
        List<ColumnDefinition> columns = past.definition().columns().stream()
                .map(column -> new ColumnDefinition(
                        column.id(), column.name(), column.type(), column.isNullable(), null, column.missingValue()))
                .toList();
        TableDefinition definition = new TableDefinition(
                        // Two snapshots of one transaction have the same time.
                        -1 - tables.size(), name, List.of(), past.definition().distribution())
                .applyLayout(columns, List.of());
        return BackupTable.fromSnapshot(
                definition,
                new ObjectAttributes(version.history().owner(), Map.of(), Map.of()),
                PastTables.addTables(catalog, catalog, List.of(past)).getTable(pastId),
                snapshot.timeMicros());
    }
}
