package gangway.coordinator.http;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.stream.Stream;

/**
 * Disables reverse DNS lookups. The JDK's HTTPS server makes one for each connection, which holds a carrier thread for as long
 * as the resolver is silent. The JDK loads this class as a service.
 */
public final class ForwardOnlyResolverProvider extends InetAddressResolverProvider {
    @Override
    public InetAddressResolver get(Configuration configuration) {
        return new InetAddressResolver() {
            @Override
            public Stream<InetAddress> lookupByName(String host, LookupPolicy policy) throws UnknownHostException {
                return configuration.builtinResolver().lookupByName(host, policy);
            }

            @Override
            public String lookupByAddress(byte[] address) throws UnknownHostException {
                throw new UnknownHostException("reverse lookups are disabled");
            }
        };
    }

    @Override
    public String name() {
        return "forward-only";
    }
}
