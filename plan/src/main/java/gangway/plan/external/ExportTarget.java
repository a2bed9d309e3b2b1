package gangway.plan.external;

import gangway.columnar.DataType;
import java.util.List;

/**
 * The files of one export.
 *
 * @param keyPrefix starts the key of each file, and of no other export's
 * @param codecName that of a Parquet codec
 */
public record ExportTarget(
        Bucket bucket, String keyPrefix, List<String> columnNames, List<DataType> columnTypes, String codecName) {
    /** Describes a file that is uploaded but not yet visible: its key, upload id, the entity tags of its parts, and its row count. */
    public static final List<DataType> UPLOAD_TYPES =
            List.of(DataType.TEXT, DataType.TEXT, DataType.ofArray(DataType.TEXT), DataType.BIGINT);

    /** The keys of one worker sort in the order of their rows. */
    public String formatKey(int workerIndex, int fileIndex) {
        return keyPrefix + "%05d-%05d.parquet".formatted(workerIndex, fileIndex);
    }
}
