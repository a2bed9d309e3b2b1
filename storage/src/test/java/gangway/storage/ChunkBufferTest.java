package gangway.storage;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.DataType;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ChunkBufferTest {
    private static final int BATCH_ROW_COUNT = 1500;

    /** The dictionary overflows by its entries in the third case, and by its bytes in the fourth. */
    @ParameterizedTest
    @CsvSource({"0, 0", "300, 9", "1000000, 2", "3000, 2000"})
    void returnsTheAppendedStringsOfConsecutiveRowGroups(int distinctCount, int maxPrefixLength) {
        Random random = new Random(distinctCount);
        ChunkBuffer buffer = new ChunkBuffer(DataType.TEXT);
        for (int batchCount : new int[] {60, 2}) {
            List<@Nullable Object> expected = new ArrayList<>();
            for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
                VectorBuilder source = new VectorBuilder(DataType.TEXT);
                for (int rowIndex = 0; rowIndex < BATCH_ROW_COUNT; rowIndex++) {
                    int key = distinctCount == 0 || (batchIndex % 3 == 1 && random.nextBoolean())
                            ? -1
                            : random.nextInt(distinctCount);
                    source.appendValue(key < 0 ? null : "é".repeat(key % maxPrefixLength) + (key % 50 == 0 ? "" : key));
                }
                int[] selection =
                        random.ints(BATCH_ROW_COUNT, 0, BATCH_ROW_COUNT).toArray();
                buffer.appendSelected(source.build(), selection, 1, BATCH_ROW_COUNT - 1);
                Arrays.stream(selection)
                        .skip(1)
                        .forEach(rowIndex -> expected.add(Values.getValue(DataType.TEXT, source.build(), rowIndex)));
            }

            Vector result = buffer.build();

            for (int rowIndex = 0; rowIndex < expected.size(); rowIndex++) {
                assertThat(Values.getValue(DataType.TEXT, result, rowIndex)).isEqualTo(expected.get(rowIndex));
            }
            buffer.clear();
        }
    }
}
