package gangway.worker.health;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LinkRateMeterTest {
    @Test
    void readsInterfaceWhoseNameIsNotUtf8(@TempDir Path directory) throws IOException {
        Path counters = Files.writeString(directory.resolve("dev"), """
                Inter-|   Receive
                 face |bytes    packets
                    lo:     100       1
                  län0:     200       2
                  eth0:30000000       3
                """, ISO_8859_1);

        assertThat(LinkRateMeter.readInterfaces(counters))
                .extracting(fields -> fields.get(1))
                .containsExactly("200", "30000000");
    }
}
