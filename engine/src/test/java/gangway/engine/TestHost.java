package gangway.engine;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.IntegerKeyFilter;
import gangway.columnar.KeyFilter;
import gangway.columnar.LongVector;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TextHasher;
import gangway.columnar.TextKeyFilter;
import gangway.columnar.TextVector;
import gangway.columnar.Vector;
import gangway.engine.context.BatchReader;
import gangway.engine.context.BatchSink;
import gangway.engine.context.BatchSource;
import gangway.engine.context.DriverContext;
import gangway.engine.context.Quota;
import gangway.engine.context.TaskContext;
import gangway.expression.SessionValues;
import gangway.plan.OperatorStatistics;
import gangway.plan.Partitioning;
import gangway.plan.node.PlanNode;
import gangway.plan.node.ScanColumn;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Runs plans over in-memory tables, and checks after each task that its quotas are back to zero. */
class TestHost implements TaskContext {
    /** The driver count and memory limit of a run. A limit of 0 makes every large structure spill. */
    enum Mode {
        ONE_DRIVER(1, Long.MAX_VALUE),
        THREE_DRIVERS(3, Long.MAX_VALUE),
        ONE_DRIVER_SPILLING(1, 0),
        THREE_DRIVERS_SPILLING(3, 0);

        final int driverCount;
        final long memoryLimit;

        Mode(int driverCount, long memoryLimit) {
            this.driverCount = driverCount;
            this.memoryLimit = memoryLimit;
        }
    }

    static final class TestQuota implements Quota {
        private final SqlState errorState;
        long softLimit = Long.MAX_VALUE;
        long hardLimit = Long.MAX_VALUE;
        long usedBytes;
        long peakBytes;
        Runnable requestListener = () -> {};

        TestQuota(SqlState errorState) {
            this.errorState = errorState;
        }

        @Override
        public synchronized boolean tryReserve(long byteCount) {
            return tryReserveWithin(byteCount, softLimit);
        }

        private boolean tryReserveWithin(long byteCount, long limit) {
            requestListener.run();
            boolean fits = usedBytes + byteCount <= limit;
            usedBytes += fits ? byteCount : 0;
            peakBytes = Math.max(peakBytes, usedBytes);
            return fits;
        }

        @Override
        public synchronized boolean tryOverdraw(long byteCount) {
            return tryReserveWithin(byteCount, hardLimit);
        }

        @Override
        public void reserve(long byteCount) {
            if (!tryOverdraw(byteCount)) {
                throw new SqlException(errorState, "hardLimit of " + hardLimit + " bytes exceeded");
            }
        }

        @Override
        public synchronized void release(long byteCount) {
            usedBytes -= byteCount;
        }
    }

    static final class TestDriver implements DriverContext {
        private final Thread thread = Thread.currentThread();

        @Override
        public void checkpoint() {
            checkState(thread.equals(Thread.currentThread()), "a driver passed the checkpoint of another");
        }

        @Override
        public SessionValues getSession() {
            return SessionValues.DEFAULT;
        }

        @Override
        public void awaitLatch(CountDownLatch latch) {
            Uninterruptibles.awaitUninterruptibly(latch);
        }
    }

    final TestQuota memory = new TestQuota(SqlState.OUT_OF_MEMORY);
    final TestQuota disk = new TestQuota(SqlState.DISK_FULL);
    Path spillDirectory = Path.of(System.getProperty("java.io.tmpdir"));
    final AtomicLong readRowCount = new AtomicLong();
    long spilledBytes;

    List<OperatorStatistics> operators = List.of();

    private final Mode mode;
    private final List<List<List<Object>>> tables = new ArrayList<>();
    private final AtomicInteger openSourceCount = new AtomicInteger();

    TestHost(Mode mode) {
        this.mode = mode;
        memory.softLimit = mode.memoryLimit;
    }

    PlanNode addTable(List<DataType> types, List<List<Object>> rows) {
        List<ScanColumn> columns = IntStream.range(0, types.size())
                .mapToObj(index -> new ScanColumn(index, types.get(index), null))
                .toList();
        tables.add(rows);
        return new PlanNode.TableScan(tables.size() - 1, 0, columns, List.of());
    }

    List<List<Object>> runPlan(PlanNode root) {
        return runTask(root, new Partitioning.Result()).getOrDefault(Partitioning.NO_WORKER, List.of());
    }

    /** Returns the output rows by worker. */
    Map<Integer, List<List<Object>>> runTask(PlanNode root, Partitioning partitioning) {
        List<DataType> types = root.getOutputTypes();
        Map<Integer, List<List<Object>>> output = new HashMap<>();
        BatchSink sink = (worker, batch) -> {
            assertThat(batch.rowCount()).isBetween(1, Batch.MAX_ROW_COUNT);
            List<List<Object>> rows = batch.toRows(types);
            synchronized (output) {
                output.computeIfAbsent(worker, _ -> new ArrayList<>()).addAll(rows);
            }
        };
        try (MaterializedResults results = new MaterializedResults();
                TaskExecution task = new TaskExecution(root, partitioning, this, results);
                ExecutorService executor = Executors.newFixedThreadPool(mode.driverCount)) {
            List<Future<?>> drivers = new ArrayList<>();
            for (int index = 0; index < mode.driverCount; index++) {
                drivers.add(executor.submit(() -> task.runDriver(new TestDriver(), sink)));
            }
            for (Future<?> driver : drivers) {
                Uninterruptibles.getUninterruptibly(driver);
            }
            spilledBytes = task.getSpilledBytes();
            operators = task.getOperatorStatistics();
            assertThat(openSourceCount).hasValue(0);
        } catch (ExecutionException exception) {
            throw (RuntimeException) exception.getCause();
        } finally {
            assertThat(memory.usedBytes).as("reserved memory").isZero();
            assertThat(disk.usedBytes).as("reserved disk space").isZero();
        }
        return output;
    }

    void assertSpilledOnlyWithoutMemory() {
        assertThat(spilledBytes > 0).as("spilled").isEqualTo(mode.memoryLimit == 0);
    }

    @Override
    public BatchSource openSource(PlanNode leaf) {
        PlanNode.TableScan scan = (PlanNode.TableScan) leaf;
        List<List<Object>> rows = tables.get(scan.scanId()).stream()
                .filter(row -> scan.domains().stream()
                        .allMatch(domain -> domain.domain()
                                .toPredicate()
                                .test(row.get(domain.column().id()))))
                .toList();
        Queue<List<List<Object>>> morsels = new ConcurrentLinkedQueue<>();
        Random random = new Random(rows.size());
        for (int start = 0; start < rows.size(); ) {
            int size = Math.min(Batch.MAX_ROW_COUNT, 1 + random.nextInt(Math.min(3000, rows.size() / 3 + 1)));
            morsels.add(rows.subList(start, Math.min(rows.size(), start + size)));
            start += size;
        }
        openSourceCount.incrementAndGet();
        return new BatchSource() {
            @Override
            public void addKeyFilter(int columnIndex, KeyFilter keys) {
                DataType type = scan.getOutputTypes().get(columnIndex);
                for (int count = morsels.size(); count > 0; count--) {
                    morsels.add(morsels.remove().stream()
                            .filter(row -> mayContainKey(keys, type, row.get(columnIndex)))
                            .toList());
                }
                morsels.removeIf(List::isEmpty);
            }

            @Override
            public BatchReader openReader(DriverContext driver) {
                BatchReader reader = new RandomEncodingReader(scan.getOutputTypes(), morsels, random);
                return () -> {
                    Batch batch = reader.readBatch();
                    readRowCount.addAndGet(batch == null ? 0 : batch.rowCount());
                    return batch;
                };
            }

            @Override
            public void finishReading() {
                openSourceCount.decrementAndGet();
            }
        };
    }

    @Override
    public Quota getMemoryQuota() {
        return memory;
    }

    @Override
    public Quota getDiskQuota() {
        return disk;
    }

    @Override
    public Path getSpillDirectory() {
        return spillDirectory;
    }

    private static boolean mayContainKey(KeyFilter filter, DataType type, Object value) {
        if (value == null) {
            return false;
        }
        Vector column = Batch.fromRows(List.of(type), List.of(List.of(value))).getColumn(0);
        int[] results = {0};
        if (filter instanceof TextKeyFilter strings) {
            strings.testStrings((TextVector) column, results, 1, results, new TextHasher());
            byte[] bytes = ((String) value).getBytes(StandardCharsets.UTF_8);
            return results[0] == 1 && strings.mayOverlap(bytes, bytes);
        }
        IntegerKeyFilter keys = (IntegerKeyFilter) filter;
        long key = ((LongVector) column).values()[0];
        if (keys.acceptsDistances()) {
            keys.testDistances(results, 1, key, 1);
        } else {
            keys.testValues(new long[] {key}, 1, results);
        }
        return results[0] == 1 && keys.mayOverlap(key, key);
    }
}
