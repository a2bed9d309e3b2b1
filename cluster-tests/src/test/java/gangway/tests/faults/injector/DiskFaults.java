package gangway.tests.faults.injector;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.hash.HashCode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import gangway.cli.cluster.NodeRole;
import gangway.tests.StoredSegments;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Damages data directories, and keeps the loss within what the promises cover: one disk of each role at a time. */
final class DiskFaults {
    private static final String FILLER_FILE = "filler";
    private static final double CORRUPTED_FILE_SHARE = 0.6;

    /** {@code segments} are the names of those that the node had before the loss. */
    private record Loss(NodeProcess node, Set<String> segments) {}

    private final ProcessCluster cluster;
    private final Map<NodeRole, Loss> lossesByRole = new ConcurrentHashMap<>();

    DiskFaults(ProcessCluster cluster) {
        this.cluster = cluster;
    }

    /** Returns {@code candidate}, or the node of its role that has not yet recovered from an earlier loss. */
    NodeProcess chooseLossTarget(NodeProcess candidate) throws IOException {
        Loss loss = lossesByRole.get(candidate.role);
        if (loss != null && !isRepaired(loss)) {
            return loss.node();
        }
        lossesByRole.remove(candidate.role);
        return candidate;
    }

    /** The disk of a removed node needs no repair. */
    void forgetNode(NodeProcess node) {
        lossesByRole.values().removeIf(loss -> loss.node().equals(node));
    }

    /** Deletes the data of a stopped node. */
    void wipeDisk(NodeProcess node) throws IOException {
        recordLoss(node);
        MoreFiles.deleteDirectoryContents(node.dataDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    /** Copies the data of a running node as of one instant, unless an older image exists. */
    void saveImage(NodeProcess node) throws IOException {
        if (!Files.exists(getImageDirectory(node))) {
            node.sendSignal("STOP");
            copyFiles(node.dataDirectory, getImageDirectory(node));
            node.sendSignal("CONT");
        }
    }

    void restoreImage(NodeProcess node) throws IOException {
        wipeDisk(node);
        copyFiles(getImageDirectory(node), node.dataDirectory);
    }

    /** Inverts one random byte in most files of a stopped or paused node, and returns the number of those files. */
    int corruptFiles(NodeProcess node, Random random) throws IOException {
        recordLoss(node);
        int fileCount = 0;
        for (Path file : listFiles(node.dataDirectory)) {
            try (FileChannel channel = FileChannel.open(
                    node.dataDirectory.resolve(file), StandardOpenOption.READ, StandardOpenOption.WRITE)) {
                if (channel.size() > 0 && random.nextDouble() < CORRUPTED_FILE_SHARE) {
                    long offset = random.nextLong(channel.size());
                    ByteBuffer buffer = ByteBuffer.allocate(1);
                    channel.read(buffer, offset);
                    channel.write(buffer.put(0, (byte) ~buffer.get(0)).flip(), offset);
                    fileCount++;
                }
            }
        }
        return fileCount;
    }

    void fillDisk(NodeProcess node) throws IOException {
        byte[] block = new byte[1 << 20];
        try (OutputStream output = Files.newOutputStream(node.dataDirectory.resolve(FILLER_FILE))) {
            while (true) {
                output.write(block);
            }
        } catch (IOException exception) {
            if (!exception.getMessage().contains("No space left")) {
                throw exception;
            }
        }
    }

    void freeDisk(NodeProcess node) throws IOException {
        Files.delete(node.dataDirectory.resolve(FILLER_FILE));
    }

    private void recordLoss(NodeProcess node) throws IOException {
        lossesByRole.merge(
                node.role,
                new Loss(node, StoredSegments.readChecksums(node.dataDirectory).keySet()),
                (earlier, later) -> new Loss(node, Set.copyOf(Sets.union(earlier.segments(), later.segments()))));
    }

    /** Compares segments, because {@code gangway.shards} shows a replica as in sync until its damage is detected. */
    private boolean isRepaired(Loss loss) throws IOException {
        NodeProcess node = loss.node();
        if (node.role == NodeRole.MANAGER) {
            return node.readBootLog()
                    .lines()
                    .anyMatch(line -> line.matches(".* message=(\"Following the leader\"|Leading)"));
        }
        Map<String, HashCode> checksums = StoredSegments.readChecksums(node.dataDirectory);
        for (NodeProcess peer : cluster.listNodes(node.role)) {
            Map<String, HashCode> expected =
                    Maps.filterKeys(StoredSegments.readChecksums(peer.dataDirectory), loss.segments()::contains);
            if (!checksums.entrySet().containsAll(expected.entrySet())) {
                return false;
            }
        }
        return true;
    }

    private static Path getImageDirectory(NodeProcess node) {
        return node.dataDirectory.resolveSibling(node.name + ".image");
    }

    private static void copyFiles(Path source, Path target) throws IOException {
        for (Path file : listFiles(source)) {
            MoreFiles.createParentDirectories(target.resolve(file));
            Files.copy(source.resolve(file), target.resolve(file));
        }
    }

    private static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(path -> Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS))
                    .map(directory::relativize)
                    .sorted()
                    .toList();
        }
    }
}
