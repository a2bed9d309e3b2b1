package gangway.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BitPackingTest {
    @ParameterizedTest(name = "unit={0}")
    @ValueSource(ints = {1, 64, 1000, 15_625, 1_000_000})
    void restoresValuesOfEveryWidth(int unit) {
        Random random = new Random(unit);
        for (int round = 0; round < 2000; round++) {
            long base = random.nextLong() >> random.nextInt(Long.SIZE);
            int shift = round % Long.SIZE;
            long[] values = random.longs(1 + random.nextInt(300))
                    .map(bits -> base + (bits >>> shift) * unit)
                    .toArray();
            values[random.nextInt(values.length)] +=
                    random.nextBoolean() ? 0 : random.nextInt(3) * 64L + random.nextInt(2);

            BitPacking packing = BitPacking.fromValues(values, values.length);
            byte[] bytes = new byte[packing.countBytes(values.length)];
            packing.packValues(values, values.length, bytes, 0);
            long[] actual = new long[values.length];
            packing.unpackValues(bytes, 0, values.length, actual);

            assertThat(actual).isEqualTo(values);
        }
    }

    @Test
    void packsAYearOfWholeSecondsIntoFourBytesEach() {
        long[] micros = new Random(1)
                .longs(1024, 0, 365 * 86_400)
                .map(seconds -> seconds * 1_000_000)
                .toArray();

        assertThat(BitPacking.fromValues(micros, micros.length).countBytes(micros.length))
                .isEqualTo(4096);
    }
}
