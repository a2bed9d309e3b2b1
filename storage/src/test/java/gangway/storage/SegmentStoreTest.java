package gangway.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import com.google.common.primitives.Longs;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.IntegerKeyFilter;
import gangway.columnar.Interval;
import gangway.columnar.SortBound;
import gangway.columnar.TextHasher;
import gangway.columnar.TextKeyFilter;
import gangway.columnar.ValueDomain;
import gangway.columnar.Vector;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SegmentStoreTest {
    private static final long TABLE_ID = 7;
    private static final int SHARD = 3;
    private static final StoredColumn KEY = new StoredColumn(0, DataType.BIGINT);
    private static final StoredColumn NAME = new StoredColumn(1, DataType.TEXT);

    private static final RowOrder INDEX_FIRST_COLUMN = new RowOrder() {
        @Override
        public int[] orderRows(Batch rows) {
            return null;
        }

        @Override
        public boolean isKeyColumn(int columnIndex) {
            return columnIndex == 0;
        }
    };

    private record Distribution(DataType type, BiFunction<Random, Integer, Object> generator) {}

    private static final List<Distribution> DISTRIBUTIONS = List.of(
            new Distribution(DataType.BOOLEAN, (random, _) -> random.nextBoolean()),
            new Distribution(DataType.BIGINT, (_, _) -> 42L),
            new Distribution(DataType.BIGINT, (random, row) -> row + random.nextLong(3)),
            new Distribution(DataType.BIGINT, (random, _) -> random.nextLong(256) - 100),
            new Distribution(DataType.BIGINT, (random, _) -> random.nextLong(9000)),
            new Distribution(DataType.BIGINT, (random, _) -> random.nextLong(1L << 31)),
            new Distribution(DataType.BIGINT, (random, _) -> random.nextLong()),
            new Distribution(DataType.BIGINT, (random, _) -> Long.MAX_VALUE - random.nextInt(3)),
            new Distribution(DataType.BIGINT, (random, _) -> Long.MIN_VALUE + random.nextInt(3)),
            new Distribution(DataType.BIGINT, (random, _) -> pickValue(random, Long.MIN_VALUE, Long.MAX_VALUE, 0L, 2L)),
            new Distribution(DataType.TIMESTAMP, (random, _) -> random.nextLong(-500, 500) * 1_000_000),
            new Distribution(DataType.DOUBLE, (random, _) -> random.nextGaussian()),
            new Distribution(
                    DataType.DOUBLE,
                    (random, _) -> pickValue(random, 0.0, -0.0, Double.NaN, Double.NEGATIVE_INFINITY, 1.5)),
            new Distribution(DataType.ofNumeric(12, 2), (random, _) -> BigDecimal.valueOf(random.nextInt(999) - 99, 2)),
            new Distribution(
                    DataType.ofNumeric(38, 4),
                    (random, _) -> new BigDecimal(new BigInteger(random.nextInt(66), random), 4)),
            new Distribution(
                    DataType.NUMERIC, (random, _) -> BigDecimal.valueOf(random.nextInt(500), random.nextInt(3))),
            new Distribution(
                    DataType.NUMERIC,
                    (random, _) -> new BigDecimal(
                            new BigInteger(random.nextInt(130), random)
                                    .multiply(BigInteger.valueOf(random.nextInt(-1, 2))),
                            random.nextInt(66))),
            new Distribution(
                    DataType.INTERVAL,
                    (random, _) ->
                            new Interval(random.nextInt(3), random.nextInt(-9, 70), random.nextLong(-1, 2) << 40)),
            new Distribution(DataType.TEXT, (random, _) -> pickValue(random, "", "rail", "road", "\uFFFD", "🚚")),
            new Distribution(DataType.TEXT, (_, row) -> "depot " + row / 10),
            new Distribution(DataType.TEXT, (_, row) -> "WF%08d".formatted(row)),
            new Distribution(DataType.TEXT, (random, _) -> "é".repeat(30) + random.nextInt()));

    @TempDir
    Path directory;

    private SegmentStore store;

    @BeforeEach
    void openStore() throws IOException {
        store = new SegmentStore(directory);
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    static IntStream generateSeeds() {
        return IntStream.range(0, 4 * DISTRIBUTIONS.size());
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void returnsExactlyTheRowsThatPassTheFilters(int seed) throws IOException {
        Random random = new Random(seed);
        List<Distribution> distributions = List.of(
                DISTRIBUTIONS.get(seed % DISTRIBUTIONS.size()),
                DISTRIBUTIONS.get(random.nextInt(DISTRIBUTIONS.size())));
        List<StoredColumn> columns = List.of(
                new StoredColumn(0, distributions.get(0).type()),
                new StoredColumn(1, distributions.get(1).type()));
        int nullPattern = seed / DISTRIBUTIONS.size();
        List<List<Object>> rows = new ArrayList<>();
        for (int rowIndex = 0, rowCount = nullPattern == 3 ? 5 : 5000; rowIndex < rowCount; rowIndex++) {
            List<Object> row = new ArrayList<>();
            for (Distribution distribution : distributions) {
                boolean isNull = nullPattern == 2 ? rowIndex < 2100 : nullPattern > 0 && random.nextInt(4) == 0;
                row.add(isNull ? null : distribution.generator().apply(random, rowIndex));
            }
            rows.add(row);
        }
        writeSegment(1, columns, rows);

        assertThat(scanRows(columns, List.of(), 1)).isEqualTo(rows);
        for (int trial = 0; trial < 30; trial++) {
            List<ColumnFilter> filters = new ArrayList<>();
            Stream<List<Object>> expectedRows = rows.stream();
            for (int remainingCount = 1 + random.nextInt(2); remainingCount > 0; remainingCount--) {
                int columnIndex = random.nextInt(2);
                ValueDomain domain = generateDomain(
                        random,
                        () -> perturbValue(
                                random,
                                Objects.requireNonNullElseGet(
                                        rows.get(random.nextInt(rows.size())).get(columnIndex),
                                        () -> distributions
                                                .get(columnIndex)
                                                .generator()
                                                .apply(random, 0))));
                filters.add(new ColumnFilter(columns.get(columnIndex), domain));
                var predicate = domain.toPredicate();
                expectedRows = expectedRows.filter(row -> predicate.test(row.get(columnIndex)));
            }
            assertThat(scanRows(columns, filters, 1)).as("%s", filters).isEqualTo(expectedRows.toList());
        }
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateIntegerSeeds")
    void keepsEveryRowThatIsInItsKeyFilters(int seed) throws IOException {
        Random random = new Random(seed);
        Distribution distribution = DISTRIBUTIONS.get(seed % DISTRIBUTIONS.size());
        List<StoredColumn> columns = List.of(KEY, new StoredColumn(1, distribution.type()));
        List<List<Object>> rows = IntStream.range(0, 7000)
                .mapToObj(index -> Arrays.asList(
                        (long) index,
                        random.nextInt(9) == 0 ? null : distribution.generator().apply(random, index)))
                .toList();
        int keyInterval = 8 << random.nextInt(5);
        List<List<Object>> keyRows = rows.stream()
                .filter(row -> row.get(1) != null && random.nextInt(keyInterval) == 0)
                .toList();
        writeSegment(1, columns, rows);
        ScanCursor cursor = openCursor(columns, List.of(), 1);
        for (int columnIndex : new int[] {1, 0}) {
            cursor.addKeyFilter(
                    columnIndex,
                    createKeyFilter(keyRows.stream()
                            .mapToLong(row -> (Long) row.get(columnIndex))
                            .toArray()));
        }

        assertThat(readRows(cursor, columns)).containsSubsequence(keyRows).hasSizeLessThan(3 * keyRows.size());
    }

    @Test
    void combinesTheFewMatchesOfManyBlocksInStoredOrder() throws IOException {
        List<StoredColumn> columns = List.of(KEY, NAME, new StoredColumn(2, DataType.BOOLEAN));
        Random random = new Random(1);
        List<List<Object>> rows = IntStream.range(0, 200_000)
                .mapToObj(index -> Arrays.<Object>asList(
                        index % 7 == 0 ? null : random.nextLong(1L << (index / 4000 + 10)),
                        index % 5 == 0 ? null : "WF" + index,
                        index % 1499 == 0 || index / 1000 == 150))
                .toList();
        writeSegment(1, columns, rows);
        ScanCursor cursor =
                openCursor(columns, List.of(new ColumnFilter(columns.get(2), new ValueDomain.AnyOf(List.of(true)))), 1);

        List<List<List<Object>>> batches = new ArrayList<>();
        for (Batch batch = cursor.readBatch(() -> {}); batch != null; batch = cursor.readBatch(() -> {})) {
            if (batches.isEmpty()) {
                assertThat(cursor.getScannedRowCount())
                        .as("rows read for LIMIT 1")
                        .isLessThan(rows.size() / 4);
            }
            batches.add(batch.toRows(getTypes(columns)));
        }

        assertThat(batches).hasSizeLessThan(8);
        assertThat(batches.stream().flatMap(List::stream).toList())
                .isEqualTo(rows.stream().filter(row -> row.get(2).equals(true)).toList());
    }

    @Test
    void boundsTheBytesOfCombinedMatches() throws IOException {
        List<StoredColumn> columns = List.of(KEY, NAME);
        writeSegment(
                1,
                columns,
                LongStream.range(0, 20_000)
                        .mapToObj(index ->
                                List.<Object>of(index % 2048, index % 2048 == 0 ? index + "x".repeat(600_000) : ""))
                        .toList());

        Batch batch = openCursor(columns, List.of(new ColumnFilter(KEY, new ValueDomain.AnyOf(List.of(0L)))), 1)
                .readBatch(() -> {});

        assertThat(batch.rowCount()).isEqualTo(2);
    }

    @Test
    void filtersByManyMembersInABlockThatSpansAllNonNegativeIntegers() throws IOException {
        writeSegment(1, List.of(KEY), List.of(List.of(0L), List.of(4097L), List.of((long) Integer.MAX_VALUE)));
        ValueDomain members = new ValueDomain.AnyOf(
                LongStream.range(0, 20).<Object>mapToObj(value -> value * value).toList());

        assertThat(scanRows(List.of(KEY), List.of(new ColumnFilter(KEY, members)), 1))
                .containsExactly(List.of(0L));
    }

    /** The block stores NULL as 7, which lies in the last range. */
    @Test
    void excludesNullsFromSeveralRanges() throws IOException {
        writeSegment(1, List.of(KEY), List.of(List.of(1L), List.of(3L), List.of(6L), Collections.singletonList(null)));
        ValueDomain ranges = new ValueDomain.AnyRange(
                List.of(new ValueDomain.Range(0L, true, 2L, false), new ValueDomain.Range(5L, true, 9L, false)));

        assertThat(scanRows(List.of(KEY), List.of(new ColumnFilter(KEY, ranges)), 1))
                .containsExactlyInAnyOrder(List.of(1L), List.of(6L));
    }

    /** The long text makes batches start at rows whose fields are not aligned to a byte. */
    @Test
    void readsIntegersOfEveryBitWidth() throws IOException {
        Random random = new Random(1);
        List<StoredColumn> columns = IntStream.rangeClosed(1, 65)
                .mapToObj(id -> id == 1 ? NAME : new StoredColumn(id, DataType.BIGINT))
                .toList();
        List<List<Object>> rows = Stream.generate(() -> IntStream.rangeClosed(0, 64)
                        .<Object>mapToObj(
                                bitCount -> bitCount == 0 ? "x".repeat(1003) : random.nextLong() >>> -bitCount)
                        .toList())
                .limit(2500)
                .toList();
        writeSegment(1, columns, rows);

        assertThat(openCursor(columns, List.of(), 1).readBatch(() -> {}).rowCount())
                .isOdd();
        assertThat(scanRows(columns, List.of(), 1)).isEqualTo(rows);
    }

    static IntStream generateIntegerSeeds() {
        return generateSeeds()
                .filter(seed -> DISTRIBUTIONS
                                .get(seed % DISTRIBUTIONS.size())
                                .generator()
                                .apply(new Random(seed), 0)
                        instanceof Long);
    }

    /** Eight rows for each value give a dictionary. The longer prefix leaves no difference in the first 16 bytes. */
    @ParameterizedTest
    @CsvSource({"é, 1, 1", "é, 8, 1", "invoice-, 1, 1", "invoice-, 8, 1", "a long common prefix, 1, 8"})
    void dropsRowsAndBlocksWithoutATextKey(String prefix, int rowsPerValue, long expectedBlockCount)
            throws IOException {
        List<StoredColumn> columns = List.of(new StoredColumn(0, DataType.TEXT, null));
        List<List<Object>> rows = IntStream.range(0, 8 * RowGroup.BLOCK_ROW_COUNT)
                .mapToObj(index -> Collections.<Object>singletonList(
                        index % 11 == 0 ? null : prefix + (10_000 + index / rowsPerValue)))
                .toList();
        List<List<Object>> keyRows = IntStream.range(4200, 6000)
                .filter(index -> index % 11 != 0 && index / rowsPerValue % 10 == 0)
                .mapToObj(rows::get)
                .toList();
        TextKeyFilter keys = new TextKeyFilter(keyRows.size());
        keys.addKeys(Batch.fromRows(getTypes(columns), keyRows).getColumn(0), keyRows.size(), new TextHasher());
        writeSegment(1, columns, rows);
        ScanCursor cursor = openCursor(columns, List.of(), 1);
        cursor.addKeyFilter(0, keys);

        assertThat(readRows(cursor, columns)).containsSubsequence(keyRows).hasSizeLessThan(3 * keyRows.size());
        assertThat(cursor.getScannedRowCount()).isEqualTo(expectedBlockCount * RowGroup.BLOCK_ROW_COUNT);
    }

    @Test
    void testsFewRowsOfALargeDictionaryAgainstTextKeys() throws IOException {
        List<StoredColumn> columns = List.of(KEY, new StoredColumn(1, DataType.TEXT, null));
        List<List<Object>> rows = LongStream.range(0, 16_000)
                .mapToObj(index -> List.<Object>of(index, "name" + index % 2000))
                .toList();
        TextKeyFilter keys = new TextKeyFilter(10);
        keys.addKeys(Batch.fromRows(getTypes(columns), rows.subList(20, 30)).getColumn(1), 10, new TextHasher());
        writeSegment(1, columns, rows);
        ScanCursor cursor =
                openCursor(columns, List.of(new ColumnFilter(KEY, new ValueDomain.Range(0L, true, 99L, true))), 1);
        cursor.addKeyFilter(1, keys);

        assertThat(readRows(cursor, columns)).isEqualTo(rows.subList(20, 30));
    }

    /** The ids are wider than 32 bits, and their 30 low bits are random. */
    @Test
    void appliesKeyFilterToTheUpperBitsOfSparseIds() throws IOException {
        Random random = new Random(1);
        long[] ids = LongStream.range(-8000, 8000)
                .map(index -> (index << 30) + random.nextInt(1 << 30))
                .toArray();
        writeSegment(
                1, List.of(KEY), Arrays.stream(ids).mapToObj(List::<Object>of).toList());
        long[] keys = {ids[2100], ids[2107], ids[11_000]};
        IntegerKeyFilter filter = new IntegerKeyFilter(keys[0] >> 30 << 30, 30, null, new int[1024]);
        filter.addKeys(keys, keys.length);
        ScanCursor cursor = openCursor(List.of(KEY), List.of(), 1);
        cursor.addKeyFilter(0, filter);

        assertThat(readRows(cursor, List.of(KEY)))
                .isEqualTo(Arrays.stream(keys).mapToObj(List::<Object>of).toList());
        assertThat(cursor.getScannedRowCount()).isEqualTo(2L * RowGroup.BLOCK_ROW_COUNT);
    }

    @Test
    void skipsBlocksWithoutAKeyOfTheKeyFilter() throws IOException {
        writeSegment(
                1,
                List.of(KEY),
                LongStream.range(0, 16_000).mapToObj(List::<Object>of).toList());
        ScanCursor cursor = openCursor(List.of(KEY), List.of(), 1);
        cursor.addKeyFilter(
                0,
                createKeyFilter(LongStream.concat(LongStream.range(0, 50), LongStream.of(11_000))
                        .toArray()));

        assertThat(readRows(cursor, List.of(KEY))).hasSize(51);
        assertThat(cursor.getScannedRowCount()).isEqualTo(2L * RowGroup.BLOCK_ROW_COUNT);
    }

    @ParameterizedTest
    @CsvSource({"false, false, 4", "false, true, 5", "true, false, 5", "true, true, 6"})
    void skipsBlocksAndRowsBeyondTheSortBound(boolean isDescending, boolean isNullsFirst, long expectedBlockCount)
            throws IOException {
        long blockSize = RowGroup.BLOCK_ROW_COUNT;
        List<List<Object>> rows = LongStream.range(0, 8 * blockSize)
                .mapToObj(index ->
                        Collections.<Object>singletonList(index == blockSize || index == 6 * blockSize ? null : index))
                .toList();
        writeSegment(1, List.of(KEY), rows);
        SortBound bound = new SortBound(isDescending, isNullsFirst);
        bound.tightenTo(isDescending ? 4 * blockSize - 1 : 3 * blockSize);
        TableScan scan = openScan(List.of(KEY), List.of(), 1);
        scan.setSortBound(0, bound);

        ScanCursor cursor = scan.openCursor();

        List<List<Object>> scannedRows = readRows(cursor, List.of(KEY));

        assertThat(cursor.getScannedRowCount()).isEqualTo(expectedBlockCount * blockSize);
        assertThat(scannedRows)
                .containsAll(rows.stream()
                        .filter(row -> row.getFirst() instanceof Long value
                                ? (isDescending ? value >= 4 * blockSize - 1 : value <= 3 * blockSize)
                                : isNullsFirst)
                        .toList())
                .doesNotContain(List.of(3 * blockSize + 1));
        assertThat(scannedRows.getFirst()).containsExactly(isDescending ? 7 * blockSize : 0L);
    }

    @Test
    void skipsBlocksThatZoneMapsExclude() throws IOException {
        writeSegment(
                1,
                List.of(KEY),
                LongStream.range(0, 200_000).mapToObj(List::<Object>of).toList());
        ColumnFilter filter = new ColumnFilter(KEY, new ValueDomain.AnyOf(List.of(5L, 150_000L)));
        List<StoredColumn> columns = List.of(KEY, StoredColumn.ROW_INDEX);
        ScanCursor cursor = openCursor(columns, List.of(filter), 1);

        assertThat(readRows(cursor, columns)).containsExactly(List.of(5L, 5L), List.of(150_000L, 150_000L));
        assertThat(cursor.getScannedRowCount()).isEqualTo(2L * RowGroup.BLOCK_ROW_COUNT);
    }

    @Test
    void hidesDeletedRowsOnlyFromVersionsThatIncludeTheDeletion() throws IOException {
        writeSegment(1, List.of(KEY), List.of(List.of(10L), List.of(11L), List.of(12L)));
        writeSegment(2, List.of(KEY), List.of(List.of(20L)), 1);
        writeSegment(3, List.of(KEY), List.of(), 0);
        List<StoredColumn> columns = List.of(KEY, StoredColumn.SHARD, StoredColumn.WRITE_ID, StoredColumn.ROW_INDEX);

        assertThat(scanRows(columns, List.of(), 1, 2, 3))
                .containsExactly(List.of(12L, 3L, 1L, 2L), List.of(20L, 3L, 2L, 0L));
        assertThat(scanRows(List.of(KEY), List.of(), 1, 2)).containsExactly(List.of(10L), List.of(12L), List.of(20L));
    }

    @Test
    void readsTheMissingValueForAColumnAddedLater() throws IOException {
        writeSegment(1, List.of(KEY), List.of(List.of(1L)));
        StoredColumn added = new StoredColumn(5, DataType.TEXT, "default");

        assertThat(scanRows(List.of(KEY, added), List.of(), 1)).containsExactly(List.of(1L, "default"));
        assertThat(scanRows(List.of(KEY), List.of(new ColumnFilter(added, new ValueDomain.OnlyNull())), 1))
                .isEmpty();
    }

    @Test
    void keepsOnlyCommittedSegmentsAfterRestart() throws IOException {
        writeSegment(1, List.of(KEY), List.of(List.of(1L)));
        try (PendingSegment unfinished = store.createSegment(new SegmentId(TABLE_ID, SHARD, 2))) {
            unfinished.appendBytes(new byte[100]);
            closeStore();
            openStore();

            assertThat(directory.toFile().list()).containsExactly("7_3_1.segment");
        }
        assertThat(store.listSegments()).containsExactly(new SegmentId(TABLE_ID, SHARD, 1));
        assertThatThrownBy(() -> scanRows(List.of(KEY), List.of(), 1, 2))
                .hasMessage("cannot read write 2 in shard 3 of table 7: its file is missing");
    }

    @Test
    void detectsDamageToAnyByteAndTruncationAtAnyLength() throws IOException {
        List<StoredColumn> columns = List.of(KEY, NAME, new StoredColumn(2, DataType.NUMERIC));
        writeSegment(1, columns, List.of(List.of(1L, "road", BigDecimal.TEN), Arrays.asList(900L, "sea", null)), 4);
        Path file = directory.resolve("7_3_1.segment");
        byte[] original = Files.readAllBytes(file);

        for (int offset = 0; offset < original.length; offset++) {
            byte[] flipped = original.clone();
            flipped[offset] ^= (byte) (1 << (offset % 8));
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(original, offset))) {
                store.close();
                Files.write(file, damaged);
                assertThatThrownBy(() -> scanRows(columns, List.of(), 1), "offset %s", offset)
                        .isInstanceOf(UnreadableSegmentException.class);
            }
        }
    }

    @Test
    void detectsDamageToASegmentThatIsAlreadyOpen() throws IOException {
        writeSegment(1, List.of(KEY), List.of(List.of(1L), List.of(2L)));
        assertThat(scanRows(List.of(KEY), List.of(), 1)).hasSize(2);

        Files.write(directory.resolve("7_3_1.segment"), new byte[] {9}, StandardOpenOption.WRITE);

        assertThatThrownBy(() -> scanRows(List.of(KEY), List.of(), 1)).hasMessageContaining("checksum mismatch");
    }

    @Test
    void refusesToCommitACopyWithANewerFormatVersion() throws IOException {
        writeSegment(1, List.of(KEY), List.of(List.of(1L)));
        SegmentId id = new SegmentId(TABLE_ID, SHARD, 1);
        byte[] bytes = store.readBytes(id, 0, Integer.MAX_VALUE);
        bytes[bytes.length - Integer.BYTES - 1] = 99;

        try (PendingSegment copy = store.createSegment(id)) {
            copy.appendBytes(bytes);
            assertThatThrownBy(copy::commit)
                    .hasMessageEndingWith("its format version is 99, but this release reads versions 1 to 3");
        }
        assertThat(scanRows(List.of(KEY), List.of(), 1)).containsExactly(List.of(1L));
    }

    @Test
    void ignoresTheBytesOfNullTextRows() throws IOException {
        boolean[] nulls = new boolean[3000];
        List<List<Object>> rows = new ArrayList<>();
        for (int rowIndex = 0; rowIndex < nulls.length; rowIndex++) {
            rows.add(List.of("pallet " + rowIndex));
            nulls[rowIndex] = rowIndex % 3 == 0;
        }
        List<DataType> types = List.of(DataType.TEXT);
        Batch batch = new Batch(
                nulls.length,
                new Vector[] {Batch.fromRows(types, rows).getColumn(0).withNulls(nulls)});

        writeBatch(1, List.of(NAME), batch);

        assertThat(scanRows(List.of(NAME), List.of(), 1)).isEqualTo(batch.toRows(types));
    }

    @Test
    void boundsTheBytesOfABatchAndVerifiesEachPartOfABlock() throws IOException {
        List<List<Object>> rows = IntStream.range(0, 500)
                .mapToObj(
                        index -> Collections.<Object>singletonList(index % 7 == 0 ? null : index + "x".repeat(20_000)))
                .toList();
        writeSegment(1, List.of(NAME), rows);

        assertThat(openCursor(List.of(NAME), List.of(), 1).readBatch(() -> {}).rowCount())
                .isBetween(50, 70);
        assertThat(scanRows(List.of(NAME), List.of(), 1)).isEqualTo(rows);

        try (FileChannel file = FileChannel.open(directory.resolve("7_3_1.segment"), StandardOpenOption.WRITE)) {
            file.write(ByteBuffer.wrap(new byte[] {'y', 'y'}), file.size() / 2);
        }
        assertThatThrownBy(() -> scanRows(List.of(NAME), List.of(), 1)).hasMessageContaining("checksum mismatch");
    }

    @Test
    void readsMoreSegmentsThanItMayMap() throws IOException {
        Semaphore mappingPermits = new Semaphore(1);
        store = new SegmentStore(directory, mappingPermits, 0);
        writeSegment(1, List.of(KEY), List.of(List.of(10L)));
        writeSegment(2, List.of(KEY), List.of(List.of(20L), List.of(21L)));

        assertThat(scanRows(List.of(KEY), List.of(), 1, 2)).containsExactly(List.of(10L), List.of(20L), List.of(21L));
        assertThat(mappingPermits.availablePermits()).isZero();

        ScanCursor unmappedCursor = openCursor(List.of(KEY), List.of(), 2);
        store.deleteSegment(new SegmentId(TABLE_ID, SHARD, 1));
        store.deleteSegment(new SegmentId(TABLE_ID, SHARD, 2));
        assertThat(mappingPermits.availablePermits()).isOne();
        assertThatThrownBy(() -> readRows(unmappedCursor, List.of(KEY))).isInstanceOf(UnreadableSegmentException.class);
    }

    /** Version 0.1.0 wrote the numbers 0 to 1099 as text, and kept the bytes of the one row that is NULL. */
    @Test
    void refusesReleasedBlockOnlyIfItsValuesAreShifted() throws IOException {
        installResource(new SegmentId(TABLE_ID, SHARD, 1), "0.1.0-null-last.segment");
        installResource(new SegmentId(TABLE_ID, SHARD, 2), "0.1.0-null-first.segment");

        assertThat(scanRows(List.of(NAME), List.of(), 1)).hasSize(1100).endsWith(List.of("1098"), Arrays.asList((Object)
                null));
        assertThatThrownBy(() -> scanRows(List.of(NAME), List.of(), 2)).hasMessageContaining("shifted its values");
    }

    /** The first block holds text that was already shifted when 0.1.0 copied it, so only later blocks show damage. */
    @Test
    void refusesEveryBlockOfAColumnWithShiftedValues() throws IOException {
        SegmentId id = new SegmentId(4294967297L, 0, 180);
        installResource(id, "0.1.0-compacted-twice.segment");
        StoredColumn key = new StoredColumn(0, DataType.INTEGER);
        StoredColumn text = new StoredColumn(1, DataType.TEXT);
        List<ShardVersion> shards = List.of(new ShardVersion(0, new long[] {180}));
        List<ColumnFilter> filters = List.of(new ColumnFilter(key, new ValueDomain.Range(0L, true, 50L, true)));

        assertThat(readRows(
                        store.openScan(id.tableId(), shards, List.of(key), filters)
                                .openCursor(),
                        List.of(key)))
                .isNotEmpty();
        assertThatThrownBy(() -> readRows(
                        store.openScan(id.tableId(), shards, List.of(text), filters)
                                .openCursor(),
                        List.of(text)))
                .hasMessageContaining("shifted its values");
    }

    /** Stores the numbers 0 to 1099 as a copy has them if 0.1.0 kept the bytes of a NULL in the first row. */
    @Test
    @ExpectedToFail(value = "KQ4: a copy of shifted text is a valid segment", withExceptions = AssertionError.class)
    void refusesCopyOfShiftedValues() throws IOException {
        String payload = IntStream.range(0, 1100).mapToObj(Integer::toString).collect(Collectors.joining());
        List<List<Object>> rows = new ArrayList<>(List.of(Arrays.asList(0L, null)));
        for (int key = 1, offset = 0; key < 1100; key++) {
            String shifted =
                    payload.substring(offset, offset + Integer.toString(key).length());
            rows.add(List.of((long) key, shifted));
            offset += shifted.length();
        }
        writeSegment(1, List.of(KEY, NAME), rows);

        assertThatThrownBy(() -> scanRows(List.of(NAME), List.of(), 1)).hasMessageContaining("shifted its values");
    }

    private void installResource(SegmentId id, String name) throws IOException {
        try (PendingSegment segment = store.createSegment(id)) {
            segment.appendBytes(Resources.toByteArray(Resources.getResource(getClass(), name)));
            segment.commit();
        }
    }

    private static Object pickValue(Random random, Object... values) {
        return values[random.nextInt(values.length)];
    }

    /** Returns {@code value} or a close neighbour, which the column may be unable to hold. */
    private static Object perturbValue(Random random, Object value) {
        if (random.nextBoolean()) {
            return value;
        }
        return switch (value) {
            case Long number -> number + random.nextInt(3) - 1;
            case BigDecimal number ->
                number.add(new BigDecimal((String) pickValue(random, "0.00001", "1e30", "-1e30")));
            case String string -> string + "!";
            default -> value;
        };
    }

    private static ValueDomain generateDomain(Random random, Supplier<Object> values) {
        return switch (random.nextInt(5)) {
            case 0 -> new ValueDomain.OnlyNull();
            case 1, 2 ->
                new ValueDomain.AnyOf(
                        Stream.generate(values).limit(1L << random.nextInt(8)).toList());
            default ->
                new ValueDomain.Range(
                        random.nextInt(3) == 0 ? null : values.get(),
                        random.nextBoolean(),
                        random.nextInt(3) == 0 ? null : values.get(),
                        random.nextBoolean());
        };
    }

    /** Writes {@code rows}, and deletes the rows of write 1 at {@code deletedRowIndexes}. */
    private void writeSegment(
            long writeId, List<StoredColumn> columns, List<List<Object>> rows, int... deletedRowIndexes)
            throws IOException {
        writeBatch(writeId, columns, Batch.fromRows(getTypes(columns), rows), deletedRowIndexes);
    }

    private void writeBatch(long writeId, List<StoredColumn> columns, Batch batch, int... deletedRowIndexes)
            throws IOException {
        SegmentId id = new SegmentId(TABLE_ID, SHARD, writeId);
        List<byte[]> pieces = new ArrayList<>();
        SegmentEncoder encoder = new SegmentEncoder(id, columns, INDEX_FIRST_COLUMN, pieces::add);
        encoder.appendRows(batch, IntStream.range(0, batch.rowCount()).toArray(), 0, batch.rowCount());
        for (int rowIndex : deletedRowIndexes) {
            encoder.deleteRow(1, rowIndex);
        }
        encoder.finishSegment();
        try (PendingSegment segment = store.createSegment(id)) {
            for (byte[] piece : pieces) {
                segment.appendBytes(piece);
            }
            segment.commit();
        }
    }

    private ScanCursor openCursor(List<StoredColumn> columns, List<ColumnFilter> filters, long... writeIds) {
        return openScan(columns, filters, writeIds).openCursor();
    }

    private TableScan openScan(List<StoredColumn> columns, List<ColumnFilter> filters, long... writeIds) {
        return store.openScan(TABLE_ID, List.of(new ShardVersion(SHARD, writeIds)), columns, filters);
    }

    private List<List<Object>> scanRows(List<StoredColumn> columns, List<ColumnFilter> filters, long... writeIds) {
        return readRows(openCursor(columns, filters, writeIds), columns);
    }

    private static List<List<Object>> readRows(ScanCursor cursor, List<StoredColumn> columns) {
        List<List<Object>> rows = new ArrayList<>();
        for (Batch batch = cursor.readBatch(() -> {}); batch != null; batch = cursor.readBatch(() -> {})) {
            rows.addAll(batch.toRows(getTypes(columns)));
        }
        return rows;
    }

    private static List<DataType> getTypes(List<StoredColumn> columns) {
        return columns.stream().map(StoredColumn::type).toList();
    }

    private static IntegerKeyFilter createKeyFilter(long[] keys) {
        IntegerKeyFilter filter = new IntegerKeyFilter(Longs.min(keys), Longs.max(keys), keys.length);
        filter.addKeys(keys, keys.length);
        return filter;
    }
}
