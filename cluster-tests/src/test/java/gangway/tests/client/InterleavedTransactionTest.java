package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Interleaves the transactions of two to four connections, with writes, schema changes, request ids, lost replies,
 * compaction, past reads and, for every fourth seed, layout changes. Each reply is that of a model, or 40001 with a cause, and the
 * tables always equal the model's.
 *
 * <p>The properties {@code gangway.transactions.seed} and {@code gangway.transactions.seeds} give the first seed and their number.
 * A sixth more, with negative seeds, run in a {@link FairTeam} with changing priorities. A third more have primary keys and upserts.
 */
class InterleavedTransactionTest extends ClientTestBase {
    private static final int STEP_COUNT = 70;
    private static final long FIRST_KEYED_SEED = 1L << 40;
    private static final int CONCURRENT_SEED_COUNT = 12;

    @Test
    @Timeout(value = 1, unit = TimeUnit.HOURS)
    void everyOutcomeIsThatOfTheModelOrAConflictThatChangedNothing() throws Exception {
        long firstSeed = Long.getLong("gangway.transactions.seed", 0);
        int seedCount = Integer.getInteger("gangway.transactions.seeds", 48);
        FairTeam.createTeam(client);
        List<Callable<String>> runs = LongStream.concat(
                        LongStream.range(firstSeed, firstSeed + seedCount / 6).map(seed -> -1 - seed),
                        LongStream.concat(
                                LongStream.range(firstSeed, firstSeed + seedCount),
                                LongStream.range(firstSeed, firstSeed + seedCount / 3)
                                        .map(seed -> FIRST_KEYED_SEED + seed)))
                .<Callable<String>>mapToObj(seed -> () -> findFailure(seed))
                .toList();
        try (ExecutorService executor = Executors.newFixedThreadPool(CONCURRENT_SEED_COUNT)) {
            List<Future<String>> results = runs.stream().map(executor::submit).toList();
            FairTeam.changePriorities(client, results);
            List<String> failures = results.stream()
                    .map(Future::resultNow)
                    .filter(Objects::nonNull)
                    .toList();
            assertThat(failures)
                    .withFailMessage("%s seeds failed:%n%s", failures.size(), String.join("\n\n", failures))
                    .isEmpty();
        }
    }

    /** Returns the violation with the statements that led to it, or null. */
    private static String findFailure(long seed) throws IOException {
        List<String> transcript = new ArrayList<>();
        try (Closer closer = Closer.create()) {
            runSeed(seed, transcript, closer);
            return null;
        } catch (AssertionError violation) {
            return "seed %s: %s%n%s".formatted(seed, violation.getMessage(), String.join("\n", transcript));
        }
    }

    private static void runSeed(long seed, List<String> transcript, Closer closer) throws IOException {
        Random random = new Random(new SplittableRandom(seed).nextLong());
        ModelDatabase model = new ModelDatabase(seed >= FIRST_KEYED_SEED);
        String schema = ("seed_" + seed).replace('-', '_');
        List<InterleavedClient> clients = new ArrayList<>();
        for (int index = random.nextInt(2, 5); index >= 0; index--) {
            InterleavedClient client = new InterleavedClient(
                    getSqlPort(random.nextInt(2)),
                    FairTeam.selectLogin(seed, index),
                    schema,
                    "client" + index,
                    random,
                    model,
                    transcript);
            closer.register(client::close);
            clients.add(client);
        }
        InterleavedClient observer = clients.removeLast();
        createTables(observer, schema, model);
        PastReadModel pastReads = new PastReadModel(observer, schema, model, new Random(seed));

        for (int step = 0; step < STEP_COUNT; step++) {
            switch (random.nextInt(STEP_COUNT)) {
                case 0 -> {
                    pastReads.forgetMoments();
                    assertThat(observer.sendSql(random.nextBoolean() ? "VACUUM a, b, c" : "VACUUM FULL a, b, c"))
                            .isEqualTo("VACUUM");
                }
                case 1, 2 -> assertTablesEqual(observer, model);
                default -> clients.get(random.nextInt(clients.size())).runStep();
            }
            if (seed % 4 == 3 && step % 20 == 10) {
                changeLayout(observer, model, new Random(seed + step));
            }
            pastReads.runStep();
        }
        for (InterleavedClient client : clients) {
            while (client.hasOpenTransaction()) {
                client.runStep();
            }
        }
        assertTablesEqual(observer, model);
        pastReads.forgetMoments();
        observer.sendSql("DROP SCHEMA %s CASCADE".formatted(schema));
    }

    private static void createTables(InterleavedClient client, String schema, ModelDatabase model) throws IOException {
        client.sendSql("""
                CREATE SCHEMA %s;
                CREATE TABLE commits (request_id text, process_id int);
                CREATE TABLE a (k int%2$s, v int) WITH (shards = 3) DISTRIBUTED BY (k);
                CREATE TABLE b (k int%2$s, v int) DISTRIBUTED REPLICATED;
                CREATE TABLE c (k int%2$s, v int)""".formatted(schema, model.hasKeys() ? " PRIMARY KEY" : ""));
        int rowCount = TransactionGenerator.KEY_COUNT * 3 / 4;
        for (String name : TransactionGenerator.TABLE_NAMES) {
            client.sendSql("INSERT INTO %s SELECT k, 0 FROM generate_series(0, %s) k".formatted(name, rowCount - 1));
            model.createTable(
                    name,
                    new Object(),
                    IntStream.range(0, rowCount)
                            .mapToObj(key -> new ModelDatabase.Row(key, 0, true))
                            .toList());
        }
    }

    /** For the open transactions, the swap is a change of the table's definition. */
    private static void changeLayout(InterleavedClient client, ModelDatabase model, Random random) throws IOException {
        String name = TransactionGenerator.TABLE_NAMES.get(random.nextInt(TransactionGenerator.TABLE_NAMES.size()));
        String layout = List.of(
                        "REPLICATED",
                        model.hasKeys() ? "BY (k)" : "RANDOMLY",
                        "BY (k)",
                        "BY (k), SET (shards = 2)",
                        "BY (k), SET (shards = 5)")
                .get(random.nextInt(5));
        assertThat(client.sendSql("ALTER TABLE %s SET DISTRIBUTED %s".formatted(name, layout)))
                .isEqualTo("ALTER TABLE");
        model.alterTable(name, name);
    }

    private static void assertTablesEqual(InterleavedClient client, ModelDatabase model) throws IOException {
        for (String name : TransactionGenerator.TABLE_NAMES) {
            assertThat(client.sendSql(ModelDatabase.formatQuery(name)))
                    .as("committed rows")
                    .isEqualTo(model.formatRows(name));
        }
    }
}
