package gangway.control.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import gangway.control.ticket.RequestKey;
import gangway.control.ticket.RequestRecord;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PackedRequestsTest {
    private static final int SUMMARY_BYTES = 23;
    private static final int COMMIT_COUNT_PER_DAY = 86_400;

    private final PackedRequests requests = new PackedRequests(null);

    @Test
    void keepsADayOfAFeedIn48BytesPerId() {
        for (int second = 0; second < COMMIT_COUNT_PER_DAY; second++) {
            requests.addRequest(createRequest("feed", second, createKey("ana", second)), second * 1000L);
        }

        PackedRequests restored = new PackedRequests(requests.createSnapshot());
        restored.expireRequests(1_000_000);

        assertThat(requests.getByteCount("feed")).isLessThan(48L * COMMIT_COUNT_PER_DAY);
        for (int second = 0; second < COMMIT_COUNT_PER_DAY; second++) {
            RequestRecord request = restored.findRequest(createKey("ana", second));
            assertThat(request == null ? null : request.summary())
                    .isEqualTo(second < 1000 ? null : createSummary(second));
        }
        requests.expireRequests(1_000_000);
        assertThat(restored.getByteCount()).isEqualTo(requests.getByteCount());
        assertThat(restored.hasKey(createKey("bo", 5000))).isFalse();
    }

    @Test
    void furtherIdsShareTheRecordAndExpireWithIt() {
        requests.addRequest(createRequest("feed", 7, createKey("ana", 1), createKey("ana", 2)), 1500);

        requests.expireRequests(1500);
        RequestRecord request = requireNonNull(requests.findRequest(createKey("ana", 2)));
        assertThat(request.summary()).isEqualTo(createSummary(7));
        assertThat(request.parameterOidsByStatement().get(9L)).containsExactly(20, 25);

        requests.expireRequests(2001);
        assertThat(requests.createSnapshot()).isNull();
        assertThat(requests.getByteCount()).isZero();
    }

    @Test
    void droppedTeamKeepsOnlyTheIdsOfNamedUsers() {
        requests.addRequest(createRequest("feed", 1, createKey("feed", 1)), 0);
        requests.addRequest(createRequest("feed", 2, createKey("ana", 1)), 0);

        requests.detachTeam("feed", "");

        assertThat(requests.hasKey(createKey("feed", 1))).isFalse();
        assertThat(requests.hasKey(createKey("ana", 1))).isTrue();
        assertThat(requests.getByteCount("feed")).isZero();
        assertThat(new PackedRequests(requests.createSnapshot()).getByteCount(""))
                .isEqualTo(requests.getByteCount(""));
    }

    private static RequestKey createKey(String userName, int offset) {
        return new RequestKey(userName, 0, "partition-3-offset-" + offset);
    }

    private static byte[] createSummary(int value) {
        return Arrays.copyOf(Ints.toByteArray(value), SUMMARY_BYTES);
    }

    private static RequestRecord createRequest(String team, int value, RequestKey... keys) {
        return new RequestRecord(
                team,
                List.of(keys),
                List.of(),
                Map.of(9L, new int[] {20, 25}),
                0,
                List.of(),
                List.of(),
                createSummary(value));
    }
}
