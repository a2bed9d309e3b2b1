package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.debezium.connector.jdbc.JdbcSinkConnectorTask;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;

/** Calls the task of Debezium's JDBC sink as Kafka Connect does, with the settings of docs/manual/change-feed.md. */
class DebeziumSinkTest extends ClientTestBase {
    private static final String TOPIC = "bookings";
    private static final int BATCH_SIZE = 2_000;
    private static final int TOMBSTONE_COUNT = 100;
    private static final int KEY_COUNT = 5_000;
    private static final Schema KEY_SCHEMA =
            SchemaBuilder.struct().name("Key").field("id", Schema.INT64_SCHEMA).build();

    private final Random random = new Random(1);
    private final Map<Long, String> expectedRowsById = new TreeMap<>();
    private long offset;

    @Test
    void createsTheTableAddsAColumnAndAppliesUpsertsAndDeletes() throws SQLException {
        JdbcSinkConnectorTask task = new JdbcSinkConnectorTask();
        task.start(new HashMap<>(Map.of(
                "name", "sink",
                "connection.url", "jdbc:postgresql://127.0.0.1:%s/gangway".formatted(getSqlPort(0)),
                "connection.username", "feed",
                "connection.password", "unused",
                "insert.mode", "upsert",
                "primary.key.mode", "record_key",
                "delete.enabled", "true",
                "schema.evolution", "basic",
                "batch.size", Integer.toString(BATCH_SIZE),
                "use.reduction.buffer", "true")));
        try {
            for (int batchIndex = 0; batchIndex < 6; batchIndex++) {
                task.put(createBatch(/* hasNote= */ batchIndex >= 3));
            }
            // The task reports the failure of a batch in the next call.
            task.put(List.of());
        } finally {
            task.stop();
        }

        assertThat(cluster.queryRows("SELECT concat_ws(' ', id, amount, note) FROM bookings ORDER BY id"))
                .containsExactlyElementsOf(expectedRowsById.values());
    }

    private List<SinkRecord> createBatch(boolean hasNote) {
        SchemaBuilder builder = SchemaBuilder.struct()
                .name("Value")
                .field("id", Schema.INT64_SCHEMA)
                .field("amount", Decimal.schema(2));
        Schema valueSchema = (hasNote ? builder.field("note", Schema.OPTIONAL_STRING_SCHEMA) : builder).build();
        List<SinkRecord> records = new ArrayList<>();
        for (int index = 0; index < BATCH_SIZE; index++, offset++) {
            long id = random.nextInt(KEY_COUNT);
            Struct key = new Struct(KEY_SCHEMA).put("id", id);
            if (index >= BATCH_SIZE - TOMBSTONE_COUNT) {
                expectedRowsById.remove(id);
                records.add(new SinkRecord(TOPIC, 0, KEY_SCHEMA, key, null, null, offset));
                continue;
            }
            BigDecimal amount = BigDecimal.valueOf(offset, 2);
            Struct value = new Struct(valueSchema).put("id", id).put("amount", amount);
            if (hasNote) {
                value.put("note", "n" + offset);
            }
            expectedRowsById.put(id, id + " " + amount + (hasNote ? " n" + offset : ""));
            records.add(new SinkRecord(TOPIC, 0, KEY_SCHEMA, key, valueSchema, value, offset));
        }
        return records;
    }
}
