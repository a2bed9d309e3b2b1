package gangway.plan.external;

import gangway.columnar.DataType;
import gangway.columnar.SinceVersion;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.node.ScanColumn;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** What a task does with each of its {@link ExternalUnit}s. */
public sealed interface ExternalWork {
    Bucket bucket();

    List<DataType> getOutputTypes();

    /**
     * Emits a value for each of {@code columns}, and then a boolean for each that tells whether the row's file lacks it.
     *
     * @param options the options of {@code COPY}
     */
    record ReadParquet(
            Bucket bucket,
            String tableName,
            List<ColumnDefinition> columns,
            boolean hasColumnList,
            Map<String, List<String>> options,
            @SinceVersion(2) List<String> unlistedColumnNames)
            implements ExternalWork {
        @Override
        public List<DataType> getOutputTypes() {
            return Stream.concat(
                            columns.stream().map(ColumnDefinition::type),
                            Collections.nCopies(columns.size(), DataType.BOOLEAN).stream())
                    .toList();
        }
    }

    /** Emits the rows that the saved table {@code tableId} had at {@code pastTimeMicros} or, if that is 0, its live rows. */
    record ReadBackup(Bucket bucket, long tableId, List<ScanColumn> columns, long pastTimeMicros)
            implements ExternalWork {
        @Override
        public List<DataType> getOutputTypes() {
            return columns.stream().map(ScanColumn::type).toList();
        }
    }

    /** Emits a row for each segment: its table, shard and write, the worker, why it is unreadable or NULL, the columns that it lacks, and whether it was copied. */
    record CopySegments(Bucket bucket) implements ExternalWork {
        @Override
        public List<DataType> getOutputTypes() {
            return List.of(
                    DataType.BIGINT,
                    DataType.BIGINT,
                    DataType.BIGINT,
                    DataType.BIGINT,
                    DataType.TEXT,
                    DataType.ofArray(DataType.BIGINT),
                    DataType.BOOLEAN);
        }
    }
}
