package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** A team with the fair order and one thread, in whose queue the clients of {@link InterleavedTransactionTest} wait for each other. */
final class FairTeam {
    private static final int USER_COUNT = 5;
    private static final List<String> PRIORITIES = List.of("urgent", "normal", "batch");

    /** {@code priorityRandom} draws the priority of each transaction, and is null outside the fair team. */
    record Login(String userName, @Nullable Random priorityRandom) {}

    private FairTeam() {}

    static void createTeam(SqlClient administrator) throws SQLException {
        administrator.execute("CREATE TEAM fair WITH (queue_order = 'fair', thread_limit = 1)");
        for (int index = 0; index < USER_COUNT; index++) {
            administrator.execute("CREATE USER fair_%s TEAM fair SUPERUSER".formatted(index));
        }
    }

    /** The clients of a negative seed belong to the fair team. */
    static Login selectLogin(long seed, int clientIndex) {
        return seed < 0
                ? new Login("fair_" + clientIndex, new Random(USER_COUNT * seed + clientIndex))
                : new Login("admin", null);
    }

    static String drawPriority(Random random) {
        return PRIORITIES.get(random.nextInt(PRIORITIES.size()));
    }

    /** Changes the priorities of queued tickets until all of {@code runs} have ended. */
    static void changePriorities(SqlClient administrator, List<? extends Future<?>> runs) throws Exception {
        Random random = new Random(0);
        while (!runs.stream().allMatch(Future::isDone)) {
            for (String ticketId : administrator.queryRows(
                    "SELECT ticket_id FROM gangway.tickets WHERE state = 'queued' AND team = 'fair' ORDER BY 1 DESC LIMIT 1")) {
                String sql = "ALTER TICKET %s SET (priority = '%s')".formatted(ticketId, drawPriority(random));
                assertThat(administrator.startStatement(sql).get()).isIn("00000", "55000");
            }
            Thread.sleep(20);
        }
    }
}
