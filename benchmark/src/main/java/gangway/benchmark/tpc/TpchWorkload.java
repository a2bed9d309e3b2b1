package gangway.benchmark.tpc;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import gangway.benchmark.GeneratedTable;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** The 8 tables and 22 queries of TPC-H, with the parameters of its validation run. */
public record TpchWorkload(double scaleFactor) implements TpcWorkload {
    private static final int QUERY_COUNT = 22;
    private static final Pattern VIEW = Pattern.compile("(?s)CREATE OR REPLACE VIEW (\\w+) AS(.*?);");

    @Override
    public List<GeneratedTable> defineTables(int shardCount) {
        return TpchTable.getTables().stream()
                .map(table -> defineTable(table, shardCount))
                .toList();
    }

    @Override
    public List<TpcQuery> createQueries(Connection reference) throws IOException {
        List<TpcQuery> queries = new ArrayList<>();
        for (int number = 1; number <= QUERY_COUNT; number++) {
            String sql = VIEW.matcher(TpcWorkload.readSql("io/trino/tpch/queries/q" + number + ".sql"))
                    .replaceFirst("WITH $1 AS ($2)")
                    .replace(";", "");
            // The specification divides the threshold of query 11 by the scale factor. Otherwise no row reaches it.
            queries.add(new TpcQuery(
                    "q" + number, sql.replace("* 0.0001", String.format(Locale.ROOT, "* %.8f", 0.0001 / scaleFactor))));
        }
        return queries;
    }

    private GeneratedTable defineTable(TpchTable<?> table, int shardCount) {
        boolean isFixedSize = Set.of("nation", "region").contains(table.getTableName());
        int partCount = isFixedSize
                ? 1
                : (int) Math.ceil(scaleFactor * (table.getTableName().equals("lineitem") ? 3 : 0.5));
        int columnCount = table.getColumns().size();
        return new GeneratedTable(
                table.getTableName(),
                table.getColumns().stream().map(TpchWorkload::defineColumn).collect(joining(", ")),
                TpcWorkload.formatDistribution(
                        isFixedSize ? null : table.getColumns().getFirst().getColumnName(), shardCount),
                partCount,
                (partIndex, output) -> {
                    for (TpchEntity row : table.createGenerator(scaleFactor, partIndex + 1, partCount)) {
                        TpcWorkload.writeRow(
                                Iterables.limit(Splitter.on('|').split(row.toLine()), columnCount), output);
                    }
                });
    }

    private static String defineColumn(TpchColumn<?> column) {
        String type = switch (column.getType().getBase()) {
            case IDENTIFIER -> "bigint";
            case INTEGER -> "integer";
            case DATE -> "date";
            case DOUBLE -> "decimal(15,2)";
            case VARCHAR -> "varchar(" + column.getType().getPrecision().orElseThrow() + ")";
        };
        return column.getColumnName() + " " + type + " NOT NULL";
    }
}
