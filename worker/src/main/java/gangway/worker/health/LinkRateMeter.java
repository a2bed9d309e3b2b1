package gangway.worker.health;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import gangway.control.health.LinkRateTracker;
import gangway.control.protocol.ManagerMessage;
import gangway.control.worker.WorkerController;
import gangway.rpc.query.LinkMonitor;
import gangway.worker.exchange.SendWindow;
import gangway.worker.scheduler.KernelThreads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Performs the I/O of a {@link LinkRateTracker}. Confined to the timer. */
public final class LinkRateMeter {
    private static final Path INTERFACE_COUNTERS = Path.of("/proc/net/dev");
    private static final int HEADER_LINE_COUNT = 2;
    private static final int RECEIVED_BYTES_INDEX = 1;
    private static final int SENT_BYTES_INDEX = 9;
    private static final Splitter FIELD_SPLITTER =
            Splitter.on(CharMatcher.anyOf(" :")).omitEmptyStrings();

    private final LinkRateTracker tracker = new LinkRateTracker();
    private final SendWindow window;
    private final WorkerController controller;
    private final LinkMonitor links;
    private final int coreCount;

    public LinkRateMeter(SendWindow window, WorkerController controller, LinkMonitor links, int coreCount) {
        this.window = window;
        this.controller = controller;
        this.links = links;
        this.coreCount = coreCount;
    }

    /** Reports a slow link to the managers, and returns whether the host has a low rate. */
    public boolean onTick(int workerIndex, boolean isBusy) {
        LinkRateTracker.State state = LinkRateTracker.State.NORMAL;
        if (isBusy) {
            state = tracker.addSample(readSample(), controller.getUsualBytesPerSecond());
        } else {
            tracker.clear();
        }
        controller.setPeakBytesPerSecond(tracker.getPeakBytesPerSecond());
        if (state == LinkRateTracker.State.SLOW_LINK) {
            links.sendToManagers(new ManagerMessage.SlowLinkReport(workerIndex));
        }
        return state != LinkRateTracker.State.NORMAL;
    }

    private LinkRateTracker.Sample readSample() {
        List<List<String>> interfaces = readInterfaces(INTERFACE_COUNTERS);
        return new LinkRateTracker.Sample(
                System.nanoTime(),
                KernelThreads.readProcessCpuNanos() / coreCount,
                sumField(interfaces, SENT_BYTES_INDEX),
                sumField(interfaces, RECEIVED_BYTES_INDEX),
                window.estimateBacklogNanos(),
                window.pollAcknowledgements());
    }

    /** Returns the fields of each interface except loopback. A name is a byte string, which need not be UTF-8. */
    static List<List<String>> readInterfaces(Path counters) {
        try {
            return Files.readAllLines(counters, ISO_8859_1).stream()
                    .skip(HEADER_LINE_COUNT)
                    .map(FIELD_SPLITTER::splitToList)
                    .filter(fields -> !fields.getFirst().equals("lo"))
                    .toList();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static long sumField(List<List<String>> interfaces, int fieldIndex) {
        return interfaces.stream()
                .mapToLong(fields -> Long.parseLong(fields.get(fieldIndex)))
                .sum();
    }
}
