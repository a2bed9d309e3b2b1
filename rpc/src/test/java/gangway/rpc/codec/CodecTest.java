package gangway.rpc.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableMap;
import gangway.columnar.Interval;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class CodecTest {
    sealed interface Tree {
        enum Leaf implements Tree {
            RED,
            GREEN
        }

        record Branch(Tree left, long weight) implements Tree {}
    }

    /** {@link Tree} after each of the permitted changes. */
    sealed interface NewerTree {
        record Stump() implements NewerTree {}

        record Branch(NewerTree left, long weight, int height, List<String> labels, String name) implements NewerTree {}

        enum Leaf implements NewerTree {
            BROWN,
            GREEN,
            RED
        }
    }

    record Sample(Tree tree, List<Object> sqlValues, Map<String, Integer> counts, long[] ids, byte[] bytes) {}

    private static final Tree TREE = new Tree.Branch(Tree.Leaf.GREEN, -300);
    private static final Sample SAMPLE = new Sample(
            TREE,
            Arrays.asList(
                    null,
                    0L,
                    "",
                    "naïve 🚚",
                    new BigDecimal("-1.50"),
                    -0.0,
                    Double.NaN,
                    false,
                    new Interval(1, -2, 3),
                    Arrays.asList(1L, null)),
            ImmutableMap.of("z", 0, "a", Integer.MIN_VALUE),
            new long[] {Long.MIN_VALUE, 0, Long.MAX_VALUE},
            new byte[1000]);

    @Test
    void decodesWhatItEncodes() {
        Codec<Sample> codec = Codec.of(Sample.class);
        Sample decoded = codec.decode(codec.encode(SAMPLE));
        assertThat(decoded)
                .usingRecursiveComparison()
                .ignoringFields("sqlValues")
                .isEqualTo(SAMPLE);
        assertThat(decoded.sqlValues()).isEqualTo(SAMPLE.sqlValues());
        assertThat(decoded.counts().keySet()).containsExactly("z", "a");
    }

    @Test
    void encodingIsStable() {
        assertThat(HexFormat.of().formatHex(Codec.of(Tree.class).encode(TREE)))
                .isEqualTo("852328ee03fd264800c7ad1d08d704");
    }

    @Test
    void newerTypeReadsOlderData() {
        assertThat(Codec.of(NewerTree.class).decode(Codec.of(Tree.class).encode(TREE)))
                .isEqualTo(new NewerTree.Branch(NewerTree.Leaf.GREEN, -300, 0, List.of(), null));
    }

    @Test
    void olderTypeRefusesNewerData() {
        for (NewerTree value :
                List.of(new NewerTree.Stump(), NewerTree.Leaf.BROWN, new NewerTree.Branch(null, 1, 2, null, null))) {
            byte[] bytes = Codec.of(NewerTree.class).encode(value);
            assertThatThrownBy(() -> Codec.of(Tree.class).decode(bytes))
                    .hasMessageContaining("a newer version wrote it");
        }
    }

    @Test
    void refusesInputTruncatedAtAnyOffset() {
        byte[] bytes = Codec.of(Sample.class).encode(SAMPLE);
        for (int length = 0; length < bytes.length; length++) {
            byte[] prefix = Arrays.copyOf(bytes, length);
            assertThatThrownBy(() -> Codec.of(Sample.class).decode(prefix)).isInstanceOf(CodecException.class);
        }
    }
}
