package gangway.tests.faults.injector;

import static com.google.common.base.Preconditions.checkState;
import static gangway.tests.faults.injector.Commands.runCommand;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import gangway.cli.cluster.NodeRole;
import gangway.tests.faults.injector.IsolatedHosts.Link;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectMapper;

/** Limits the links of the workers' {@linkplain IsolatedHosts hosts}, and injects the faults of a whole host. */
public final class ShapedHosts {
    /** With jumbo frames, a few dozen connections overflow a queue as the thousands of a large cluster do. */
    private static final int MTU_BYTES = 9000;

    private static final Pattern DEATH_VERDICT = Pattern.compile("marking (worker-\\d+) dead");

    private static final Pattern SLOW_VERDICT = Pattern.compile("avoiding (worker-\\d+): it is slow");
    private static final Pattern FAILED_ATTEMPT = Pattern.compile("time=(\\S+) .*message=\"Attempt failed\"");

    /** A classic BPF program for kernels without netem. It drops a packet if a random 32-bit number is below 5% of 2^32. */
    private static final String LOSS_PROGRAM = "4,32 0 0 4294963256,53 1 0 214748365,6 0 0 2,6 0 0 0";

    /** What happens to a host. */
    public enum HostFault {
        PAUSE,
        CUT_OFF,
        /** The host reaches the managers, the coordinators and every second other host. */
        PARTLY_CONNECTED,
        /** The processes end, and no packet tells their peers. The files keep their unsynced writes. */
        POWER_LOSS,
        /** The processes run for a fifth of the time. */
        SLOW_CPU,
        /** The same for only one worker of the host. */
        SLOW_WORKER,
        /** Each direction of the link drops 5% of the packets at random. */
        PACKET_LOSS,
        /** The link has a fifth of its rate. */
        SLOW_LINK;

        public boolean isSlowdown() {
            return compareTo(SLOW_CPU) >= 0;
        }

        /** Returns whether the managers no longer hear from the host. */
        public boolean stopsHeartbeats() {
            return !isSlowdown() && this != PARTLY_CONNECTED;
        }
    }

    /** {@code sentBytes} has an element for each direction of each limited link. The packet counts are their totals. */
    public record LinkCounters(List<Long> sentBytes, long sentPacketCount, long droppedPacketCount) {
        public LinkCounters subtractCounters(LinkCounters earlier) {
            return new LinkCounters(
                    Streams.zip(sentBytes.stream(), earlier.sentBytes.stream(), Math::subtractExact)
                            .toList(),
                    sentPacketCount - earlier.sentPacketCount,
                    droppedPacketCount - earlier.droppedPacketCount);
        }
    }

    private final ProcessCluster cluster;
    private final ImmutableListMultimap<String, NodeProcess> workersByHost;
    private final IsolatedHosts network = new IsolatedHosts();
    private int megabitsPerSecond;
    private int queueKib;
    private @Nullable DutyCycle dutyCycle;

    public ShapedHosts(ProcessCluster cluster) {
        checkState(IsolatedHosts.IS_ENABLED, "limited links need --isolated as the first argument");
        this.cluster = cluster;
        workersByHost = Multimaps.index(cluster.listNodes(NodeRole.WORKER), node -> node.host);
    }

    /** Gives both directions of each link a rate and a queue that drops what does not fit. It precedes the nodes' connections. */
    public void limitLinks(int megabitsPerSecond, int queueKib) throws IOException {
        this.megabitsPerSecond = megabitsPerSecond;
        this.queueKib = queueKib;
        for (String host : workersByHost.keySet()) {
            // Without "flood off", the bridge would copy each packet of a cut link to all hosts.
            runCommand("sh", "-ec", """
                    ip link set "$0" mtu "$1"
                    ip link set "$0" type bridge_slave flood off
                    ip -n "$0" link set eth0 mtu "$1\"""", IsolatedHosts.getNamespace(host), MTU_BYTES);
            setLinkRate(host, megabitsPerSecond);
        }
    }

    private void setLinkRate(String host, int megabits) throws IOException {
        configureLink(
                host,
                "qdisc replace dev %%s root tbf rate %smbit burst %s limit %sk"
                        .formatted(megabits, 2 * MTU_BYTES, queueKib));
    }

    /** Runs {@code tc} on both ends of the host's link. {@code argumentFormat} has a placeholder for the device. */
    private static void configureLink(String host, String argumentFormat) throws IOException {
        String namespace = IsolatedHosts.getNamespace(host);
        runCommand(
                "sh",
                "-ec",
                "tc %s; tc -n %s %s"
                        .formatted(argumentFormat.formatted(namespace), namespace, argumentFormat.formatted("eth0")));
    }

    public LinkCounters readCounters() throws IOException {
        List<JsonNode> queues = new ArrayList<>();
        for (String host : workersByHost.keySet()) {
            String output = runCommand("sh", "-ec", """
                    tc -s -j qdisc show dev "$0" root
                    tc -n "$0" -s -j qdisc show dev eth0 root""", IsolatedHosts.getNamespace(host));
            for (String line : output.lines().toList()) {
                queues.add(new ObjectMapper().readTree(line).get(0));
            }
        }
        return new LinkCounters(
                queues.stream().map(queue -> queue.get("bytes").asLong()).toList(),
                sumField(queues, "packets"),
                sumField(queues, "drops"));
    }

    public List<NodeProcess> listWorkers(int hostIndex) {
        return workersByHost.get(workersByHost.keySet().asList().get(hostIndex));
    }

    /** Returns a worker's name for each time that a manager has marked it dead so far. */
    public List<String> listDeathVerdicts() throws IOException {
        return searchLogs(NodeRole.MANAGER, DEATH_VERDICT);
    }

    /** Returns a worker's name for each time that a manager has found it slow so far. */
    public List<String> listSlowVerdicts() throws IOException {
        return searchLogs(NodeRole.MANAGER, SLOW_VERDICT);
    }

    /** Returns the time from {@code start} to each later failure of an attempt, in ascending order. */
    public List<Duration> listAttemptFailures(Instant start) throws IOException {
        return searchLogs(NodeRole.COORDINATOR, FAILED_ATTEMPT).stream()
                .map(time -> Duration.between(start, Instant.parse(time)))
                .filter(Duration::isPositive)
                .sorted()
                .toList();
    }

    private List<String> searchLogs(NodeRole role, Pattern pattern) throws IOException {
        List<String> values = new ArrayList<>();
        for (NodeProcess node : cluster.listNodes(role)) {
            pattern.matcher(node.readBootLog()).results().forEach(match -> values.add(match.group(1)));
        }
        return values;
    }

    public void startFault(HostFault fault, int hostIndex) throws IOException {
        network.cutLinks(listCutLinks(fault, hostIndex));
        for (NodeProcess worker : listWorkers(hostIndex)) {
            if (fault == HostFault.PAUSE) {
                worker.sendSignal("STOP");
            } else if (fault == HostFault.POWER_LOSS) {
                worker.killProcess();
            }
        }
        String host = listWorkers(hostIndex).getFirst().host;
        switch (fault) {
            case SLOW_CPU -> dutyCycle = new DutyCycle(listWorkers(hostIndex));
            case SLOW_WORKER -> dutyCycle = new DutyCycle(listWorkers(hostIndex).subList(0, 1));
            case SLOW_LINK -> setLinkRate(host, megabitsPerSecond / 5);
            case PACKET_LOSS -> {
                // The receiving end drops them, because a sender's TCP would learn of a drop in its own queue.
                configureLink(host, "qdisc add dev %s ingress");
                configureLink(host, "filter add dev %s ingress bpf da bytecode " + LOSS_PROGRAM.replace(" ", "\\ "));
            }
            default -> {}
        }
    }

    public void endFault(HostFault fault, int hostIndex) throws IOException {
        network.restoreLinks(listCutLinks(fault, hostIndex));
        for (NodeProcess worker : listWorkers(hostIndex)) {
            if (fault == HostFault.PAUSE) {
                worker.sendSignal("CONT");
            } else if (fault == HostFault.POWER_LOSS) {
                worker.startProcess();
            }
        }
        String host = listWorkers(hostIndex).getFirst().host;
        switch (fault) {
            case SLOW_CPU, SLOW_WORKER -> requireNonNull(dutyCycle).close();
            case SLOW_LINK -> setLinkRate(host, megabitsPerSecond);
            case PACKET_LOSS -> configureLink(host, "qdisc delete dev %s ingress");
            default -> {}
        }
    }

    private List<Link> listCutLinks(HostFault fault, int hostIndex) {
        NodeProcess worker = listWorkers(hostIndex).getFirst();
        List<String> workerHosts = workersByHost.keySet().asList();
        List<Link> links = new ArrayList<>();
        Multimaps.index(cluster.listNodes(), node -> node.host).asMap().forEach((host, nodes) -> {
            boolean isCut = switch (fault) {
                case PAUSE, SLOW_CPU, SLOW_WORKER, PACKET_LOSS, SLOW_LINK -> false;
                case CUT_OFF, POWER_LOSS -> !host.equals(worker.host);
                case PARTLY_CONNECTED -> workerHosts.contains(host) && (workerHosts.indexOf(host) + hostIndex) % 2 == 1;
            };
            if (isCut) {
                NodeProcess peer = nodes.iterator().next();
                links.addAll(List.of(new Link(worker, peer), new Link(peer, worker)));
            }
        });
        return links;
    }

    private static long sumField(List<JsonNode> queues, String name) {
        return queues.stream().mapToLong(queue -> queue.get(name).asLong()).sum();
    }
}
