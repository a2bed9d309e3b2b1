package gangway.coordinator.warmup;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import gangway.columnar.Batch;
import gangway.columnar.ColumnStatistics;
import gangway.columnar.DataType;
import gangway.columnar.StatisticsCollector;
import gangway.expression.SessionValues;
import gangway.expression.text.TextCodec;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.TableDefinition;
import gangway.rpc.query.TaskAssignment;
import gangway.rpc.query.TaskReport;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The rows and statistics of a {@link FakeCluster}. Empty tables and constant results would skip much of a query's path. */
final class SampleData {
    private static final LocalDate FIRST_DAY = LocalDate.of(2020, 1, 1);
    private static final int NULL_INTERVAL = 11;
    private static final int ROWS_PER_FILE = 4_000;
    private static final int BYTES_PER_FILE = 32 * ROWS_PER_FILE;
    private static final int SAMPLE_ROW_COUNT = 400;

    private SampleData() {}

    static Batch createBatch(List<DataType> types, int rowCount) {
        List<List<@Nullable Object>> rows = new ArrayList<>();
        for (int rowIndex = 1; rowIndex <= rowCount; rowIndex++) {
            List<@Nullable Object> row = new ArrayList<>();
            for (DataType type : types) {
                row.add(
                        rowIndex % NULL_INTERVAL == 0
                                ? null
                                : TextCodec.forType(type, SessionValues.DEFAULT)
                                        .parseValue(formatValue(type, rowIndex)));
            }
            rows.add(row);
        }
        return Batch.fromRows(types, rows);
    }

    /** Reports a file for each shard of {@code task}. The files exist only in the catalog. */
    static TaskReport.Write createWrite(TaskAssignment task, TableDefinition table) {
        List<ColumnDefinition> columns = table.columns();
        Batch rows = createBatch(Lists.transform(columns, ColumnDefinition::type), SAMPLE_ROW_COUNT);
        double scaleFactor = (double) task.replicasByShard().size() * ROWS_PER_FILE / SAMPLE_ROW_COUNT;
        Map<Integer, ColumnStatistics> statisticsByColumnId = new HashMap<>();
        for (int index = 0; index < columns.size(); index++) {
            StatisticsCollector collector =
                    new StatisticsCollector(columns.get(index).type());
            collector.addVector(rows.getColumn(index), SAMPLE_ROW_COUNT);
            statisticsByColumnId.put(columns.get(index).id(), collector.build().scaleCounts(scaleFactor));
        }
        List<TaskReport.ShardFile> files = new ArrayList<>();
        task.replicasByShard()
                .forEach((shard, replicas) -> files.add(new TaskReport.ShardFile(
                        shard, ROWS_PER_FILE, 0, BYTES_PER_FILE, Ints.asList(replicas.workers()), new byte[0])));
        return new TaskReport.Write(files, statisticsByColumnId, 0, null, List.of());
    }

    private static String formatValue(DataType type, int rowIndex) {
        return switch (type.kind()) {
            case BOOLEAN -> Integer.toString(rowIndex % 2);
            case NUMERIC, REAL, DOUBLE -> rowIndex % 100 - 20 + "." + rowIndex * 7919;
            case DATE, TIMESTAMP, TIMESTAMPTZ -> FIRST_DAY.plusDays(rowIndex % 366) + " 03:04:05";
            default -> Integer.toString(rowIndex);
        };
    }
}
