package gangway.worker.health;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The TCP segments of all connections of this host. */
public record SegmentCounts(long sentCount, long retransmittedCount) {
    /** Returns the totals since the host's start. */
    public static SegmentCounts readFromKernel() {
        try {
            List<List<String>> rows = Files.readAllLines(Path.of("/proc/net/snmp")).stream()
                    .filter(line -> line.startsWith("Tcp:"))
                    .map(Splitter.on(' ')::splitToList)
                    .toList();
            return new SegmentCounts(
                    Long.parseLong(rows.get(1).get(rows.get(0).indexOf("OutSegs"))),
                    Long.parseLong(rows.get(1).get(rows.get(0).indexOf("RetransSegs"))));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    public SegmentCounts subtractCounts(SegmentCounts earlier) {
        return new SegmentCounts(sentCount - earlier.sentCount, retransmittedCount - earlier.retransmittedCount);
    }
}
