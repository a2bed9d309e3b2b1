package gangway.coordinator.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableList;
import com.google.common.primitives.Bytes;
import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.util.TlsServerEndpoint;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The server side of one SCRAM-SHA-256 authentication (RFC 5802), with optional channel binding (RFC 5929). */
public final class ScramExchange {
    private static final String BINDING_MECHANISM_NAME = ScramVerifier.MECHANISM_NAME + "-PLUS";
    public static final ImmutableList<String> MECHANISM_NAMES =
            ImmutableList.of(BINDING_MECHANISM_NAME, ScramVerifier.MECHANISM_NAME);

    private static final int NONCE_LENGTH = 24;
    private static final Pattern CLIENT_FIRST =
            Pattern.compile("(?<header>[^,]+,,)(?<bare>n=[^,]*,r=(?<nonce>[!-+\\--~]+)(,.*)?)");
    private static final Pattern CLIENT_FINAL = Pattern.compile("(?<signed>.*),p=(?<proof>[A-Za-z0-9+/]{43}=)");

    private final ScramVerifier verifier;
    private final X509Certificate serverCertificate;
    private final Consumer<Boolean> loginCheck;
    private String firstMessages = "";
    private String expectedFinalPrefix = "";

    /** {@code loginCheck} receives whether the client's proof is valid, and throws to refuse the login. */
    ScramExchange(ScramVerifier verifier, X509Certificate serverCertificate, Consumer<Boolean> loginCheck) {
        this.verifier = verifier;
        this.serverCertificate = serverCertificate;
        this.loginCheck = loginCheck;
    }

    /** Returns the server-first-message. */
    public String answerFirstMessage(String mechanismName, String clientFirst) {
        Matcher message = matchMessage(CLIENT_FIRST, clientFirst);
        String nonce = message.group("nonce") + ScramFunctions.nonce(NONCE_LENGTH, ScramVerifier.RANDOM);
        String serverFirst =
                "r=%s,s=%s,i=%s".formatted(nonce, encodeBase64(verifier.salt()), verifier.iterationCount());
        firstMessages = message.group("bare") + "," + serverFirst;
        expectedFinalPrefix =
                "c=%s,r=%s,".formatted(encodeBase64(createBindingInput(mechanismName, message.group("header"))), nonce);
        return serverFirst;
    }

    /** Returns the server-final-message, or throws 28P01 if the client does not know the password. */
    public String answerFinalMessage(String clientFinal) {
        Matcher message = matchMessage(CLIENT_FINAL, clientFinal);
        String signedText = firstMessages + "," + message.group("signed");
        byte[] proof = Base64.getDecoder().decode(message.group("proof"));
        loginCheck.accept(clientFinal.startsWith(expectedFinalPrefix)
                && ScramFunctions.verifyClientProof(ScramVerifier.MECHANISM, proof, verifier.storedKey(), signedText));
        return "v="
                + encodeBase64(
                        ScramFunctions.serverSignature(ScramVerifier.MECHANISM, verifier.serverKey(), signedText));
    }

    /** Refuses the header {@code y}, by which a client says that it was offered no channel binding: a downgrade. */
    private byte[] createBindingInput(String mechanismName, String header) {
        boolean isBound = mechanismName.equals(BINDING_MECHANISM_NAME);
        if (!MECHANISM_NAMES.contains(mechanismName) || !header.equals(isBound ? "p=tls-server-end-point,," : "n,,")) {
            throw new SqlException(
                    SqlState.PROTOCOL_VIOLATION,
                    "SASL mechanism \"%s\" with channel binding header \"%s\" was not offered"
                            .formatted(mechanismName, header));
        }
        try {
            return Bytes.concat(
                    header.getBytes(UTF_8),
                    isBound ? TlsServerEndpoint.getChannelBindingHash(serverCertificate) : new byte[0]);
        } catch (GeneralSecurityException exception) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "the server's certificate does not support channel binding",
                    exception);
        }
    }

    private static Matcher matchMessage(Pattern pattern, String message) {
        Matcher matcher = pattern.matcher(message);
        if (!matcher.matches()) {
            throw new SqlException(SqlState.PROTOCOL_VIOLATION, "malformed SCRAM message");
        }
        return matcher;
    }

    private static String encodeBase64(byte[] bytes) {
        return Base64.getEncoder().encodeToString(bytes);
    }
}
