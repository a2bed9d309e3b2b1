package gangway.plan.external;

import gangway.columnar.DataType;
import java.util.List;

/**
 * The files of one export.
 *
 * @param keyPrefix starts the key of each file, and of no other export's
 * @param compression a Parquet codec in lower case
 */
public record ExportTarget(Bucket bucket, String keyPrefix, List<String> columnNames, String compression) {
    /** Describes a file that is uploaded but not yet visible: its key, upload id, the entity tags of its parts, and its row count. */
    public static final List<DataType> UPLOAD_TYPES =
            List.of(DataType.TEXT, DataType.TEXT, DataType.ofArray(DataType.TEXT), DataType.BIGINT);
}
