package gangway.formats.file;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Refuses the files of a Delta Lake, Hudi, Iceberg, Paimon or transactional Hive table, and of a Spark stream's output. Only the
 * table's metadata says which files and rows are current, so its files also hold deleted, replaced and uncommitted rows.
 */
public final class LakeTables {
    /** Hudi puts the last one in each partition's directory. */
    private static final List<String> MARKER_NAMES = List.of(
            "_delta_log",
            "_spark_metadata",
            ".hoodie",
            ".hoodie_partition_metadata",
            ".hoodie_partition_metadata.parquet");

    private static final Pattern ICEBERG_METADATA_NAME = Pattern.compile(".*\\.metadata\\.json(\\.gz)?");
    private static final Pattern PAIMON_SNAPSHOT_NAME = Pattern.compile("snapshot-\\d+");

    /** Hive pads write ids to seven digits. Eight would also match dates. */
    private static final Pattern HIVE_WRITE_DIRECTORY_NAME =
            Pattern.compile("(base|delta_\\d{7})_\\d{7}(_\\d{4})?(_v\\d+)?");

    private static final List<String> FOOTER_KEYS = List.of("iceberg.schema", "org.apache.hudi.bloomfilter");

    private final Set<Path> checkedDirectories = new HashSet<>();

    /** Returns the prefixes, relative to a directory of object storage, under which a table in that directory has its metadata. */
    public static List<String> listMetadataPrefixes() {
        return List.of("_delta_log/", "_spark_metadata/", ".hoodie", "metadata/", "snapshot/");
    }

    /** Refuses the objects at {@code fileUrls} if {@code otherUrls}, which include them, show that one is under a table's directory. */
    public static void requireOutsideOfTables(List<String> fileUrls, List<String> otherUrls) throws LoadException {
        Map<String, String> evidenceByDirectory = new HashMap<>();
        for (String url : otherUrls) {
            List<String> names = Splitter.on('/').splitToList(url);
            for (int index = 1; index < names.size(); index++) {
                String next = index + 1 < names.size() ? names.get(index + 1) : "";
                if (MARKER_NAMES.contains(names.get(index))
                        || (!next.isEmpty()
                                && HIVE_WRITE_DIRECTORY_NAME
                                        .matcher(names.get(index))
                                        .matches())
                        || (names.get(index).equals("metadata")
                                && ICEBERG_METADATA_NAME.matcher(next).matches())
                        || (names.get(index).equals("snapshot")
                                && PAIMON_SNAPSHOT_NAME.matcher(next).matches())) {
                    evidenceByDirectory.putIfAbsent(String.join("/", names.subList(0, index)), url);
                }
            }
        }
        for (String url : fileUrls) {
            for (int end = url.lastIndexOf('/'); end > 0; end = url.lastIndexOf('/', end - 1)) {
                String evidence = evidenceByDirectory.get(url.substring(0, end));
                if (evidence != null) {
                    throw createError(url, evidence);
                }
            }
        }
    }

    /** Refuses an entry of a directory that is a table's metadata. */
    static void requireNoMetadata(Path entry) throws LoadException {
        if (MARKER_NAMES.contains(entry.getFileName().toString()) || hasName(entry, ICEBERG_METADATA_NAME)) {
            throw createError(entry, "its name");
        }
    }

    /** Refuses a Parquet file whose writer names a table format. It finds files that are stored apart from their metadata. */
    static void requirePlainFooter(Map<String, String> fileMetadata) throws LoadException {
        for (String key : FOOTER_KEYS) {
            if (fileMetadata.containsKey(key)) {
                throw createError("the file", "its footer's key " + key);
            }
        }
    }

    /** Refuses a file at any depth under a table's directory, whether or not symbolic links are followed. */
    void requireOutsideOfTable(Path file) throws IOException {
        for (Path path : List.of(file.toAbsolutePath().normalize(), file.toRealPath())) {
            for (Path directory = path.getParent();
                    directory != null && checkedDirectories.add(directory);
                    directory = directory.getParent()) {
                requireNoTable(directory, file);
            }
        }
    }

    private static void requireNoTable(Path directory, Path file) throws IOException {
        for (String name : MARKER_NAMES) {
            if (Files.exists(directory.resolve(name))) {
                throw createError(file, directory.resolve(name));
            }
        }
        if (directory.getFileName() != null && hasName(directory, HIVE_WRITE_DIRECTORY_NAME)) {
            throw createError(file, directory);
        }
        requireNoEntry(directory.resolve("metadata"), ICEBERG_METADATA_NAME, file);
        requireNoEntry(directory.resolve("snapshot"), PAIMON_SNAPSHOT_NAME, file);
    }

    private static void requireNoEntry(Path metadataDirectory, Pattern entryName, Path file) throws IOException {
        if (Files.isDirectory(metadataDirectory) && Files.isReadable(metadataDirectory)) {
            try (Stream<Path> entries = Files.list(metadataDirectory)) {
                if (entries.anyMatch(entry -> hasName(entry, entryName))) {
                    throw createError(file, metadataDirectory);
                }
            }
        }
    }

    private static boolean hasName(Path path, Pattern name) {
        return name.matcher(path.getFileName().toString()).matches();
    }

    private static LoadException createError(Object file, Object evidence) {
        return new LoadException(
                "%s belongs to a table of Delta Lake, Hive, Hudi, Iceberg, Paimon or a Spark stream, as %s shows, and such files include uncommitted and deleted rows; export the table to Parquet in another directory"
                        .formatted(file, evidence));
    }
}
