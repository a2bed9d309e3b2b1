package gangway.coordinator.backup;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.graph.Traverser;
import com.google.common.hash.Hashing;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.audit.AuditSchema;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.ObjectAttributes;
import gangway.control.catalog.Team;
import gangway.control.catalog.User;
import gangway.control.catalog.View;
import gangway.coordinator.state.CatalogView;
import gangway.plan.catalog.QualifiedName;
import gangway.rpc.codec.Codec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** One version of the catalog, without workers, temporary schemas and the query history. Stored as: format version, CRC-32C, record. */
public record BackupManifest(
        Map<String, ObjectAttributes> schemas,
        List<BackupTable> tables,
        List<View> views,
        List<Team> teams,
        List<User> users) {
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    /** A manifest travels in parts, because a whole one can exceed the limits of a message and of a query's memory. */
    private static final int PART_BYTES = 2 << 20;

    private static final Codec<BackupManifest> CODEC = Codec.of(BackupManifest.class);

    static BackupManifest fromCatalog(Catalog catalog) {
        Map<String, ObjectAttributes> schemas = ImmutableMap.copyOf(Maps.filterKeys(
                catalog.schemas(), name -> !CatalogView.isTemporarySchema(name) && !name.equals(AuditSchema.NAME)));
        return new BackupManifest(
                schemas,
                catalog.tables().values().stream()
                        .filter(table ->
                                schemas.containsKey(table.definition().name().schema()))
                        .map(BackupTable::fromTable)
                        .toList(),
                catalog.views().values().stream()
                        .filter(view ->
                                schemas.containsKey(view.definition().name().schema()))
                        .toList(),
                List.copyOf(catalog.teams().values()),
                List.copyOf(catalog.users().values()));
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
        return new BackupManifest(Map.of(), List.of(table), List.of(), List.of(), List.of());
    }

    public static BackupManifest mergeParts(List<BackupManifest> parts) {
        Map<String, ObjectAttributes> schemas = new LinkedHashMap<>();
        parts.forEach(part -> schemas.putAll(part.schemas));
        return new BackupManifest(
                schemas,
                parts.stream().flatMap(part -> part.tables.stream()).toList(),
                parts.stream().flatMap(part -> part.views.stream()).toList(),
                parts.stream().flatMap(part -> part.teams.stream()).toList(),
                parts.stream().flatMap(part -> part.users.stream()).toList());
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
        names.removeAll(Set.of(ObjectAttributes.PUBLIC, User.ADMINISTRATOR_NAME));
        teams.forEach(team -> names.remove(team.name()));
        return names;
    }

    public int countObjects() {
        return schemas.size() + tables.size() + views.size() + teams.size() + users.size();
    }

    public BackupManifest withoutSegments() {
        return withTables(Lists.transform(tables, BackupTable::withoutSegments));
    }

    public BackupManifest withTables(List<BackupTable> newTables) {
        return new BackupManifest(schemas, newTables, views, teams, users);
    }

    /**
     * Returns about {@link #PART_BYTES} of the objects from {@code startIndex} on, or none at the end. An object's index is
     * greater than those of the objects that it refers to.
     */
    public BackupManifest selectPart(int startIndex) {
        Iterable<BackupManifest> objects = Iterables.concat(
                Lists.transform(
                        teams, team -> new BackupManifest(Map.of(), List.of(), List.of(), List.of(team), List.of())),
                Lists.transform(
                        users, user -> new BackupManifest(Map.of(), List.of(), List.of(), List.of(), List.of(user))),
                Iterables.transform(
                        schemas.entrySet(),
                        schema ->
                                new BackupManifest(Map.ofEntries(schema), List.of(), List.of(), List.of(), List.of())),
                Lists.transform(tables, BackupManifest::fromTable),
                Lists.transform(
                        sortViews(),
                        view -> new BackupManifest(Map.of(), List.of(), List.of(view), List.of(), List.of())));
        List<BackupManifest> selected = new ArrayList<>();
        long byteCount = 0;
        for (BackupManifest object : Iterables.skip(objects, startIndex)) {
            byteCount += CODEC.encode(object).length;
            if (byteCount > PART_BYTES && !selected.isEmpty()) {
                break;
            }
            selected.add(object);
        }
        return mergeParts(selected);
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
