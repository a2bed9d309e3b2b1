package gangway.tests.faults.injector;

import static gangway.tests.faults.injector.Commands.runCommand;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;

/**
 * Gives each host a network namespace on a common bridge, and each node a small file system. It needs the private user, network
 * and mount namespaces in which {@code bin/test-faults --isolated} runs, and which have no link to any other network.
 */
final class IsolatedHosts {
    static final boolean IS_ENABLED = Boolean.getBoolean("gangway.faults.isolated");

    private static final String SUBNET_PREFIX = "10.200.0.";
    /** No interface has this address, so packets for it are dropped without an error at the sender. */
    private static final String UNUSED_MAC_ADDRESS = "02:00:00:00:00:01";

    /** The packets from one node to another. */
    record Link(NodeProcess source, NodeProcess target) {}

    private final Multiset<Link> cutLinks = HashMultiset.create();

    static String getHostAddress(int nodeIndex) {
        return SUBNET_PREFIX + (nodeIndex + 1);
    }

    /** Returns the name of the host's namespace, and of its port on the bridge. */
    static String getNamespace(String hostAddress) {
        return "host-" + hostAddress.substring(SUBNET_PREFIX.length());
    }

    static void createHosts(List<NodeProcess> nodes) throws IOException {
        runCommand("sh", "-ec", """
                ip link add cluster type bridge
                ip address add "$0"254/24 dev cluster
                ip link set cluster up
                ip link set lo up""", SUBNET_PREFIX);
        addHosts(nodes);
    }

    /** The hosts of {@code nodes} must not exist yet. */
    static void addHosts(List<NodeProcess> nodes) throws IOException {
        for (String host : nodes.stream().map(node -> node.host).distinct().toList()) {
            runCommand("sh", "-ec", """
                    ip netns add "$0"
                    ip link add "$0" type veth peer name eth0 netns "$0"
                    ip link set "$0" master cluster up
                    ip -n "$0" address add "$1"/24 dev eth0
                    ip -n "$0" link set eth0 up
                    ip -n "$0" link set lo up""", getNamespace(host), host);
        }
        for (NodeProcess node : nodes) {
            runCommand("mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", Files.createDirectories(node.dataDirectory));
        }
    }

    synchronized void cutLinks(List<Link> links) throws IOException {
        StringBuilder script = new StringBuilder();
        for (Link link : links) {
            cutLinks.add(link);
            script.append("ip -n %s neighbor replace %s dev eth0 lladdr %s nud permanent%n"
                    .formatted(getNamespace(link.source().host), link.target().host, UNUSED_MAC_ADDRESS));
        }
        runCommand("sh", "-ec", script);
    }

    /** Restores those of {@code links} that no other fault has cut. */
    synchronized void restoreLinks(List<Link> links) throws IOException {
        StringBuilder script = new StringBuilder();
        for (Link link : links) {
            if (cutLinks.remove(link, 1) == 1) {
                script.append("ip -n %s neighbor delete %s dev eth0%n"
                        .formatted(getNamespace(link.source().host), link.target().host));
            }
        }
        runCommand("sh", "-ec", script);
    }
}
