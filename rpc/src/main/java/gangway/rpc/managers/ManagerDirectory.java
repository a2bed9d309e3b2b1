package gangway.rpc.managers;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import gangway.columnar.DiskFiles;
import gangway.control.protocol.ManagerMessage;
import gangway.node.NodeConfig;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.codec.Codec;
import gangway.transport.NodeAddress;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The managers to which a worker or coordinator sends. It starts with {@code --managers}, and follows each {@link ManagerList}. The
 * file {@code managers} keeps the latest list for later starts, unless the option has changed by then. Thread-safe.
 */
public final class ManagerDirectory {
    private static final Logger LOG = LoggerFactory.getLogger(ManagerDirectory.class);
    private static final Codec<StoredList> CODEC = Codec.of(StoredList.class);

    private record StoredList(Set<String> configuredAddresses, ManagerList list) {}

    private final RpcEndpoint endpoint;
    private final Path file;
    private final Set<String> configuredAddresses;
    private final List<Consumer<List<String>>> listeners = new CopyOnWriteArrayList<>();
    private final Object fileLock = new Object();
    private volatile @Nullable ManagerList learnedList;
    private volatile List<NodeAddress> addresses;

    /** The latest list, even if a changed option overrides it, unless that option has only one manager. */
    private volatile @Nullable ManagerList knownList;

    /** {@code clusterId} is 0 unless the node's directory is bound to a cluster. */
    public ManagerDirectory(NodeConfig config, RpcEndpoint endpoint, long clusterId) {
        this.endpoint = endpoint;
        file = config.dataDirectory().resolve("managers");
        configuredAddresses = ImmutableSet.copyOf(Lists.transform(config.managers(), NodeAddress::toString));
        addresses = config.managers();
        StoredList stored = readFile();
        if (stored != null && stored.configuredAddresses().equals(configuredAddresses)) {
            adoptList(stored.list());
        } else if (stored != null && addresses.size() > 1) {
            knownList = stored.list();
        }
        endpoint.onMessage(ManagerList.class, (sender, list) -> onList(sender, list, clusterId));
    }

    public List<NodeAddress> getAddresses() {
        return addresses;
    }

    public List<String> formatAddresses() {
        return addresses.stream().map(NodeAddress::toString).toList();
    }

    /** Precedes each heartbeat and renewal with the known list, from which a manager with an old or empty disk learns that it is not alone. */
    public void sendMessage(String address, Object message) {
        NodeAddress receiver = NodeAddress.parse(address);
        ManagerList list = knownList;
        if (list != null
                && (message instanceof ManagerMessage.Heartbeat || message instanceof ManagerMessage.Renewal)) {
            endpoint.send(receiver, list);
        }
        endpoint.send(receiver, message);
    }

    /** {@code listener} gets each later list, on an I/O thread. Add it before the endpoint starts. */
    public void addListener(Consumer<List<String>> listener) {
        listeners.add(listener);
    }

    /** A manager that this node does not know can find a worker that was down while all others were replaced. */
    private synchronized void onList(NodeAddress sender, ManagerList list, long storedClusterId) {
        ManagerList previous = learnedList;
        boolean isSameCluster = list.clusterId() == (previous == null ? storedClusterId : previous.clusterId());
        if (isSameCluster ? previous == null || list.isNewerThan(previous) : addresses.contains(sender)) {
            adoptList(list);
            LOG.info("The managers are now {}", list.addresses());
            listeners.forEach(listener -> listener.accept(list.addresses()));
            Thread.startVirtualThread(this::writeFile);
        }
    }

    private void adoptList(ManagerList list) {
        learnedList = list;
        knownList = list;
        addresses = list.addresses().stream().map(NodeAddress::parse).toList();
    }

    private @Nullable StoredList readFile() {
        try {
            if (Files.notExists(file)) {
                return null;
            }
            String text = new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
            String body = text.substring(text.indexOf('\n') + 1);
            if (text.equals(DiskFiles.prependChecksum(body))) {
                return CODEC.decode(HexFormat.of().parseHex(body));
            }
            LOG.warn("Using --managers, because {} has a checksum mismatch", file);
        } catch (IOException exception) {
            LOG.warn("Using --managers, because {} is unreadable: {}", file, exception.toString());
        }
        return null;
    }

    private void writeFile() {
        synchronized (fileLock) {
            try {
                byte[] bytes = CODEC.encode(new StoredList(configuredAddresses, requireNonNull(learnedList)));
                DiskFiles.replaceFile(
                        file, DiskFiles.prependChecksum(HexFormat.of().formatHex(bytes)));
            } catch (IOException exception) {
                LOG.warn("Cannot write {}, so update --managers before the next start: {}", file, exception.toString());
            }
        }
    }
}
