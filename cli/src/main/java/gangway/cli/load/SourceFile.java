package gangway.cli.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.formats.CopyColumn;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;

/** A file whose columns are known and whose rows can be read. */
interface SourceFile {
    /** Receives borrowed batches. */
    @FunctionalInterface
    interface BatchSink {
        void acceptBatch(Batch batch) throws IOException;
    }

    static SourceFile open(Path path, FileOptions options) throws IOException {
        if (!Files.isRegularFile(path)) {
            throw new LoadException(path + (Files.exists(path) ? " is not a regular file" : " does not exist"));
        }
        try (InputStream input = Files.newInputStream(path)) {
            boolean isParquet = path.toString().endsWith(".parquet")
                    || new String(input.readNBytes(5), ISO_8859_1).equals("PAR1\025");
            return isParquet ? new ParquetFile(path, options) : new CsvFile(path, options);
        }
    }

    /** Returns {@code name} in lower case with underscores between words, which is how columns are matched. */
    static String normalizeName(String name) {
        String composed = Normalizer.normalize(name, Normalizer.Form.NFC).toLowerCase(Locale.ROOT);
        return CharMatcher.is(' ').trimAndCollapseFrom(composed.replaceAll("[^\\pL\\pM\\pN_]", " "), '_');
    }

    Path getPath();

    /** Returns false if the columns are identified only by their order. */
    boolean hasColumnNames();

    /** Returns the columns as a new table would have them. The type of a column without values is unknown. */
    List<CopyColumn> getColumns();

    /**
     * Returns the column types of the batches that {@link #readBatches} produces.
     *
     * @param targets the table's column for each of {@link #getColumns}
     */
    List<DataType> getBatchTypes(List<CopyColumn> targets);

    void readBatches(List<CopyColumn> targets, BatchSink sink) throws IOException;
}
