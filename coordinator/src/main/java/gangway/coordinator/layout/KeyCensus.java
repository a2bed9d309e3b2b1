package gangway.coordinator.layout;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import gangway.columnar.KeyHash;
import gangway.control.catalog.Catalog;
import gangway.coordinator.pgcatalog.Identifiers;
import gangway.plan.catalog.Spread;
import gangway.plan.catalog.TableDefinition;
import gangway.planner.spread.KeyCounts;
import gangway.sql.syntax.SqlText;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The query that counts the rows of a hashed table's most frequent keys, of which the statistics know too few. */
public record KeyCensus(Catalog catalog, TableDefinition table) {
    private static final int MAX_KEY_COUNT = 2048;
    private static final int MAX_TEXT_LENGTH = 100;

    /** A key that has been hot is still counted down to this fraction of the size at which it became so. */
    private static final double MIN_SIZE_FRACTION = 0.125;

    static long[] countShardRows(Catalog catalog, TableDefinition table) {
        return IntStream.range(0, table.getShardCount())
                .mapToLong(shard -> catalog.getShardRowCount(table.id(), shard))
                .toArray();
    }

    public String createSql() {
        List<String> keys = Lists.transform(
                table.getDistributionColumnIndexes(),
                index -> SqlText.quoteIdentifier(table.columns().get(index).name()));
        String text = keys.size() == 1
                ? keys.getFirst() + "::text"
                : keys.stream()
                        .map("coalesce(%s::text, 'NULL')"::formatted)
                        .collect(Collectors.joining(" || ', ' || ", "'(' || ", " || ')'"));
        long minRowCount = (long) (MIN_SIZE_FRACTION
                * KeyCounts.MIN_HOT_KEY_SIZE
                * (double) catalog.getRowCount(table.id())
                / table.getShardCount());
        return "SELECT count(*), left(%1$s, %2$s), %3$s FROM %4$s GROUP BY %3$s HAVING count(*) >= %5$s ORDER BY 1 DESC LIMIT %6$s"
                .formatted(
                        text,
                        MAX_TEXT_LENGTH,
                        String.join(", ", keys),
                        Identifiers.quoteName(table.name()),
                        minRowCount,
                        MAX_KEY_COUNT);
    }

    /** Interprets the result of {@link #createSql}. */
    public KeyCounts readRows(List<List<@Nullable Object>> rows) {
        Map<Long, Spread.KeyDescription> descriptionsByKeyHash = new HashMap<>();
        for (List<@Nullable Object> row : rows) {
            long keyHash = 0;
            for (Object value : row.subList(2, row.size())) {
                keyHash = KeyHash.combineHashes(keyHash, KeyHash.hashValue(value));
            }
            descriptionsByKeyHash.putIfAbsent(
                    keyHash, new Spread.KeyDescription((String) row.get(1), (Long) requireNonNull(row.getFirst())));
        }
        return new KeyCounts(table, countShardRows(catalog, table), descriptionsByKeyHash);
    }
}
