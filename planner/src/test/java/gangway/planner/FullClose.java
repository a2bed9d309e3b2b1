package gangway.planner;

import static java.lang.Double.parseDouble;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.io.Resources;
import gangway.columnar.ColumnStatistics;
import gangway.columnar.DataType;
import gangway.columnar.FrequentValues;
import gangway.columnar.KeyHash;
import gangway.columnar.TypeKind;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.HotKeyMap;
import gangway.plan.catalog.Spread;
import gangway.plan.catalog.TableDefinition;
import gangway.planner.spread.HotKeyMapBuilder;
import gangway.planner.spread.KeyCounts;
import gangway.planner.spread.SpreadPolicy;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The tables and queries of the full close, for a cluster of any size. */
final class FullClose {
    private static final Splitter WORD_SPLITTER = Splitter.on(' ').omitEmptyStrings();
    private static final int FREQUENT_VALUE_COUNT = 8;
    private static final int COUNTED_KEY_COUNT = 1000;
    private static final int WORKERS_PER_HOST = 8;

    /** The columns on which tables with the same key are also joined. */
    private static final Set<String> JOINED_COLUMNS = Set.of("consignment_id", "invoice_id");

    /** {@code width} is the class of the template: medium, wide or giant. */
    record Query(String template, String width, String sql) {}

    private FullClose() {}

    static List<Query> readQueries() throws IOException {
        return readParagraphs("full_close_queries.sql").stream()
                .map(lines -> {
                    List<String> header = WORD_SPLITTER.splitToList(lines.getFirst());
                    return new Query(header.get(1), header.get(2), String.join(" ", lines.subList(1, lines.size())));
                })
                .toList();
    }

    /** Returns one-core workers, whose shards have the rows that the keys' hashes would give them. */
    static FakeCatalog createCatalog(int workerCount, double scale, boolean spreadsHotKeys) throws IOException {
        FakeCatalog catalog = new FakeCatalog(workerCount, /* coreCount= */ 1);
        catalog.setHostCount(Math.ceilDiv(workerCount, WORKERS_PER_HOST));
        ListMultimap<String, KeyCounts> countsByKeyName = ArrayListMultimap.create();
        for (List<String> lines : readParagraphs("full_close_tables.txt")) {
            List<List<String>> words = Lists.transform(lines, WORD_SPLITTER::splitToList);
            KeyCounts counts = addTable(catalog, words.getFirst(), words.subList(1, words.size()), scale);
            if (counts != null && spreadsHotKeys) {
                countsByKeyName.put(words.getFirst().getLast(), counts);
            }
        }
        Multimaps.asMap(countsByKeyName).values().forEach(tables -> spreadHotKeys(catalog, tables));
        return catalog;
    }

    private static void spreadHotKeys(FakeCatalog catalog, List<KeyCounts> tables) {
        if (tables.stream().noneMatch(counts -> SpreadPolicy.isSkewed(counts.shardRowCounts()))) {
            return;
        }
        HotKeyMap hotKeys = HotKeyMapBuilder.buildMap(tables);
        for (KeyCounts counts : tables) {
            TableDefinition table = counts.table();
            int columnId = Iterables.find(
                            table.columns(),
                            column -> JOINED_COLUMNS.contains(column.name()),
                            table.columns().getLast())
                    .id();
            catalog.setDistribution(
                    table.name().name(),
                    ((Distribution.Hashed) table.distribution())
                            .withSpread(new Spread(Spread.Mode.AUTOMATIC, columnId, hotKeys)));
            double[] rowCounts = counts.predictShardRowCounts(hotKeys);
            for (int shard = 0; shard < rowCounts.length; shard++) {
                catalog.setShardRowCount(table.name().name(), shard, Math.round(rowCounts[shard]));
            }
        }
    }

    /** Returns the counts of the table's keys, or null unless they are skewed. */
    private static @Nullable KeyCounts addTable(
            FakeCatalog catalog, List<String> header, List<List<String>> columns, double scale) {
        String name = header.getFirst();
        long rowCount = parseCount(header.get(1), scale);
        int workerCount = catalog.getLiveWorkers().length;
        int keyIndex = Lists.transform(columns, List::getFirst).indexOf(header.getLast());
        Distribution distribution = keyIndex < 0
                ? new Distribution.Replicated()
                : new Distribution.Hashed(
                        List.of(keyIndex), Math.max(4, workerCount / Integer.parseInt(header.get(2))));
        int shardCount = catalog.addTable(
                        name,
                        distribution,
                        rowCount,
                        columns.stream()
                                .map(column -> new FakeCatalog.Column(column.getFirst(), parseType(column.get(1)), 1))
                                .toArray(FakeCatalog.Column[]::new))
                .getShardCount();
        for (int index = 0; index < columns.size(); index++) {
            catalog.setColumnStatistics(name, index, parseStatistics(columns.get(index), rowCount, scale));
        }
        for (int shard = 0; shard < shardCount && keyIndex >= 0; shard++) {
            int first = shard * workerCount / shardCount;
            catalog.setReplicas(name, shard, first, (first + 1) % workerCount, (first + 2) % workerCount);
        }
        if (keyIndex < 0 || parseDouble(columns.get(keyIndex).getLast()) == 0) {
            return null;
        }
        List<String> key = columns.get(keyIndex);
        long keyCount = parseCount(key.get(2), scale);
        double[] rowCounts = new double[shardCount];
        Map<Long, Spread.KeyDescription> keysByHash = new HashMap<>();
        for (long rank = 1; rank <= keyCount; rank++) {
            long keyHash = hashKey(key.getFirst(), rank);
            double keyRowCount = (double) rowCount * Math.log1p(1.0 / (double) rank) / Math.log1p((double) keyCount);
            rowCounts[KeyHash.getPartition(keyHash, shardCount)] += keyRowCount;
            if (rank <= COUNTED_KEY_COUNT) {
                keysByHash.put(keyHash, new Spread.KeyDescription("rank " + rank, Math.round(keyRowCount)));
            }
        }
        long[] shardRowCounts = Arrays.stream(rowCounts).mapToLong(Math::round).toArray();
        for (int shard = 0; shard < shardCount; shard++) {
            catalog.setShardRowCount(name, shard, shardRowCounts[shard]);
        }
        return new KeyCounts(catalog.getTable(name), shardRowCounts, keysByHash);
    }

    private static ColumnStatistics parseStatistics(List<String> column, long rowCount, double scale) {
        long nullCount = Math.round(parseDouble(column.get(6)) * (double) rowCount);
        double topRowCount = parseDouble(column.get(7)) * (double) rowCount;
        return new ColumnStatistics(
                nullCount,
                (rowCount - nullCount) * Long.parseLong(column.get(5)),
                parseDouble(column.get(3)),
                parseDouble(column.get(4)),
                createSketch(parseCount(column.get(2), scale)),
                new FrequentValues(IntStream.rangeClosed(1, topRowCount > 0 ? FREQUENT_VALUE_COUNT : 0)
                        .mapToObj(rank -> new FrequentValues.Entry(
                                hashKey(column.getFirst(), rank),
                                Math.round(topRowCount * Math.log1p(1.0 / rank) / Math.log(2))))
                        .toList()));
    }

    /** Gives the registers the quantiles of their distribution, which spares hashing millions of values. */
    private static byte[] createSketch(long distinctCount) {
        byte[] registers = ColumnStatistics.EMPTY.distinctSketch().clone();
        for (int index = 0; index < registers.length; index++) {
            double quantile = (index + 0.5) / registers.length;
            double rank = Math.log((double) distinctCount / registers.length / -Math.log(quantile)) / Math.log(2);
            registers[index] = (byte) Math.max(0, Math.ceil(rank));
        }
        return registers;
    }

    private static long hashKey(String columnName, long rank) {
        return KeyHash.hashLong(((long) columnName.hashCode() << Integer.SIZE) + rank);
    }

    private static DataType parseType(String name) {
        return name.equals("NUMERIC") ? DataType.ofNumeric(14, 2) : DataType.of(TypeKind.valueOf(name));
    }

    private static long parseCount(String word, double scale) {
        return Math.round(parseDouble(word.replace("*", "")) * (word.endsWith("*") ? scale : 1));
    }

    /** Returns the lines of each paragraph except the first, which describes the file. */
    private static List<List<String>> readParagraphs(String resourceName) throws IOException {
        return Splitter.on("\n\n")
                .splitToStream(Resources.toString(Resources.getResource(resourceName), UTF_8))
                .skip(1)
                .map(paragraph -> paragraph.lines().toList())
                .toList();
    }
}
