package gangway.benchmark.feed;

import static java.util.Objects.requireNonNullElse;

import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** One connection of a feed. Of its changes, 30% go to 100 hot rows, 20% to new rows, and the others to any row of the table. */
record FeedClient(Settings settings, int index) implements Callable<FeedClient.Result> {
    static final long RUN_ID = System.currentTimeMillis();
    static final long SCATTER_FACTOR = 2_654_435_761L;
    static final long SCATTER_MODULUS = 4_294_967_311L;

    private static final String INSERT =
            "INSERT INTO %s AS t (revision, run, status, amount, id) VALUES (?, ?, ?, ?, ?) ON CONFLICT (id) DO UPDATE SET ";
    private static final String COPIED_COLUMNS =
            ", run = excluded.run, status = excluded.status, amount = excluded.amount";

    enum Change {
        UPSERT(INSERT + "revision = excluded.revision" + COPIED_COLUMNS),
        ADD(INSERT + "revision = t.revision + excluded.revision" + COPIED_COLUMNS),
        UPDATE("UPDATE %s SET revision = revision + ?, run = ?, status = ?, amount = ? WHERE id = ?");

        private final String sql;

        Change(String sql) {
            this.sql = sql;
        }
    }

    record Settings(
            String url,
            String table,
            long rowCount,
            boolean isScattered,
            Change change,
            int connectionCount,
            int batchSize,
            boolean isAutocommit,
            int rate,
            Duration duration) {}

    /** {@code delaysMillis} has, for each batch, the time from the arrival of its first row to its commit. */
    record Result(List<Long> delaysMillis, long addedTotal) {}

    @Override
    public Result call() throws SQLException, InterruptedException {
        List<Long> delaysMillis = new ArrayList<>();
        Map<Long, Long> revisionsById = new HashMap<>();
        long addedTotal = 0;
        long batchNanos = settings.rate() == 0
                ? 0
                : 1_000_000_000L * settings.batchSize() * settings.connectionCount() / settings.rate();
        try (Connection connection = DriverManager.getConnection(settings.url());
                PreparedStatement statement =
                        connection.prepareStatement(settings.change().sql.formatted(settings.table()))) {
            connection.setAutoCommit(settings.isAutocommit());
            long startNanos = System.nanoTime();
            while (System.nanoTime() - startNanos < settings.duration().toNanos()) {
                long arrivalNanos = batchNanos == 0 ? System.nanoTime() : startNanos + delaysMillis.size() * batchNanos;
                TimeUnit.NANOSECONDS.sleep(arrivalNanos + batchNanos - System.nanoTime());
                long revision = delaysMillis.size() + 1L;
                for (int count = 0; count < settings.batchSize(); count++) {
                    long id = drawId();
                    statement.setLong(1, revision);
                    statement.setLong(2, RUN_ID);
                    statement.setString(3, "status " + count % 7);
                    statement.setBigDecimal(4, BigDecimal.valueOf(count, 2));
                    statement.setLong(5, id);
                    statement.addBatch();
                    if (settings.change() == Change.UPSERT) {
                        addedTotal += revision - requireNonNullElse(revisionsById.put(id, revision), 0L);
                    }
                }
                long changedCount = Arrays.stream(statement.executeBatch()).sum();
                addedTotal += settings.change() == Change.UPSERT ? 0 : revision * changedCount;
                if (!settings.isAutocommit()) {
                    connection.commit();
                }
                delaysMillis.add(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - arrivalNanos));
            }
        }
        return new Result(delaysMillis, addedTotal);
    }

    private long drawId() {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        long rowCount = settings.rowCount();
        int percentile = random.nextInt(100);
        long number = percentile < 30
                ? rowCount - random.nextInt(100)
                : percentile < 50 ? rowCount + random.nextLong(1L << 30) : random.nextLong(rowCount);
        number += index - number % settings.connectionCount();
        return settings.isScattered() ? number * SCATTER_FACTOR % SCATTER_MODULUS : number;
    }
}
