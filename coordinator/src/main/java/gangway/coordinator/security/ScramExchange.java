package gangway.coordinator.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The server side of one SCRAM-SHA-256 authentication (RFC 5802), without channel binding. */
public final class ScramExchange {
    private static final int NONCE_LENGTH = 24;
    private static final Pattern CLIENT_FIRST =
            Pattern.compile("(?<header>[ny],,)(?<bare>n=[^,]*,r=(?<nonce>[!-+\\--~]+)(,.*)?)");
    private static final Pattern CLIENT_FINAL = Pattern.compile("(?<signed>.*),p=(?<proof>[A-Za-z0-9+/]{43}=)");

    private final String userName;
    private final ScramVerifier verifier;
    private String firstMessages = "";
    private String expectedFinalPrefix = "";

    ScramExchange(String userName, ScramVerifier verifier) {
        this.userName = userName;
        this.verifier = verifier;
    }

    /** Returns the server-first-message. */
    public String answerFirstMessage(String clientFirst) {
        Matcher message = matchMessage(CLIENT_FIRST, clientFirst);
        String nonce = message.group("nonce") + ScramFunctions.nonce(NONCE_LENGTH, ScramVerifier.RANDOM);
        String serverFirst =
                "r=%s,s=%s,i=%s".formatted(nonce, encodeBase64(verifier.salt()), verifier.iterationCount());
        firstMessages = message.group("bare") + "," + serverFirst;
        expectedFinalPrefix =
                "c=%s,r=%s,".formatted(encodeBase64(message.group("header").getBytes(UTF_8)), nonce);
        return serverFirst;
    }

    /** Returns the server-final-message, or throws 28P01 if the client does not know the password. */
    public String answerFinalMessage(String clientFinal) {
        Matcher message = matchMessage(CLIENT_FINAL, clientFinal);
        String signedText = firstMessages + "," + message.group("signed");
        byte[] proof = Base64.getDecoder().decode(message.group("proof"));
        if (!clientFinal.startsWith(expectedFinalPrefix)
                || !ScramFunctions.verifyClientProof(
                        ScramVerifier.MECHANISM, proof, verifier.storedKey(), signedText)) {
            throw Authenticator.createPasswordError(userName);
        }
        return "v="
                + encodeBase64(
                        ScramFunctions.serverSignature(ScramVerifier.MECHANISM, verifier.serverKey(), signedText));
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
