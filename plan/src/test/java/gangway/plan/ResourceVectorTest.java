package gangway.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResourceVectorTest {
    @Test
    void encodesUniformVectorAsOneRun() {
        int[] threadsByWorker = new int[1000];
        Arrays.fill(threadsByWorker, 4);

        assertThat(ResourceVector.of(threadsByWorker).runs()).containsExactly(new ResourceVector.Run(0, 1000, 4));
    }

    @Test
    void returnsThreadsOfEachWorker() {
        ResourceVector vector = ResourceVector.of(0, 2, 2, 0, 0, 3, 1, 0);

        assertThat(IntStream.range(0, 9).map(vector::getThreads)).containsExactly(0, 2, 2, 0, 0, 3, 1, 0, 0);
        assertThat(vector.getWorkers()).containsExactly(1, 2, 5, 6);
        assertThat(vector.getTotalThreads()).isEqualTo(8);
        assertThat(vector.getMaxThreads()).isEqualTo(3);
    }

    @Test
    void rejectsOverlappingRuns() {
        List<ResourceVector.Run> runs = List.of(new ResourceVector.Run(0, 2, 1), new ResourceVector.Run(1, 1, 2));

        assertThatThrownBy(() -> new ResourceVector(runs)).hasMessageContaining("not ascending");
    }
}
