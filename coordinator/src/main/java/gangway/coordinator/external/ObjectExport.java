package gangway.coordinator.external;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.io.ByteSource;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Privilege;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.query.AnalyzedQuery;
import gangway.coordinator.query.ExternalTickets;
import gangway.coordinator.query.ResultColumn;
import gangway.coordinator.state.SessionState;
import gangway.formats.file.ParquetWriter;
import gangway.objectstore.ObjectStore;
import gangway.objectstore.Transfers;
import gangway.plan.external.ExportTarget;
import gangway.plan.external.StoredObject;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One {@code COPY TO} object storage. The workers leave their uploads incomplete, and this class completes those of the attempt that
 * succeeded. Object storage cannot publish several files at once, so a marker exists meanwhile. It is named like the files but is no
 * Parquet, so that any reader of the directory fails rather than sees some of the rows. Its deletion is the commit.
 */
public final class ObjectExport {
    static final String MARKER_NAME = "INCOMPLETE-EXPORT.parquet";

    /** Its group is the prefix of all files of one export. */
    private static final Pattern EXPORTED_KEY =
            Pattern.compile("((?:.*/)?part-[0-9a-f]{16}-)\\d+-\\d+\\.parquet", Pattern.DOTALL);

    private static final Logger LOG = LoggerFactory.getLogger(ObjectExport.class);

    private final ExternalTickets tickets;
    private final LocationPath path;
    private final String exportId = Long.toHexString(UUID.randomUUID().getLeastSignificantBits());
    private final String keyPrefix;
    private final String markerKey;
    private final byte[] markerBytes;

    public ObjectExport(SessionState session, ExternalTickets tickets, String url) {
        this.tickets = tickets;
        path = LocationPath.resolveUrl(session, url, Privilege.WRITE);
        if (!url.endsWith("/") || KeyPattern.hasWildcard(url)) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "the URL of an export must end with a slash and have no wildcard, got " + url,
                    "Each worker writes its own files under that prefix.");
        }
        keyPrefix = path.key() + "part-" + exportId + "-";
        markerKey = path.key() + MARKER_NAME;
        markerBytes = "The export %s is being published, or was interrupted. Its files lack rows.%n"
                .formatted(exportId)
                .getBytes(UTF_8);
    }

    /**
     * Throws 55000 unless {@code files} has all that {@code pattern} selects of each export among them. An export may have finished since
     * they were listed, so only a listing that follows the absence of its marker proves that.
     */
    static void requireCompleteExports(LocationPath path, KeyPattern pattern, List<StoredObject> files) {
        SetMultimap<String, String> keysByPrefix = HashMultimap.create();
        for (StoredObject file : files) {
            Matcher name = EXPORTED_KEY.matcher(file.key());
            if (name.matches()) {
                keysByPrefix.put(name.group(1), file.key());
            } else if (file.key().equals(getDirectory(file.key()) + MARKER_NAME)) {
                throw createIncompleteError(path, file.key());
            }
        }
        path.callStoreForEach(List.copyOf(keysByPrefix.keySet()), (store, prefix) -> {
            if (store.findObject(getDirectory(prefix) + MARKER_NAME) != null
                    || store.listAllObjects(prefix).stream()
                            .map(StoredObject::key)
                            .filter(key -> pattern.matchesKey(key)
                                    && EXPORTED_KEY.matcher(key).matches())
                            .anyMatch(key -> !keysByPrefix.containsEntry(prefix, key))) {
                throw createIncompleteError(path, prefix);
            }
        });
    }

    private static String getDirectory(String key) {
        return key.substring(0, key.lastIndexOf('/') + 1);
    }

    private static SqlException createIncompleteError(LocationPath path, String key) {
        return new SqlException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "the export to %s was still being published, or was interrupted"
                        .formatted(path.bucket().formatUrl(getDirectory(key))));
    }

    /** Returns the row count. */
    public long exportRows(
            String sql, AnalyzedQuery query, List<@Nullable Object> parameters, ParquetWriter.Codec codec) {
        path.callStore(store -> requireEmptyPrefix(store, /* allowsMarker= */ false));
        requireNoObjectAbove();
        try {
            ExternalTickets.Export export = tickets.runExport(
                    sql,
                    query,
                    parameters,
                    columns -> describeTarget(columns, codec),
                    access -> path.requirePrivilege(access, Privilege.WRITE));
            publishFiles(export);
            return export.uploads().stream()
                    .mapToLong(upload -> (Long) requireNonNull(upload.get(3)))
                    .sum();
        } finally {
            abortUploads();
        }
    }

    private ExportTarget describeTarget(List<ResultColumn> columns, ParquetWriter.Codec codec) {
        ExportTarget target = new ExportTarget(
                path.bucket(),
                keyPrefix,
                List.copyOf(Lists.transform(columns, ResultColumn::name)),
                List.copyOf(Lists.transform(columns, ResultColumn::type)),
                codec.name());
        ParquetWriter.requireValidNames(target.columnNames());
        return target;
    }

    private boolean requireEmptyPrefix(ObjectStore store, boolean allowsMarker) {
        // Some tools store a directory as an empty object.
        for (StoredObject object : store.listObjects(path.key(), null, 3).objects()) {
            if (!object.key().equals(path.key())
                    && !(allowsMarker && object.key().equals(markerKey))) {
                throw createNotEmptyError();
            }
        }
        return true;
    }

    /** A store that keeps keys as paths would turn such an object into a directory, and omit it from its listings. */
    private void requireNoObjectAbove() {
        List<String> directories = path.listDirectories(path.key());
        path.callStoreForEach(directories.subList(1, directories.size()), (store, directory) -> {
            StoredObject object = store.findObject(directory.substring(0, directory.length() - 1));
            if (object != null && object.byteCount() > 0) {
                throw new SqlException(
                        SqlState.DUPLICATE_FILE,
                        "cannot export to %s, because %s is an object"
                                .formatted(path.formatUrl(), path.bucket().formatUrl(object.key())),
                        "An export replaces nothing. Use a new prefix.");
            }
        });
    }

    private SqlException createNotEmptyError() {
        return new SqlException(
                SqlState.DUPLICATE_FILE,
                "cannot export to %s, which already has objects".formatted(path.formatUrl()),
                "An export replaces nothing. Use a new prefix.");
    }

    /** It cannot be canceled, because that would leave the marker. */
    private void publishFiles(ExternalTickets.Export export) {
        ObjectStore store = path.openStore();
        try (Transfers transfers = new Transfers()) {
            Blocking.awaitFuture(transfers.startCall(() -> {
                createMarker(store);
                try {
                    requireEmptyPrefix(store, /* allowsMarker= */ true);
                    completeFiles(store, export, transfers);
                } catch (RuntimeException exception) {
                    deleteFiles(store, export, exception);
                    throw exception;
                }
                store.deleteObject(markerKey);
                return true;
            }));
        }
    }

    /** The marker is also the lock between exports to one prefix. */
    private void createMarker(ObjectStore store) {
        if (store.tryCreateObject(markerKey, markerBytes)) {
            return;
        }
        StoredObject marker = store.findObject(markerKey);
        if (marker == null
                || marker.byteCount() != markerBytes.length
                || !Arrays.equals(store.readBytes(marker, 0, markerBytes.length), markerBytes)) {
            throw createNotEmptyError();
        }
    }

    private void completeFiles(ObjectStore store, ExternalTickets.Export export, Transfers transfers) {
        if (export.uploads().isEmpty()) {
            byte[] bytes = encodeEmptyFile(export.target());
            store.writeObject(export.target().formatKey(0, 0), ByteSource.wrap(bytes), bytes.length);
        }
        transfers
                .startForEach(export.uploads(), upload -> {
                    var _ = store.completeUpload(
                            new ObjectStore.Upload(getKey(upload), (String) requireNonNull(upload.get(1))),
                            Lists.transform((List<?>) requireNonNull(upload.get(2)), String.class::cast),
                            /* requiresAbsence= */ false);
                })
                .join();
    }

    private static String getKey(List<@Nullable Object> upload) {
        return (String) requireNonNull(upload.getFirst());
    }

    /** A reader gets the columns from it. */
    private static byte[] encodeEmptyFile(ExportTarget target) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        new ParquetWriter(target.columnNames(), target.columnTypes(), ParquetWriter.Codec.UNCOMPRESSED, buffer -> {
                    byte[] bytes = new byte[buffer.remaining()];
                    buffer.get(bytes);
                    output.writeBytes(bytes);
                })
                .finishFile();
        return output.toByteArray();
    }

    /** The marker stays unless all files are gone, and no delayed request can complete one. */
    private void deleteFiles(ObjectStore store, ExternalTickets.Export export, RuntimeException failure) {
        try {
            store.abortUploads(keyPrefix);
            store.deleteObject(export.target().formatKey(0, 0));
            for (List<@Nullable Object> upload : export.uploads()) {
                store.deleteObject(getKey(upload));
            }
            store.deleteObject(markerKey);
        } catch (SqlException exception) {
            failure.addSuppressed(exception);
        }
    }

    /** Frees the parts of failed attempts in the background. The bucket's lifecycle rule frees those that this misses. */
    private void abortUploads() {
        ObjectStore store = path.openStore();
        Thread.startVirtualThread(() -> {
            try {
                store.abortUploads(keyPrefix);
            } catch (SqlException exception) {
                LOG.warn("An export may have left incomplete uploads: {}", exception.getMessage());
            }
        });
    }
}
