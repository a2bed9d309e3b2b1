package gangway.worker.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.columnar.SqlError;
import gangway.node.quota.ResourceOwner;
import java.util.ArrayList;
import java.util.List;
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
    void keepsRaisedGuaranteeUntilTheQueryCloses() {
        try (MemoryPool.QueryMemory spilling = pool.openQuery(OWNER, 1);
                MemoryPool.QueryMemory large = pool.openQuery(OWNER, 1)) {
            spilling.reserve(300);
            spilling.raiseGuarantee(1_000);
            spilling.raiseGuarantee(1_000);
            spilling.release(300);
            assertThat(pool.getBorrowedBytes()).isEqualTo(900);

            large.reserve(6_000);
            assertThat(spilling.tryReserve(1_000)).isTrue();
            assertThat(spilling.tryReserve(1)).isFalse();
        }
        assertThat(pool.getBorrowedBytes()).isZero();
    }

    @Test
    void refusesGuaranteeOnlyAboveTheShareAndWithoutPriority() {
        MemoryPool largePool = new MemoryPool(8_000_000, 10);
        List<SqlError> errors = new ArrayList<>();
        ResourceOwner owner = new ResourceOwner("finance", errors::add);
        try (MemoryPool.QueryMemory large = largePool.openQuery(owner, 1);
                MemoryPool.QueryMemory sameTeam = largePool.openQuery(owner, 1);
                MemoryPool.QueryMemory otherTeam = largePool.openQuery(new ResourceOwner("sales", errors::add), 1);
                MemoryPool.QueryMemory prioritized =
                        largePool.openQuery(new ResourceOwner("finance", true, errors::add), 1)) {
            large.reserve(6_100_000);

            assertThatThrownBy(() -> sameTeam.raiseGuarantee(600_000)).hasMessageContaining("are exhausted");
            prioritized.raiseGuarantee(600_000);
            otherTeam.raiseGuarantee(1_100_000);

            assertThat(errors).hasSize(1);
            assertThat(largePool.getBorrowedBytes()).isEqualTo(7_500_000);
        }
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
