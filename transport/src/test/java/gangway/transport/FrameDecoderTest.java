package gangway.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class FrameDecoderTest implements FrameDecoder.Sink {
    private final List<String> events = new ArrayList<>();
    private final FrameDecoder decoder = new FrameDecoder(this);

    @Override
    public void onPayload(ByteBuffer payload) {
        events.add(UTF_8.decode(payload).toString());
    }

    @Override
    public void onPing() {
        events.add("ping");
    }

    @Test
    void decodesStreamSplitAtAnyOffset() throws IOException {
        ByteBuffer stream = ByteBuffer.allocate(100);
        List.of(createFrame("first"), Frame.PING, Frame.PONG, createFrame(""), createFrame("last"))
                .forEach(frame -> stream.put(frame.listParts().getFirst()));
        for (int offset = 0; offset <= stream.position(); offset++) {
            events.clear();
            decoder.decodeFrames(stream.slice(0, offset));
            decoder.decodeFrames(stream.slice(offset, stream.position() - offset));
            assertThat(events).containsExactly("first", "ping", "", "last");
        }
    }

    @Test
    void refusesCorruptPayload() {
        ByteBuffer frame = createFrame("first").listParts().getFirst().put(Frame.HEADER_BYTES, (byte) 'F');
        assertThatThrownBy(() -> decoder.decodeFrames(frame)).hasMessageContaining("checksum mismatch");
    }

    @Test
    void refusesOtherProtocolWithoutAllocating() {
        assertThatThrownBy(() -> decoder.decodeFrames(UTF_8.encode("GET / HTTP/1.1")))
                .hasMessageContaining("outside 0..1024");
    }

    @Test
    void refusesUnknownProtocolVersion() {
        ByteBuffer handshake =
                ByteBuffer.allocate(20).putInt(0, Handshake.MAGIC).putInt(4, 99);
        assertThatThrownBy(() -> Handshake.decode(handshake)).hasMessageContaining("protocol version 99");
    }

    private static Frame createFrame(String text) {
        return Frame.copyOf(text.getBytes(UTF_8));
    }
}
