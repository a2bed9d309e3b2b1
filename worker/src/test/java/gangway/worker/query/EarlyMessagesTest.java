package gangway.worker.query;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.rpc.stream.StreamId;
import gangway.rpc.stream.StreamMessage;
import org.junit.jupiter.api.Test;

class EarlyMessagesTest {
    private final EarlyMessages messages = new EarlyMessages();

    @Test
    void keepsMessagesOfGrantThatStartsHalfMinuteLate() {
        messages.addMessage(createMessage(1), 0);

        assertThat(messages.removeExpiredGrants(_ -> false, 30_000)).isEmpty();
        assertThat(messages.removeMessages(1)).containsExactly(createMessage(1));
    }

    @Test
    void discardsMessagesOfFinishedAndExpiredGrants() {
        messages.addMessage(createMessage(1), 0);
        messages.addMessage(createMessage(2), 100_000);

        assertThat(messages.removeExpiredGrants(grantIndex -> grantIndex == 2, 100_000))
                .containsExactly(1L);
        assertThat(messages.removeMessages(1)).isEmpty();
        assertThat(messages.removeMessages(2)).isEmpty();
    }

    private static StreamMessage createMessage(long grantIndex) {
        return new StreamMessage.StreamClose(new StreamId(grantIndex, 0, 0, 0, 1));
    }
}
