package gangway.formats.file;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;

/** Parquet has no duration type. Arrow's writers store plain integers, and the unit in a schema of their own. */
final class ArrowDurations {
    /** Indexed by Arrow's {@code TimeUnit}. */
    private static final List<TimeUnit> UNITS =
            List.of(TimeUnit.SECONDS, TimeUnit.MILLISECONDS, TimeUnit.MICROSECONDS, TimeUnit.NANOSECONDS);

    private ArrowDurations() {}

    /** Returns the unit of each leaf of durations, by its column's name and its index among that column's leaves. */
    static Table<String, Integer, TimeUnit> findUnits(Map<String, String> fileMetadata) {
        Table<String, Integer, TimeUnit> units = HashBasedTable.create();
        String encodedSchema = fileMetadata.get("ARROW:schema");
        if (encodedSchema == null) {
            return units;
        }
        // An IPC message follows its length, and since Arrow 0.15 a marker of -1 before that.
        ByteBuffer message = ByteBuffer.wrap(Base64.getDecoder().decode(encodedSchema));
        message.position(message.getInt(0) == -1 ? 2 * Integer.BYTES : Integer.BYTES);
        Schema schema = (Schema) Message.getRootAsMessage(message).header(new Schema());
        for (int index = 0; index < schema.fieldsLength(); index++) {
            Field field = schema.fields(index);
            var _ = addUnits(field, 0, units.row(field.name()));
        }
        return units;
    }

    /** Returns the index of the leaf after those of {@code field}, whose first has {@code leafIndex}. */
    private static int addUnits(Field field, int leafIndex, Map<Integer, TimeUnit> units) {
        if (field.typeType() == Type.Duration) {
            units.put(leafIndex, UNITS.get(((Duration) field.type(new Duration())).unit()));
        }
        int nextIndex = field.childrenLength() == 0 ? leafIndex + 1 : leafIndex;
        for (int index = 0; index < field.childrenLength(); index++) {
            nextIndex = addUnits(field.children(index), nextIndex, units);
        }
        return nextIndex;
    }
}
