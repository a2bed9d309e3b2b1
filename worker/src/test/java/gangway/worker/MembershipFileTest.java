package gangway.worker;

import static com.google.common.collect.Iterables.getOnlyElement;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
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
    void usesTheSecondCopyIfTheFirstIsUnreadable() throws IOException {
        Path path = directory.resolve("membership");
        new MembershipFile(path, "w").storeClusterId(42);
        // A directory opens, and each read fails.
        Files.delete(path);
        Files.createDirectory(path);

        assertThat(new MembershipFile(path, "w").getClusterId()).isEqualTo(42);
    }

    @Test
    void restoresEitherCopyAfterAnyByteIsDamaged() throws IOException {
        Path path = directory.resolve("membership");
        new MembershipFile(path, "w").storeClusterId(42);

        for (Path copy : List.of(path, directory.resolve("membership.copy"))) {
            byte[] expectedBytes = Files.readAllBytes(copy);
            for (int index = 0; index < expectedBytes.length; index++) {
                byte[] damagedBytes = expectedBytes.clone();
                damagedBytes[index] ^= (byte) (index % 2 == 0 ? 0x01 : 0x80);
                Files.write(copy, damagedBytes);

                MembershipFile membership = new MembershipFile(path, "w");
                assertThat(membership.getClusterId()).isEqualTo(42);
                membership.storeClusterId(42);
                assertThat(copy).hasBinaryContent(expectedBytes);
            }
        }
    }

    @Test
    void refusesUnknownFormatVersion() throws IOException {
        String body = "2\n42\nworker-0";
        Path path = Files.writeString(
                directory.resolve("membership"), Hashing.crc32c().hashString(body, UTF_8) + "\n" + body);

        assertThatThrownBy(() -> new MembershipFile(path, "worker-0")).hasMessageContaining("format version 1");
    }

    @Test
    void quarantinesSegmentsOnlyAfterBothCopiesAreLost() throws IOException {
        Path path = directory.resolve("membership");
        new MembershipFile(path, "w").storeClusterId(42);
        Path segmentDirectory = Files.createDirectory(directory.resolve("segments"));
        Path segment = Files.writeString(segmentDirectory.resolve("1_0_7.segment"), "rows");

        Files.delete(path);
        new MembershipFile(path, "w").quarantineUnownedSegments(segmentDirectory);
        assertThat(segment).exists();

        Files.delete(directory.resolve("membership.copy"));
        new MembershipFile(path, "w").quarantineUnownedSegments(segmentDirectory);
        assertThat(segment).doesNotExist();
        assertThat(getOnlyElement(MoreFiles.listFiles(directory)).resolve("1_0_7.segment"))
                .hasContent("rows");
    }
}
