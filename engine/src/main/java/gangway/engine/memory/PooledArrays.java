package gangway.engine.memory;

import java.util.ArrayList;
import java.util.List;

/** The arrays that one structure has taken from the {@link ArrayPool}s, and that it recycles together. Not thread-safe. */
public final class PooledArrays {
    private final List<Runnable> recyclers = new ArrayList<>();

    /** See {@link ArrayPool#takeArray}. */
    public <T> T takeArray(ArrayPool<T> pool, int length) {
        T array = pool.takeArray(length);
        adoptArray(pool, array);
        return array;
    }

    /** Takes over an array that was taken from {@code pool}. */
    public <T> void adoptArray(ArrayPool<T> pool, T array) {
        recyclers.add(() -> pool.recycleArray(array));
    }

    /** Takes over the arrays of {@code other}. */
    public void absorbArrays(PooledArrays other) {
        recyclers.addAll(other.recyclers);
        other.recyclers.clear();
    }

    /** None of the arrays may be used afterwards. */
    public void recycleArrays() {
        recyclers.forEach(Runnable::run);
        recyclers.clear();
    }
}
