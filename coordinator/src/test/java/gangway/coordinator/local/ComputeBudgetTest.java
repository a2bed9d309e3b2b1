package gangway.coordinator.local;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class ComputeBudgetTest {
    @Test
    void survivesAPauseAndEndsALongComputation() {
        ComputeBudget budget = new ComputeBudget();
        budget.addSlice(Duration.ofSeconds(70).toNanos());
        for (int count = 0; count < 25; count++) {
            budget.addSlice(Duration.ofSeconds(1).toNanos());
        }

        assertThatThrownBy(() -> budget.addSlice(1)).hasMessageContaining("30 s of computation");
    }
}
