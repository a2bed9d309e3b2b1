package gangway.rpc.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.columnar.SinceVersion;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The versions here are never active, and only {@link #passesOnWhatItHasRead} reads one. */
final class VersionGateTest {
    private static final int READ_VERSION = 100;
    private static final int FUTURE_VERSION = 200;

    record Earlier(long id) {}

    record Later(
            long id,
            @SinceVersion(FUTURE_VERSION) int count,
            @SinceVersion(FUTURE_VERSION) List<String> labels) {}

    @SinceVersion(FUTURE_VERSION)
    record Added(long id) {}

    enum Color {
        RED,
        @SinceVersion(FUTURE_VERSION)
        BLUE
    }

    record Misordered(@SinceVersion(FUTURE_VERSION) int count, long id) {}

    record Ungated(long id, int count) {}

    record Forwarded(long id, @SinceVersion(READ_VERSION) int count) {}

    @Test
    void defaultValuesGiveTheEarlierEncoding() {
        byte[] bytes = Codec.of(Later.class).encode(new Later(7, 0, new ArrayList<>()));

        assertThat(bytes).isEqualTo(Codec.of(Earlier.class).encode(new Earlier(7)));
        assertThat(Codec.of(Later.class).decode(bytes)).isEqualTo(new Later(7, 0, List.of()));
    }

    @Test
    void refusesToWriteWhatIsNotActive() {
        assertThatThrownBy(() -> Codec.of(Later.class).encode(new Later(7, 1, List.of())))
                .hasMessageContaining("Later.count requires cluster version 200");
        assertThatThrownBy(() -> Codec.of(Added.class).encode(new Added(7))).hasMessageContaining("Added requires");
        assertThatThrownBy(() -> Codec.of(Color.class).encode(Color.BLUE)).hasMessageContaining("Color.BLUE requires");
        assertThat(Codec.of(Color.class).decode(Codec.of(Color.class).encode(Color.RED)))
                .isEqualTo(Color.RED);
    }

    @Test
    void refusesAGatedComponentThatIsNotLast() {
        assertThatThrownBy(() -> Codec.of(Misordered.class).encode(new Misordered(0, 7)))
                .hasMessageContaining("Misordered.id follows a component of a later cluster version");
    }

    @Test
    void passesOnWhatItHasRead() {
        Codec<Forwarded> codec = Codec.of(Forwarded.class);
        byte[] input = Codec.of(Ungated.class).encode(new Ungated(7, 1));
        assertThatThrownBy(() -> codec.encode(new Forwarded(7, 1))).isInstanceOf(CodecException.class);

        assertThat(codec.encode(codec.decode(input))).isEqualTo(input);
    }
}
