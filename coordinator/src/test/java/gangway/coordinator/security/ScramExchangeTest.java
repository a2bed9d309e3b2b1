package gangway.coordinator.security;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScramExchangeTest {
    @ParameterizedTest
    @CsvSource({
        "SCRAM-SHA-256, y",
        "SCRAM-SHA-256, p=tls-server-end-point",
        "SCRAM-SHA-256-PLUS, n",
        "SCRAM-SHA-256-PLUS, p=tls-unique",
        "SCRAM-SHA-1, n"
    })
    @SuppressWarnings("NullAway") // A refused exchange does not read the certificate.
    void refusesAMechanismOrChannelBindingThatWasNotOffered(String mechanismName, String bindingFlag) {
        ScramExchange exchange = new ScramExchange(ScramVerifier.fromPassword("secret"), null, _ -> {});

        assertThatThrownBy(() -> exchange.answerFirstMessage(mechanismName, bindingFlag + ",,n=,r=nonce"))
                .hasMessageEndingWith("was not offered");
    }
}
