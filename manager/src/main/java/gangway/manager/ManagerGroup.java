package gangway.manager;

import gangway.node.NodeConfig;
import gangway.node.options.StartupException;
import gangway.transport.NodeAddress;
import java.util.List;

/**
 * The addresses in a manager's options.
 *
 * @param seeds those of {@code --managers}, which found a new group, and tell the members of an existing one
 */
public record ManagerGroup(List<String> seeds, String self) {
    static ManagerGroup fromConfig(NodeConfig config) {
        List<String> seeds = formatMembers(config.managers());
        String self = new NodeAddress(config.advertisedHost(), config.port()).toString();
        if (!seeds.contains(self)) {
            throw new StartupException(
                    "--managers %s does not contain this manager's --advertise and --port, %s".formatted(seeds, self));
        }
        return new ManagerGroup(seeds, self);
    }

    /** Sorts the addresses, so that a founder's id does not depend on the order of {@code --managers}. */
    static List<String> formatMembers(List<NodeAddress> addresses) {
        return addresses.stream().map(NodeAddress::toString).distinct().sorted().toList();
    }
}
