package gangway.manager;

import gangway.node.NodeConfig;
import gangway.node.options.StartupException;
import gangway.transport.NodeAddress;
import java.util.Comparator;
import java.util.List;

/**
 * The managers' addresses, sorted so that a member's index does not depend on the order of {@code --managers}.
 *
 * @param self the index of this manager
 */
public record ManagerGroup(List<NodeAddress> addresses, int self) {
    /** Refuses the sizes in which MicroRaft commits without a majority. */
    public static void checkSize(int managerCount) {
        if (managerCount % 2 == 0 && managerCount != 2) {
            throw new StartupException("--managers must give 2 or an odd number of managers, got " + managerCount);
        }
    }

    static ManagerGroup fromConfig(NodeConfig config) {
        List<NodeAddress> addresses = sortAddresses(config.managers());
        NodeAddress ownAddress = new NodeAddress(config.advertisedHost(), config.port());
        if (!addresses.contains(ownAddress)) {
            throw new StartupException("--managers %s does not contain this manager's --advertise and --port, %s"
                    .formatted(addresses, ownAddress));
        }
        return new ManagerGroup(addresses, addresses.indexOf(ownAddress));
    }

    /** Returns the form in which a data directory records its group. */
    static List<String> formatMembers(List<NodeAddress> addresses) {
        return sortAddresses(addresses).stream().map(NodeAddress::toString).toList();
    }

    private static List<NodeAddress> sortAddresses(List<NodeAddress> addresses) {
        List<NodeAddress> sorted = addresses.stream()
                .distinct()
                .sorted(Comparator.comparing(NodeAddress::toString))
                .toList();
        checkSize(sorted.size());
        return sorted;
    }
}
