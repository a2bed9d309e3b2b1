package gangway.columnar;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.symbol.SymbolEncoder;
import gangway.columnar.symbol.SymbolTable;
import gangway.columnar.symbol.SymbolTrainer;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SymbolTableTest {
    static IntStream generateSeeds() {
        return IntStream.range(0, 60);
    }

    /** The words include zeros and the escape's value, and the text may have other words than the sample. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void restoresEveryRangeOfAnyBytes(int seed) {
        Random random = new Random(seed);
        byte[] sample = generateWords(random);
        byte[] text = seed % 3 == 0 ? generateWords(random) : sample;
        SymbolEncoder encoder = SymbolTrainer.trainEncoder(sample);

        for (int length = 0; length < 3000; length += 1 + length / 20) {
            int start = length % 2 == 0 ? text.length - length : random.nextInt(text.length - length);
            assertRoundTrip(encoder, text, start, start + length);
        }
    }

    @Test
    void shrinksSimilarStringsToLessThanAThird() {
        Random random = new Random(1);
        StringBuilder urls = new StringBuilder();
        while (urls.length() < 4 * SymbolTrainer.SAMPLE_BYTES) {
            urls.append("https://example.org/")
                    .append(random.nextBoolean() ? "orders/" : "größen?id=")
                    .append(random.nextInt(100_000));
        }
        byte[] text = urls.toString().getBytes(UTF_8);

        int byteCount = assertRoundTrip(SymbolTrainer.trainEncoder(text), text, text.length / 2, text.length);

        assertThat(byteCount).isLessThan(text.length / 2 / 3);
    }

    /** Uses buffers of the least permitted size and a serialized table, and returns the encoded size. */
    private static int assertRoundTrip(SymbolEncoder encoder, byte[] text, int start, int end) {
        byte[] codes = new byte[1 + SymbolEncoder.getMaxEncodedBytes(end - start)];
        int codesEnd = encoder.encodeText(text, start, end, codes, 1);
        ByteBuffer table = ByteBuffer.allocate(SymbolTable.MAX_SERIALIZED_BYTES);
        encoder.getTable().writeTo(table);
        byte[] decoded = new byte[end - start + Long.BYTES - 1];

        int length = SymbolTable.readFrom(table.flip()).decodeText(codes, 1, codesEnd, decoded, 0);

        assertThat(Arrays.copyOf(decoded, length)).isEqualTo(Arrays.copyOfRange(text, start, end));
        return codesEnd - 1;
    }

    private static byte[] generateWords(Random random) {
        int alphabetSize = 1 << random.nextInt(9);
        byte[][] words = new byte[1 << random.nextInt(13)][];
        for (int index = 0; index < words.length; index++) {
            words[index] = new byte[1 + random.nextInt(12)];
            for (int offset = 0; offset < words[index].length; offset++) {
                words[index][offset] = (byte) -random.nextInt(alphabetSize);
            }
        }
        ByteBuffer text = ByteBuffer.allocate(SymbolTrainer.SAMPLE_BYTES);
        while (text.hasRemaining()) {
            byte[] word = words[random.nextInt(words.length)];
            text.put(word, 0, Math.min(word.length, text.remaining()));
        }
        return text.array();
    }
}
