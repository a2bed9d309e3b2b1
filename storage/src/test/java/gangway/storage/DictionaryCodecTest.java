package gangway.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import gangway.columnar.Dictionary;
import java.io.IOException;
import java.lang.ref.WeakReference;
import org.junit.jupiter.api.Test;

class DictionaryCodecTest {
    @Test
    void retainsNoBytesOfAnUnreachableDictionary() throws IOException {
        WeakReference<byte[]> bytes =
                new WeakReference<>(readDictionary("unreachable").getEntries().bytes());

        System.gc();

        assertThat(bytes.get()).isNull();
    }

    @Test
    void sharesOnlyDictionariesWithEqualEntries() throws IOException {
        Dictionary dictionary = readDictionary("Aa");

        assertThat(readDictionary("Aa")).isSameAs(dictionary);
        // The two entries have the same hash code.
        assertThat(readDictionary("BB").getEntries().bytes()).containsExactly('B', 'B');
        assertThat(dictionary.getEntries().bytes()).containsExactly('A', 'a');
    }

    private static Dictionary readDictionary(String entry) throws IOException {
        ByteArrayDataOutput output = ByteStreams.newDataOutput();
        output.writeInt(1);
        output.writeInt(entry.length());
        entry.chars().forEach(output::writeByte);
        return DictionaryCodec.readDictionary(ByteStreams.newDataInput(output.toByteArray()));
    }
}
