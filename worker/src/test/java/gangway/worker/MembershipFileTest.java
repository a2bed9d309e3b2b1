package gangway.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembershipFileTest {
    @TempDir
    Path directory;

    @Test
    void bindsDirectoryToClusterAndName() throws IOException {
        Path path = directory.resolve("membership");
        new MembershipFile(path, "worker-0").storeClusterId(-42);

        assertThat(new MembershipFile(path, "worker-0").getClusterId()).isEqualTo(-42);
        assertThatThrownBy(() -> new MembershipFile(path, "worker-1"))
                .hasMessageContaining("belongs to worker \"worker-0\"");
    }

    @Test
    void refusesUnknownFormatVersion() throws IOException {
        Path path = Files.write(directory.resolve("membership"), List.of("2", "42", "worker-0"));

        assertThatThrownBy(() -> new MembershipFile(path, "worker-0")).hasMessageContaining("format version 1");
    }
}
