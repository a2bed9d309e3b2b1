package gangway.worker.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.rpc.stream.Waiter;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

final class SendWindowTest implements Waiter {
    private final SendWindow window = new SendWindow(1);
    private final Queue<CompletableFuture<?>> acknowledgements = new ArrayDeque<>();
    private int resumeCount;

    @Test
    void requestsOneAcknowledgementForEachSample() {
        sendBytes(3 * SendWindow.SAMPLE_BYTES);

        window.awaitSpace(this);

        assertThat(acknowledgements).hasSize(3);
        assertThat(resumeCount).isZero();
    }

    @Test
    void blocksUntilEnoughAcknowledgementsEndEvenByTimeout() {
        sendBytes(SendWindow.BYTES_PER_CORE + SendWindow.SAMPLE_BYTES);
        int sampleCount = acknowledgements.size();

        window.awaitSpace(this);

        assertThat(acknowledgements).hasSize(sampleCount - 2);
        assertThat(resumeCount).isPositive();
    }

    @Override
    public void suspend() {
        acknowledgements.remove().completeExceptionally(new TimeoutException());
    }

    @Override
    public void resume() {
        resumeCount++;
    }

    private void sendBytes(int byteCount) {
        for (int sentBytes = 0; sentBytes < byteCount; sentBytes += 1024) {
            window.recordMessage(1024, () -> {
                CompletableFuture<?> acknowledgement = new CompletableFuture<>();
                acknowledgements.add(acknowledgement);
                return acknowledgement;
            });
        }
    }
}
