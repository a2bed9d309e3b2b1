package gangway.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import org.junit.jupiter.api.Test;

final class ForwardOnlyResolverProviderTest {
    @Test
    void resolvesNamesButNoAddresses() throws UnknownHostException {
        InetAddress resolved = InetAddress.getAllByName("localhost")[0];

        assertThat(resolved.isLoopbackAddress()).isTrue();
        assertThat(InetAddress.getByAddress(resolved.getAddress()).getHostName())
                .isEqualTo(resolved.getHostAddress());
    }
}
