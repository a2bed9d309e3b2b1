package gangway.benchmark;

import com.google.common.base.Joiner;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Generates the rows of a table from a seed. */
public interface RowGenerator {
    long ROWS_PER_PART = 1_000_000;
    Joiner CSV_JOINER = Joiner.on(',').useForNull("");

    /** Returns one line of CSV. */
    String generateRow(long rowIndex, RandomValues random);

    default GeneratedTable defineTable(String name, String columns, String distribution, long rowCount, long seed) {
        int partCount = Math.toIntExact(Math.ceilDiv(rowCount, ROWS_PER_PART));
        return new GeneratedTable(name, columns, distribution, partCount, (partIndex, output) -> {
            RandomValues random = new RandomValues(Objects.hash(name, partIndex) + (seed << Integer.SIZE));
            long endRow = Math.min(rowCount, (partIndex + 1) * ROWS_PER_PART);
            for (long rowIndex = partIndex * ROWS_PER_PART; rowIndex < endRow; rowIndex++) {
                output.append(generateRow(rowIndex, random)).append('\n');
            }
        });
    }

    static String formatRow(@Nullable Object... values) {
        return CSV_JOINER.join(values);
    }
}
