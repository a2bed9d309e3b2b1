package gangway.coordinator.execution;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.control.catalog.Catalog;
import gangway.coordinator.execution.CpuTimeHistory.Shape;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class CpuTimeHistoryTest {
    private static final long ESTIMATED_NANOS = 1 << 20;
    private static final Shape SHAPE = new Shape("finance", 1, false, 7);

    private final CpuTimeHistory history = new CpuTimeHistory();

    @Test
    void followsRepeatedMeasurementsButNotAnOutlier() {
        addSamples(SHAPE, 16, 1);
        assertThat(history.computeFactor(SHAPE, ESTIMATED_NANOS)).isEqualTo(4);
        addSamples(SHAPE, 16, 2);
        addSamples(SHAPE, 1000, 1);
        assertThat(history.computeFactor(SHAPE, ESTIMATED_NANOS)).isEqualTo(16);
        addSamples(SHAPE, 2, 5);
        assertThat(history.computeFactor(SHAPE, ESTIMATED_NANOS)).isEqualTo(2);
    }

    @Test
    void appliesASampleOnlyToSimilarEstimates() {
        addSamples(SHAPE, 64, 3);

        assertThat(history.computeFactor(SHAPE, 3 * ESTIMATED_NANOS)).isEqualTo(64);
        assertThat(history.computeFactor(SHAPE, 100 * ESTIMATED_NANOS)).isOne();
        assertThat(history.computeFactor(SHAPE, 0)).isOne();
    }

    @Test
    void sharesNoSampleWithAnotherTeamOrWithAnAdministrator() {
        addSamples(SHAPE, 16, 3);

        assertThat(history.computeFactor(new Shape("sales", 1, false, 7), ESTIMATED_NANOS))
                .isOne();
        assertThat(history.computeFactor(new Shape("finance", 2, false, 7), ESTIMATED_NANOS))
                .isOne();
        assertThat(history.computeFactor(new Shape("finance", 1, true, 7), ESTIMATED_NANOS))
                .isOne();
        history.removeDroppedTeams(Catalog.INITIAL);
        assertThat(history.computeFactor(SHAPE, ESTIMATED_NANOS)).isOne();
    }

    @Test
    void evictsOnlyTheShapesOfTheTeamThatAddsMore() {
        addSamples(SHAPE, 16, 3);

        IntStream.rangeClosed(0, CpuTimeHistory.MAX_SHAPE_COUNT_PER_TEAM)
                .forEach(hash -> addSamples(new Shape("sales", 1, false, hash), 16, 3));

        assertThat(history.computeFactor(SHAPE, ESTIMATED_NANOS)).isEqualTo(16);
        assertThat(history.computeFactor(new Shape("sales", 1, false, 0), ESTIMATED_NANOS))
                .isOne();
        assertThat(history.computeFactor(new Shape("sales", 1, false, 1), ESTIMATED_NANOS))
                .isEqualTo(16);
    }

    private void addSamples(Shape shape, long ratio, int sampleCount) {
        for (int index = 0; index < sampleCount; index++) {
            history.addSample(shape, ESTIMATED_NANOS, ratio * ESTIMATED_NANOS);
        }
    }
}
