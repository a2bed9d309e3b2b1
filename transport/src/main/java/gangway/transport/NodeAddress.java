package gangway.transport;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;

/** The host and port at which other nodes reach a node. */
public record NodeAddress(String host, int port) {
    /** Parses {@code HOST:PORT}. An IPv6 literal is enclosed in brackets. */
    public static NodeAddress parse(String text) {
        HostAndPort parsed = HostAndPort.fromString(text.strip());
        checkArgument(parsed.hasPort() && !parsed.getHost().isEmpty(), "expected HOST:PORT, got \"%s\"", text);
        return new NodeAddress(parsed.getHost(), parsed.getPort());
    }

    @Override
    public String toString() {
        return HostAndPort.fromParts(host, port).toString();
    }
}
