package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Records the committed states of {@link InterleavedTransactionTest}, and reads random ones of them again. */
final class PastReadModel {
    /** {@code snapshotName} is null if the moment has only its time. */
    private record Moment(String time, String snapshotName, ModelDatabase database) {}

    private final InterleavedClient observer;
    private final String schema;
    private final ModelDatabase committed;
    private final Random random;
    private final List<Moment> moments = new ArrayList<>();

    PastReadModel(InterleavedClient observer, String schema, ModelDatabase committed, Random random) {
        this.observer = observer;
        this.schema = schema;
        this.committed = committed;
        this.random = random;
    }

    /** Runs while no other statement does. */
    void runStep() throws IOException {
        String snapshotName = random.nextInt(15) == 0 ? schema + "_" + moments.size() : null;
        if (snapshotName != null) {
            assertThat(observer.sendSql("CREATE SNAPSHOT %s FOR SCHEMA %s".formatted(snapshotName, schema)))
                    .isEqualTo("CREATE SNAPSHOT");
        }
        moments.add(new Moment(observer.sendSql("SELECT now()"), snapshotName, committed.createCopy()));
        if (random.nextInt(3) == 0) {
            verifyRead(
                    moments.get(random.nextInt(moments.size())),
                    TransactionGenerator.TABLE_NAMES.get(random.nextInt(3)));
        }
    }

    /** Reads each snapshot once more, and drops it. Later reads use only later moments, as they must after a {@code VACUUM}. */
    void forgetMoments() throws IOException {
        for (Moment moment : moments) {
            if (moment.snapshotName() != null) {
                for (String name : TransactionGenerator.TABLE_NAMES) {
                    verifyRead(moment, name);
                }
                assertThat(observer.sendSql("DROP SNAPSHOT " + moment.snapshotName()))
                        .isEqualTo("DROP SNAPSHOT");
            }
        }
        moments.clear();
    }

    private void verifyRead(Moment moment, String name) throws IOException {
        String earlierName = moment.database().findName(committed.getId(name));
        assertThat(observer.sendSql(
                        ModelDatabase.formatQuery(name) + " FOR SYSTEM_TIME AS OF '%s'".formatted(moment.time())))
                .as("past rows")
                .isEqualTo(name.equals(earlierName) ? moment.database().formatRows(name) : "E:72000");
        if (moment.snapshotName() != null) {
            assertThat(observer.sendSql(ModelDatabase.formatQuery(name) + " FOR SNAPSHOT " + moment.snapshotName()))
                    .as("rows of a snapshot")
                    .isEqualTo(moment.database().formatRows(name));
        }
    }
}
