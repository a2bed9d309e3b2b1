package gangway.formats.file;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.formats.CopyColumn;
import java.io.IOException;
import java.util.List;

/** A file whose columns are known and whose rows can be read. */
public interface SourceFile {
    /** Receives borrowed batches. */
    @FunctionalInterface
    interface BatchSink {
        void acceptBatch(Batch batch) throws IOException;
    }

    /** Returns the file's path or URL. */
    String getName();

    /** Returns false if the columns are identified only by their order. */
    boolean hasColumnNames();

    /** Returns the columns with the types for a new table. The type of a column without values is unknown. */
    List<CopyColumn> getColumns();

    /** Returns what the text of the column at {@code columnIndex} shows of codes. */
    default OutlineEvidence getOutlineEvidence(int columnIndex) {
        return new OutlineEvidence();
    }

    /**
     * Returns the column types of the batches that {@link #readBatches} produces.
     *
     * @param targets the table's column for each of {@link #getColumns}
     */
    List<DataType> getBatchTypes(List<CopyColumn> targets);

    void readBatches(List<CopyColumn> targets, BatchSink sink) throws IOException;
}
