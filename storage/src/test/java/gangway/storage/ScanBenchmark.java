package gangway.storage;

import gangway.columnar.Batch;
import gangway.columnar.BatchBuilder;
import gangway.columnar.DataType;
import gangway.columnar.ValueDomain;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Prints the nanoseconds per row of one thread's scans over a table that exceeds the CPU caches. The argument is an empty directory. */
final class ScanBenchmark {
    private static final int SEGMENT_COUNT = 128;
    private static final int ROWS_PER_SEGMENT = RowGroup.MAX_BLOCK_COUNT * RowGroup.BLOCK_ROW_COUNT;
    private static final int ROUND_COUNT = 12;
    private static final StoredColumn ID = new StoredColumn(0, DataType.BIGINT);
    private static final StoredColumn DAY = new StoredColumn(1, DataType.DATE);
    private static final StoredColumn AMOUNT = new StoredColumn(2, DataType.BIGINT);
    private static final StoredColumn CURRENCY = new StoredColumn(3, DataType.TEXT);
    private static final StoredColumn REMARK = new StoredColumn(4, DataType.TEXT);
    private static final List<StoredColumn> COLUMNS = List.of(ID, DAY, AMOUNT, CURRENCY, REMARK);
    private static final List<Object> CURRENCIES = List.of("CHF", "EUR", "GBP", "USD");

    private record Scan(String name, List<StoredColumn> columns, List<ColumnFilter> filters) {}

    private ScanBenchmark() {}

    static void main(String[] arguments) throws IOException {
        ColumnFilter oneCurrency = new ColumnFilter(CURRENCY, new ValueDomain.AnyOf(CURRENCIES.subList(1, 2)));
        ColumnFilter smallAmount = new ColumnFilter(AMOUNT, new ValueDomain.Range(null, false, 2000L, false));
        List<Scan> scans = List.of(
                new Scan("narrow", List.of(DAY, AMOUNT, CURRENCY), List.of()),
                new Scan("wide", List.of(ID), List.of()),
                new Scan("quarter", List.of(ID, DAY, AMOUNT), List.of(oneCurrency)),
                new Scan("text", List.of(REMARK), List.of()),
                new Scan("quarter_text", List.of(REMARK), List.of(oneCurrency)),
                new Scan("sparse", COLUMNS, List.of(smallAmount)));
        try (SegmentStore store = new SegmentStore(Path.of(arguments[0]))) {
            for (int writeId = 0; writeId < SEGMENT_COUNT; writeId++) {
                writeSegment(store, new SegmentId(1, 0, writeId));
            }
            long[] leastNanos = new long[scans.size()];
            Arrays.fill(leastNanos, Long.MAX_VALUE);
            for (int round = 0; round < ROUND_COUNT; round++) {
                Arrays.setAll(leastNanos, index -> Math.min(leastNanos[index], timeScan(store, scans.get(index))));
            }
            for (int index = 0; index < scans.size(); index++) {
                System.out.printf(
                        "%s=%.3f%n",
                        scans.get(index).name(), (double) leastNanos[index] / (SEGMENT_COUNT * ROWS_PER_SEGMENT));
            }
        }
    }

    private static long timeScan(SegmentStore store, Scan scan) {
        long startNanos = System.nanoTime();
        ShardVersion shard =
                new ShardVersion(0, LongStream.range(0, SEGMENT_COUNT).toArray());
        ScanCursor cursor = store.openScan(1, List.of(shard), scan.columns(), scan.filters())
                .openCursor();
        while (cursor.readBatch(() -> {}) != null) {}
        return System.nanoTime() - startNanos;
    }

    private static void writeSegment(SegmentStore store, SegmentId id) throws IOException {
        SplittableRandom random = new SplittableRandom(id.writeId());
        BatchBuilder rows =
                new BatchBuilder(COLUMNS.stream().map(StoredColumn::type).toList());
        for (int rowIndex = 0; rowIndex < ROWS_PER_SEGMENT; rowIndex++) {
            rows.appendRow(Arrays.asList(
                    random.nextLong(1L << 38),
                    random.nextLong(16),
                    random.nextLong(400_000),
                    CURRENCIES.get(random.nextInt(CURRENCIES.size())),
                    random.nextInt(3) == 0 ? "Seal broken on arrival, reported by driver " + random.nextLong() : null));
        }
        Batch batch = rows.build();
        List<byte[]> pieces = new ArrayList<>();
        SegmentEncoder encoder = new SegmentEncoder(id, COLUMNS, _ -> null, pieces::add);
        encoder.appendRows(batch, IntStream.range(0, ROWS_PER_SEGMENT).toArray(), 0, ROWS_PER_SEGMENT);
        encoder.finishSegment();
        try (PendingSegment segment = store.createSegment(id)) {
            for (byte[] piece : pieces) {
                segment.appendBytes(piece);
            }
            segment.commit();
        }
    }
}
