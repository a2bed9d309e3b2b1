package gangway.worker.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.node.quota.ResourceOwner;
import org.junit.jupiter.api.Test;

class MemoryPoolTest {
    private static final ResourceOwner OWNER = new ResourceOwner("finance", _ -> {});

    /** 100 bytes per permit, 6,000 to borrow, and an overdraft of 2,000. */
    private final MemoryPool pool = new MemoryPool(8_000, 10);

    @Test
    void keepsGuaranteedShareWhileAnotherQueryBorrowsEverything() {
        try (MemoryPool.QueryMemory large = pool.openQuery(OWNER, 1);
                MemoryPool.QueryMemory small = pool.openQuery(OWNER, 2)) {
            assertThat(large.tryReserve(6_100)).isTrue();
            assertThat(small.tryReserve(200)).isTrue();
            assertThat(small.tryReserve(1)).isFalse();

            large.release(1);
            assertThat(small.tryReserve(1)).isTrue();
        }
        assertThat(pool.getBorrowedBytes()).isZero();
    }

    @Test
    void failsOnlyTheQueryThatExhaustsItsOverdraft() {
        try (MemoryPool.QueryMemory large = pool.openQuery(OWNER, 1);
                MemoryPool.QueryMemory small = pool.openQuery(OWNER, 1)) {
            large.reserve(6_100);
            large.reserve(1_000);

            assertThatThrownBy(() -> large.reserve(1)).hasMessageContaining("the limit is 7000 bytes");
            small.reserve(600);
            assertThat(pool.getBorrowedBytes()).isEqualTo(7_500);
        }
    }
}
