package gangway.expression.pattern;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Utf8;
import gangway.columnar.DataType;
import gangway.columnar.VectorBuilder;
import gangway.expression.text.TextRows;
import gangway.expression.text.Utf8Slice;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PatternTest {
    /** The pattern has thousands of states, so they are discarded several times during one scan. */
    @Test
    void matchesWhileTheAutomatonIsRebuilt() {
        Random random = new Random(1);
        Regex regex = new Regex("a[abé]{11}c$", "");
        for (int index = 0; index < 20; index++) {
            String text = random.ints(3000, 0, 3)
                            .mapToObj(letter -> "abé".substring(letter, letter + 1))
                            .collect(Collectors.joining())
                    + "c";
            assertThat(regex.hasMatch(Utf8Slice.of(text))).isEqualTo(text.charAt(text.length() - 13) == 'a');
        }
    }

    @Test
    void likeAgreesWithEquivalentRegularExpression() {
        Random random = new Random(1);
        for (int iteration = 0; iteration < 50_000; iteration++) {
            String pattern = createText(random, 7, "a", "b", "é", "😀", "%", "%", "_");
            String text = createText(random, 12, "a", "b", "é", "😀");
            // The bytes of the neighboring rows must not affect the result.
            String padding = "ab".repeat(random.nextInt(6));
            byte[] bytes = (padding + text + createText(random, 12, "a", "b", "é", "😀")).getBytes(UTF_8);
            int[] offsets = {padding.length(), padding.length() + Utf8.encodedLength(text)};
            long[] results = new long[1];

            new LikePattern(pattern).markMatches(new TextRows(bytes, offsets, null), 1, results);

            assertThat(results[0] == 1)
                    .as("%s LIKE %s", text, pattern)
                    .isEqualTo(text.matches(pattern.replace("_", ".").replace("%", ".*")));
        }
    }

    @Test
    void finishesPatternsThatAreExponentialForBacktracking() {
        String text = "a".repeat(20_000);

        assertThat(new Regex("^(a+)+b", "").hasMatch(Utf8Slice.of(text))).isFalse();
        assertThat(new LikePattern("%a".repeat(50) + "%b%").matches(text)).isFalse();
    }

    @Test
    void refusesBoundsThatExpandToHugeAutomaton() {
        assertThatThrownBy(() -> new Regex("((a{255}){255}){255}", "").hasMatch(Utf8Slice.of("a")))
                .hasMessageContaining("too complex");
    }

    private static String createText(Random random, int maxLength, String... alphabet) {
        return random.ints(random.nextInt(maxLength + 1), 0, alphabet.length)
                .mapToObj(index -> alphabet[index])
                .collect(Collectors.joining());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "%ab%",
                "%a_bé%ba%",
                "%abbab%",
                "%_%",
                "ab%",
                "%ba",
                "a%béa",
                "abé",
                "%b%a",
                "",
                "%é%",
                "%aébé%",
                "%aéébéé%",
                "éééé%",
                "%aéééé",
                "%_b%",
                "%%a%%"
            })
    void matchesABatchLikeEachOfItsRows(String text) {
        Random random = new Random(1);
        LikePattern pattern = new LikePattern(text);
        VectorBuilder rows = new VectorBuilder(DataType.TEXT);
        long[] expected = new long[2000];
        for (int rowIndex = 0; rowIndex < expected.length; rowIndex++) {
            StringBuilder row = new StringBuilder();
            random.ints(random.nextInt(14), 0, 3).forEach(index -> row.append("abé".charAt(index)));
            rows.appendValue(row.toString());
            expected[rowIndex] = pattern.matches(row.toString()) ? 1 : 0;
        }
        long[] results = new long[expected.length];

        pattern.markMatches(TextRows.of(rows.build()), results.length, results);

        assertThat(results).contains(0, 1).isEqualTo(expected);
    }
}
