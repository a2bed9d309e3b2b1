package gangway.coordinator.signon;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SignOnProvidersTest {
    @ParameterizedTest
    @CsvSource({
        "ldaps://ldap.example.com, true",
        "ldap://127.0.0.1:389, true",
        "ldap://[::1], true",
        "ldap://ldap.example.com, false",
        "ldap://localhost.example.com, false",
        "ldap://192.0.2.1, false",
        "ldaps:///, false"
    })
    void acceptsCleartextOnlyOnLoopback(URI url, boolean isExpected) {
        assertThat(SignOnProviders.isProtected(url, "ldap")).isEqualTo(isExpected);
    }
}
