package gangway.rpc.stream;

import gangway.rpc.BulkMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message between an {@link OutboundStream} and its {@link InboundStream}. */
public sealed interface StreamMessage {
    StreamId streamId();

    /** Consecutive pages with {@code rowCount} rows in total. Only a producer that succeeded sends an end marker. */
    record StreamData(
            StreamId streamId,
            long firstPageIndex,
            List<byte[]> pages,
            long rowCount,
            @Nullable EndMarker endMarker) implements StreamMessage, BulkMessage {
        public long countBytes() {
            long byteCount = 0;
            for (byte[] page : pages) {
                byteCount += page.length;
            }
            return byteCount;
        }
    }

    /** Allows the producer to send {@code byteCount} more bytes. */
    record StreamCredit(StreamId streamId, long byteCount) implements StreamMessage {}

    /** Tells the producer that the consumer needs no more rows. */
    record StreamClose(StreamId streamId) implements StreamMessage {}

    /** The totals of a complete stream. */
    record EndMarker(long pageCount, long rowCount) {}
}
