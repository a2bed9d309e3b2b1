package gangway.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.postgresql.Driver;

class ConnectionOptionsTest {
    private final Properties properties = ConnectionOptions.convertEnvironment(
            Map.of("PGPASSWORD", "secret", "PGSSLMODE", "verify-full", "PGSSLROOTCERT", "ca.crt"));

    @Test
    void passesLibpqVariablesToDriver() {
        assertThat(Driver.parseURL("jdbc:postgresql://localhost/gangway", properties))
                .containsEntry("password", "secret")
                .containsEntry("sslmode", "verify-full")
                .containsEntry("sslrootcert", "ca.crt");
    }

    @Test
    void prefersUrlParameters() {
        assertThat(Driver.parseURL("jdbc:postgresql://localhost/gangway?sslmode=require", properties))
                .containsEntry("sslmode", "require");
    }
}
