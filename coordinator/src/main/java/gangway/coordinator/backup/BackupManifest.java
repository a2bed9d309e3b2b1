package gangway.coordinator.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.graph.Traverser;
import com.google.common.hash.Hashing;
import gangway.columnar.ClusterVersion;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.audit.AuditSchema;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogHistory;
import gangway.control.catalog.ChangeQueue;
import gangway.control.catalog.CommitClock;
import gangway.control.catalog.ExternalStorage;
import gangway.control.catalog.Grantees;
import gangway.control.catalog.Location;
import gangway.control.catalog.ObjectAttributes;
import gangway.control.catalog.StorageUsage;
import gangway.control.catalog.Team;
import gangway.control.catalog.User;
import gangway.control.catalog.View;
import gangway.control.catalog.ViewIndex;
import gangway.control.catalog.Worker;
import gangway.coordinator.state.CatalogView;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableConstraint;
import gangway.rpc.codec.Codec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One version of the catalog, without workers and temporary schemas. Stored as: format version, CRC-32C, record.
 *
 * @param origin null in backups of 0.5.0 and earlier
 * @param contents null in backups of 0.5.0 and earlier, and in the parts that travel to and from a coordinator
 */
public record BackupManifest(
        Map<String, ObjectAttributes> schemas,
        List<BackupTable> tables,
        List<View> views,
        List<Team> teams,
        List<User> users,
        List<Location> locations,
        @Nullable BackupOrigin origin,
        @Nullable SavedContents contents) {
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    /** A manifest travels in parts, because a whole one can exceed the limits of a message and of a query's memory. */
    private static final int PART_BYTES = 2 << 20;

    private static final Codec<BackupManifest> CODEC = Codec.of(BackupManifest.class);

    public BackupManifest {
        // A manifest that was stored without this component decodes it as null.
        locations = locations == null ? List.of() : locations;
    }

    /** The contents of a manifest while they are collected. */
    private static final class Builder {
        final Map<String, ObjectAttributes> schemas = new LinkedHashMap<>();
        final List<BackupTable> tables = new ArrayList<>();
        final List<View> views = new ArrayList<>();
        final List<Team> teams = new ArrayList<>();
        final List<User> users = new ArrayList<>();
        final List<Location> locations = new ArrayList<>();

        @Nullable
        BackupOrigin origin;

        @Nullable
        SavedContents contents;

        void addAll(BackupManifest part) {
            schemas.putAll(part.schemas);
            tables.addAll(part.tables);
            views.addAll(part.views);
            teams.addAll(part.teams);
            users.addAll(part.users);
            locations.addAll(part.locations);
            origin = part.origin;
            contents = part.contents;
        }
    }

    private static BackupManifest build(Consumer<Builder> editor) {
        Builder builder = new Builder();
        editor.accept(builder);
        return new BackupManifest(
                builder.schemas,
                builder.tables,
                builder.views,
                builder.teams,
                builder.users,
                builder.locations,
                builder.origin,
                builder.contents);
    }

    private BackupManifest edit(Consumer<Builder> editor) {
        return build(builder -> {
            builder.addAll(this);
            editor.accept(builder);
        });
    }

    /**
     * The record patterns here, in {@link BackupTable} and in {@link ManifestImporter} name every component. A new component of the
     * catalog therefore does not compile until a backup saves it, or omits it on purpose.
     */
    static BackupManifest fromCatalog(Catalog catalog) {
        return switch (catalog) {
            case Catalog(
                    long _,
                    var schemas,
                    var _,
                    var tables,
                    var _,
                    var views,
                    var teams,
                    var users,
                    List<Worker> _,
                    int[] _,
                    ChangeQueue _,
                    ViewIndex _,
                    StorageUsage _,
                    CatalogHistory(CommitClock _, var _, var snapshots, StorageUsage _),
                    ExternalStorage(var locations, long _)) ->
                build(builder -> {
                    builder.schemas.putAll(Maps.filterKeys(schemas, BackupManifest::isSavedSchema));
                    tables.values().stream()
                            .filter(table -> !CatalogView.isTemporarySchema(
                                    table.definition().name().schema()))
                            .map(table -> BackupTable.fromTable(
                                    table, catalog.history().getHistory(table)))
                            .forEach(builder.tables::add);
                    views.values().stream()
                            .filter(view -> isSavedView(view.definition().name()))
                            .forEach(builder.views::add);
                    builder.teams.addAll(teams.values());
                    builder.users.addAll(users.values());
                    builder.locations.addAll(locations.values());
                    SnapshotCopies copies = new SnapshotCopies(catalog, snapshots.values());
                    builder.schemas.putAll(copies.schemas);
                    builder.tables.addAll(copies.tables);
                });
        };
    }

    /** The views of the query history are saved for their privileges. Release 0.6.0 would try to create them. */
    private static boolean isSavedView(QualifiedName name) {
        return AuditSchema.isHistoryRelation(name)
                ? ClusterVersion.isActive(2)
                : !CatalogView.isTemporarySchema(name.schema());
    }

    private static boolean isSavedSchema(String name) {
        return !CatalogView.isTemporarySchema(name) && !name.equals(AuditSchema.NAME);
    }

    public static BackupManifest fromBytes(byte[] bytes) {
        if (bytes.length >= HEADER_BYTES) {
            ByteBuffer header = ByteBuffer.wrap(bytes);
            int formatVersion = header.getInt();
            if (formatVersion != FORMAT_VERSION) {
                throw new SqlException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "the backup's format version is %s, but this release reads version %s"
                                .formatted(formatVersion, FORMAT_VERSION));
            }
            byte[] body = Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length);
            if (header.getInt() == computeChecksum(body)) {
                return CODEC.decode(body);
            }
        }
        throw new SqlException(SqlState.DATA_CORRUPTED, "the backup's manifest does not match its checksum");
    }

    public static BackupManifest fromTable(BackupTable table) {
        return build(builder -> builder.tables.add(table));
    }

    public static BackupManifest mergeParts(List<BackupManifest> parts) {
        return build(builder -> parts.forEach(builder::addAll));
    }

    /** Returns the owners and grantees that are not among {@link #teams}. 0.4.0 could leave them behind. */
    public Set<String> findDroppedTeams() {
        Set<String> names = new HashSet<>();
        for (ObjectAttributes attributes : Iterables.concat(
                schemas.values(),
                Lists.transform(tables, BackupTable::attributes),
                Lists.transform(views, View::attributes))) {
            names.add(attributes.owner());
            names.addAll(attributes.privilegesByGrantee().keySet());
        }
        names.removeIf(Grantees::isUserKey);
        names.removeAll(Set.of(ObjectAttributes.PUBLIC, User.ADMINISTRATOR_NAME));
        teams.forEach(team -> names.remove(team.name()));
        return names;
    }

    public int countObjects() {
        return schemas.size() + tables.size() + views.size() + teams.size() + users.size() + locations.size();
    }

    public BackupManifest withoutSegments() {
        return withTables(Lists.transform(tables, BackupTable::withoutSegments));
    }

    public BackupManifest withTables(List<BackupTable> newTables) {
        return edit(builder -> {
            builder.tables.clear();
            builder.tables.addAll(newTables);
        });
    }

    BackupManifest withOrigin(BackupOrigin newOrigin) {
        return edit(builder -> builder.origin = newOrigin);
    }

    public BackupManifest withContents(SavedContents newContents) {
        return edit(builder -> builder.contents = newContents);
    }

    public BackupManifest withoutSnapshotCopies() {
        return edit(builder -> {
            builder.tables.removeIf(BackupTable::isSnapshotCopy);
            tables.stream()
                    .filter(BackupTable::isSnapshotCopy)
                    .forEach(table ->
                            builder.schemas.remove(table.definition().name().schema()));
        });
    }

    public BackupManifest selectSnapshotCopies() {
        return build(builder -> {
            for (BackupTable table : Iterables.filter(tables, BackupTable::isSnapshotCopy)) {
                String schema = table.definition().name().schema();
                builder.schemas.put(schema, requireNonNull(schemas.get(schema)));
                builder.tables.add(table);
            }
        });
    }

    /** Returns the requests that add the foreign keys, once all tables exist under their new ids. */
    public List<BackupRequest> listForeignKeyImports() {
        Map<Long, BackupTable> tablesById = Maps.uniqueIndex(tables, BackupTable::getId);
        List<BackupRequest> requests = new ArrayList<>();
        for (BackupTable table : tables) {
            Map<Long, QualifiedName> namesById = new HashMap<>();
            for (TableConstraint constraint : table.definition().constraints()) {
                if (constraint instanceof TableConstraint.ForeignKey key
                        && tablesById.containsKey(key.referencedTableId())) {
                    BackupTable referenced = requireNonNull(tablesById.get(key.referencedTableId()));
                    namesById.put(referenced.getId(), referenced.definition().name());
                }
            }
            if (!namesById.isEmpty()) {
                requests.add(new BackupRequest.ImportForeignKeys(table.definition(), namesById));
            }
        }
        return requests;
    }

    /**
     * Returns about {@link #PART_BYTES} of the objects from {@code startIndex} on, or none at the end. An object's index is
     * greater than those of the objects that it refers to.
     */
    public BackupManifest selectPart(int startIndex) {
        List<BackupManifest> selected = new ArrayList<>();
        long byteCount = 0;
        for (BackupManifest object : Iterables.skip(iterateObjects(), startIndex)) {
            byteCount += CODEC.encode(object).length;
            if (byteCount > PART_BYTES && !selected.isEmpty()) {
                break;
            }
            selected.add(object);
        }
        return mergeParts(selected);
    }

    /** Returns a manifest for each object, after those of the objects that it refers to. */
    public List<BackupManifest> listObjects() {
        return ImmutableList.copyOf(iterateObjects());
    }

    private Iterable<BackupManifest> iterateObjects() {
        return Iterables.concat(
                Lists.transform(teams, team -> build(builder -> builder.teams.add(team))),
                Lists.transform(users, user -> build(builder -> builder.users.add(user))),
                Lists.transform(locations, location -> build(builder -> builder.locations.add(location))),
                Iterables.transform(
                        schemas.entrySet(),
                        schema -> build(builder -> builder.schemas.put(schema.getKey(), schema.getValue()))),
                Lists.transform(tables, BackupManifest::fromTable),
                Lists.transform(sortViews(), view -> build(builder -> builder.views.add(view))));
    }

    /** Returns the views, each after those that it reads. */
    private List<View> sortViews() {
        Map<QualifiedName, View> viewsByName =
                Maps.uniqueIndex(views, view -> view.definition().name());
        return ImmutableList.copyOf(Traverser.<View>forGraph(view -> view.definition().dependencies().stream()
                        .map(viewsByName::get)
                        .filter(Objects::nonNull)
                        .toList())
                .depthFirstPostOrder(views));
    }

    public byte[] toBytes() {
        byte[] body = CODEC.encode(this);
        return ByteBuffer.allocate(HEADER_BYTES + body.length)
                .putInt(FORMAT_VERSION)
                .putInt(computeChecksum(body))
                .put(body)
                .array();
    }

    private static int computeChecksum(byte[] bytes) {
        return Hashing.crc32c().hashBytes(bytes).asInt();
    }
}
