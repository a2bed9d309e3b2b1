package gangway.tests.sql;

import com.google.common.collect.Lists;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Small tables with NULLs, duplicates, skewed keys and empty shards. The seed decides their rows and distribution. */
final class RandomTables {
    private record Column(String name, String sqlType, ValueType type) {}

    private static final List<Column> COLUMNS = List.of(
            new Column("k", "integer", ValueType.INTEGER),
            new Column("i", "integer", ValueType.INTEGER),
            new Column("j", "bigint", ValueType.INTEGER),
            new Column("n", "numeric(10,2)", ValueType.NUMERIC),
            new Column("m", "numeric", ValueType.NUMERIC),
            new Column("f", "double precision", ValueType.FLOAT),
            new Column("t", "text", ValueType.TEXT),
            new Column("v", "varchar(200)", ValueType.TEXT),
            new Column("d", "date", ValueType.DATE),
            new Column("s", "timestamp", ValueType.TIMESTAMP),
            new Column("b", "boolean", ValueType.BOOLEAN));
    private static final List<Integer> ROW_COUNTS = List.of(0, 1, 5, 8, 9, 12, 14, 17, 20, 30);

    private RandomTables() {}

    static String pickTable(RandomChoices choices) {
        return "t" + choices.drawInteger(0, ROW_COUNTS.size() - 1);
    }

    static List<TypedSql> listColumns(String alias) {
        return COLUMNS.stream()
                .map(column -> new TypedSql(alias + "." + column.name, column.type))
                .toList();
    }

    /** Creates the same rows on any server. Only Gangway accepts the clauses that {@code isDistributed} adds. */
    static void createTables(Connection connection, long seed, boolean isDistributed) {
        RandomChoices choices = new RandomChoices(seed);
        String columns = COLUMNS.stream()
                .map(column -> column.name + " " + column.sqlType)
                .collect(Collectors.joining(", "));
        List<String> statements = new ArrayList<>();
        for (int index = 0; index < ROW_COUNTS.size(); index++) {
            String layout = drawLayout(choices);
            statements.add("CREATE TABLE t%s (%s) %s".formatted(index, columns, isDistributed ? layout : ""));
            List<String> rows = Stream.generate(() -> drawRow(choices))
                    .limit(ROW_COUNTS.get(index))
                    .toList();
            for (List<String> batch : Lists.partition(rows, 16)) {
                statements.add("INSERT INTO t%s VALUES %s".formatted(index, String.join(", ", batch)));
            }
        }
        statements.forEach(sql -> QueryOutcome.requireSuccess(connection, sql));
    }

    private static String drawLayout(RandomChoices choices) {
        if (choices.drawBoolean(25)) {
            return choices.pickOne("", "WITH (shards = 3)", "DISTRIBUTED REPLICATED", "DISTRIBUTED REPLICATED");
        }
        return "WITH (shards = %s) DISTRIBUTED BY (%s)"
                .formatted(
                        choices.pickOne("1", "2", "4", "4", "4", "7", "16"),
                        choices.pickOne("k", "k", "k", "k", "j", "t", "n", "f", "d", "k, i"));
    }

    private static String drawRow(RandomChoices choices) {
        return COLUMNS.stream()
                .map(column -> choices.drawBoolean(15) ? "NULL" : column.type.drawLiteral(choices))
                .collect(Collectors.joining(", ", "(", ")"));
    }
}
