package gangway.coordinator.backup;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.ObjectAttributes;
import gangway.control.catalog.Team;
import gangway.control.catalog.User;
import gangway.control.catalog.View;
import gangway.coordinator.state.CatalogView;
import gangway.rpc.codec.Codec;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** One version of the catalog, without workers and temporary schemas. Stored as: format version, CRC-32C, record. */
public record BackupManifest(
        Map<String, ObjectAttributes> schemas,
        List<BackupTable> tables,
        List<View> views,
        List<Team> teams,
        List<User> users) {
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final Codec<BackupManifest> CODEC = Codec.of(BackupManifest.class);

    static BackupManifest fromCatalog(Catalog catalog) {
        Map<String, ObjectAttributes> schemas =
                ImmutableMap.copyOf(Maps.filterKeys(catalog.schemas(), name -> !CatalogView.isTemporarySchema(name)));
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

    byte[] toBytes() {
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
