package gangway.worker.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class CarrierPriorityTest {
    private static final int MAX_NICE_VALUE = 19;

    /** The index of the nice value among the fields of a stat file that follow the thread's name. */
    private static final int NICE_FIELD_INDEX = 16;

    @Test
    void lowersOnlyTheCallingThreadAndOnlyOnce() throws Exception {
        int initialValue = readNiceValue();
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            executor.submit(CarrierPriority::lowerPriority).get();
            executor.submit(CarrierPriority::lowerPriority).get();

            assertThat(executor.submit(CarrierPriorityTest::readNiceValue).get())
                    .isEqualTo(Math.min(initialValue + CarrierPriority.NICE_INCREMENT, MAX_NICE_VALUE));
        }
        assertThat(readNiceValue()).isEqualTo(initialValue);
    }

    private static int readNiceValue() throws IOException {
        String status = Files.readString(Path.of("/proc/thread-self/stat"));
        return Integer.parseInt(Splitter.on(' ')
                .splitToList(status.substring(status.lastIndexOf(')') + 2))
                .get(NICE_FIELD_INDEX));
    }
}
