package gangway.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import org.junit.jupiter.api.Test;

class ArrayPoolTest {
    @Test
    void returnsEnoughElementsAndFewMore() {
        for (int length = 0; length < 20_000_000; length += 1 + length / 40) {
            byte[] array = ArrayPool.BYTES.takeArray(length);

            assertThat(array.length).isBetween(length, length + length / 8);
            ArrayPool.BYTES.recycleArray(array);
        }
    }

    @Test
    void givesARecycledArrayToOneCaller() {
        long[] array = ArrayPool.LONGS.takeArray(777_777);
        ArrayPool.LONGS.recycleArray(array);

        assertThat((Object) ArrayPool.LONGS.takeArray(777_000)).isSameAs(array);
        assertThat((Object) ArrayPool.LONGS.takeArray(777_000)).isNotSameAs(array);
    }

    @Test
    void keepsNoArrayAlive() {
        WeakReference<int[]> reference = recycleNewArray();

        System.gc();

        assertThat(reference.get()).isNull();
    }

    private static WeakReference<int[]> recycleNewArray() {
        int[] array = ArrayPool.INTS.takeArray(555_555);
        ArrayPool.INTS.recycleArray(array);
        return new WeakReference<>(array);
    }
}
