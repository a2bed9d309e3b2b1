package gangway.benchmark.tpc;

import static java.util.stream.Collectors.joining;

import gangway.benchmark.GeneratedTable;
import gangway.benchmark.QueryResult;
import io.trino.tpcds.Results;
import io.trino.tpcds.Session;
import io.trino.tpcds.Table;
import io.trino.tpcds.column.Column;
import io.trino.tpcds.column.ColumnType;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;

/**
 * The 24 tables and 99 query templates of TPC-DS. Four templates have two queries each.
 *
 * @param maxDrawCount how often the parameters of a template may be drawn to find an answer that is not empty
 */
public record TpcdsWorkload(double scaleFactor, long seed, int maxDrawCount) implements TpcWorkload {
    private static final int TEMPLATE_COUNT = 99;

    /** Counts the generator's rows, each of which is a whole order in a sales table. */
    private static final int PART_ROW_COUNT = 100_000;

    @Override
    public List<GeneratedTable> defineTables(int shardCount) {
        return Table.getBaseTables().stream()
                .filter(table -> table != Table.DBGEN_VERSION)
                .map(table -> defineTable(table, shardCount))
                .toList();
    }

    @Override
    public List<TpcQuery> createQueries(Connection reference) throws IOException, SQLException {
        TpcdsDistributions distributions = new TpcdsDistributions(reference);
        List<TpcQuery> queries = new ArrayList<>();
        for (int number = 1; number <= TEMPLATE_COUNT; number++) {
            TpcdsTemplate template = new TpcdsTemplate(
                    TpcWorkload.readSql("query_templates/query" + number + ".tpl"),
                    distributions,
                    new SplittableRandom(seed * TEMPLATE_COUNT + number));
            List<String> statements = drawStatements(template, reference);
            for (int index = 0; index < statements.size(); index++) {
                queries.add(new TpcQuery(
                        "q" + number + (statements.size() == 1 ? "" : Character.toString('a' + index)),
                        statements.get(index)));
            }
        }
        return queries;
    }

    private List<String> drawStatements(TpcdsTemplate template, Connection reference) throws SQLException {
        for (int drawCount = 1; ; drawCount++) {
            List<String> statements = template.drawStatements().stream()
                    .map(TpcdsDialect::translateQuery)
                    .toList();
            if (drawCount == maxDrawCount || statements.stream().allMatch(sql -> hasUsableAnswer(sql, reference))) {
                return statements;
            }
        }
    }

    /** DuckDB's result of a division by zero is not finite, whereas PostgreSQL raises an error. */
    private static boolean hasUsableAnswer(String sql, Connection reference) {
        QueryResult answer;
        try {
            answer = QueryResult.executeQuery(reference, sql);
        } catch (SQLException _) {
            return false; // A few choices in the templates name columns that do not exist.
        }
        List<Object> values = answer.rows().stream()
                .<Object>flatMap(row -> row.stream().filter(Objects::nonNull))
                .toList();
        return values.stream().anyMatch(value -> !(value instanceof Number number) || number.doubleValue() != 0)
                && values.stream().noneMatch(value -> value instanceof Double number && !Double.isFinite(number));
    }

    /** Fact tables are distributed by item, the tables of customers by their own keys, and the others are replicated. */
    private GeneratedTable defineTable(Table table, int shardCount) {
        Session session = Session.getDefaultSession().withScale(scaleFactor).withTable(table);
        long rowCount = session.getScaling().getRowCount(table.isChild() ? table.getParent() : table);
        int partCount = (int) Math.ceilDiv(rowCount, PART_ROW_COUNT * (table.isChild() || table.hasChild() ? 1L : 10L));
        List<String> columnNames =
                Arrays.stream(table.getColumns()).map(Column::getName).toList();
        String keyColumn = table.getName().startsWith("customer")
                ? columnNames.getFirst()
                : columnNames.stream()
                        .filter(name -> name.matches("\\w{2,3}_item_sk"))
                        .findFirst()
                        .orElse(null);
        return new GeneratedTable(
                table.getName(),
                Arrays.stream(table.getColumns())
                        .map(TpcdsWorkload::defineColumn)
                        .collect(joining(", ")),
                TpcWorkload.formatDistribution(keyColumn, shardCount),
                partCount,
                (partIndex, output) -> {
                    for (List<List<String>> rows : Results.constructResults(
                            table,
                            rowCount * partIndex / partCount + 1,
                            rowCount * (partIndex + 1) / partCount,
                            session)) {
                        TpcWorkload.writeRow(rows.getFirst(), output);
                    }
                });
    }

    private static String defineColumn(Column column) {
        ColumnType type = column.getType();
        return column.getName() + " "
                + switch (type.getBase()) {
                    case IDENTIFIER -> "bigint";
                    case INTEGER -> "integer";
                    case DATE -> "date";
                    case TIME -> "time";
                    case DECIMAL ->
                        "decimal(%s,%s)"
                                .formatted(
                                        type.getPrecision().orElseThrow(),
                                        type.getScale().orElseThrow());
                    case CHAR, VARCHAR ->
                        "varchar(%s)".formatted(type.getPrecision().orElseThrow());
                };
    }
}
