package gangway.coordinator.pgwire;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.coordinator.security.Authenticator;
import gangway.coordinator.security.Identity;
import gangway.coordinator.security.ScramExchange;
import gangway.coordinator.session.Session;
import gangway.coordinator.session.SessionManager;
import gangway.coordinator.state.SessionClient;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Takes a connection from its first byte to an open session. Stateless and shared by all connections.
 *
 * <pre>
 * [GSSENCRequest        -> 'N']
 * [SSLRequest           -> 'S' and the TLS handshake | 'N']
 * StartupMessage        -> [NegotiateProtocolVersion] [AuthenticationSASL | AuthenticationCleartextPassword]
 * [PasswordMessage]
 * [SASLInitialResponse  -> AuthenticationSASLContinue
 *  SASLResponse         -> AuthenticationSASLFinal]
 *                          AuthenticationOk BackendKeyData
 * </pre>
 */
final class StartupHandshake {
    static final int PROTOCOL_VERSION = 3 << 16;
    private static final int CANCEL_REQUEST = 80877102;
    private static final int SSL_REQUEST = 80877103;
    private static final int GSS_ENCRYPTION_REQUEST = 80877104;
    private static final int AUTHENTICATION_OK = 0;
    private static final int AUTHENTICATION_CLEARTEXT_PASSWORD = 3;
    private static final int AUTHENTICATION_SASL = 10;
    private static final int AUTHENTICATION_SASL_CONTINUE = 11;
    private static final int AUTHENTICATION_SASL_FINAL = 12;
    private static final String PROTOCOL_OPTION_PREFIX = "_pq_.";

    /** A token with many groups is larger than any other message of a login. */
    private static final int MAX_PASSWORD_MESSAGE_BYTES = 64 << 10;

    private final SessionManager sessions;
    private final Authenticator authenticator;
    private final @Nullable SSLContext sslContext;

    StartupHandshake(SessionManager sessions, Authenticator authenticator, @Nullable SSLContext sslContext) {
        this.sessions = sessions;
        this.authenticator = authenticator;
        this.sslContext = sslContext;
    }

    /** Returns the client's session, or null if the connection only carried a cancel request. */
    @Nullable
    Session openSession(ClientSocket socket, MessageReader reader, MessageWriter writer, SessionClient client) {
        ClientMessage message = reader.readStartupMessage();
        int requestCode = message.readInt();
        Set<Integer> encryptionRequests = new HashSet<>(List.of(SSL_REQUEST, GSS_ENCRYPTION_REQUEST));
        while (encryptionRequests.remove(requestCode)) {
            negotiateEncryption(socket, reader, requestCode);
            message = reader.readStartupMessage();
            requestCode = message.readInt();
        }
        if (requestCode == CANCEL_REQUEST) {
            sessions.cancelWithKey(message.readInt(), message.readInt());
            return null;
        }
        Map<String, String> parameters = readParameters(requestCode, message, writer);
        String userName = parameters.remove("user");
        if (userName == null || userName.isEmpty()) {
            throw new SqlException(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "no user name specified in startup packet");
        }
        if (sslContext != null && !socket.isEncrypted()) {
            throw new SqlException(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                    "this server accepts only TLS connections",
                    "Connect with sslmode=verify-full and the cluster's ca.crt as sslrootcert.");
        }
        Session session = sessions.openSession(authenticateUser(userName, socket, reader, writer), parameters, client);
        writer.writeBackendKey(session.getProcessId(), session.getSecretKey());
        return session;
    }

    private Identity authenticateUser(
            String userName, ClientSocket socket, MessageReader reader, MessageWriter writer) {
        InetAddress address = socket.getClientAddress();
        if (authenticator.needsProvider(userName)) {
            writer.writeAuthentication(AUTHENTICATION_CLEARTEXT_PASSWORD, "");
            String password =
                    readResponse(reader, writer, MAX_PASSWORD_MESSAGE_BYTES).readString();
            Identity identity = authenticator.authenticate(userName, password, address, /* isRequest= */ false);
            writer.writeAuthentication(AUTHENTICATION_OK, "");
            return identity;
        }
        return authenticator.recordLocalLogin(
                new Authenticator.LoginAttempt(userName, address, /* isRequest= */ false), () -> {
                    if (authenticator.isPasswordRequired()) {
                        verifyPassword(
                                authenticator.startExchange(userName, address, socket.getServerCertificate()),
                                reader,
                                writer);
                    }
                    writer.writeAuthentication(AUTHENTICATION_OK, "");
                    return authenticator.resolveIdentity(userName);
                });
    }

    private void negotiateEncryption(ClientSocket socket, MessageReader reader, int requestCode) {
        if (requestCode != SSL_REQUEST || sslContext == null) {
            socket.writeBytes(new byte[] {'N'}, 1);
            return;
        }
        // Bytes that precede the handshake are not authenticated, but would be read as if they were.
        if (reader.hasBufferedBytes()) {
            throw new SqlException(SqlState.PROTOCOL_VIOLATION, "received unencrypted data after SSL request");
        }
        socket.writeBytes(new byte[] {'S'}, 1);
        socket.startTls(sslContext);
    }

    private static Map<String, String> readParameters(int version, ClientMessage message, MessageWriter writer) {
        if (version >>> 16 != PROTOCOL_VERSION >>> 16) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "unsupported frontend protocol %s.%s: server supports 3.0"
                            .formatted(version >>> 16, version & 0xFFFF));
        }
        Map<String, String> parameters = new LinkedHashMap<>();
        List<String> unknownOptions = new ArrayList<>();
        for (String name = message.readString(); !name.isEmpty(); name = message.readString()) {
            String value = message.readString();
            if (name.startsWith(PROTOCOL_OPTION_PREFIX)) {
                unknownOptions.add(name);
            } else {
                parameters.put(name, value);
            }
        }
        message.requireEnd();
        if (version != PROTOCOL_VERSION || !unknownOptions.isEmpty()) {
            writer.writeProtocolNegotiation(PROTOCOL_VERSION, unknownOptions);
        }
        return parameters;
    }

    private static void verifyPassword(ScramExchange exchange, MessageReader reader, MessageWriter writer) {
        writer.writeAuthentication(AUTHENTICATION_SASL, String.join("\0", ScramExchange.MECHANISM_NAMES) + "\0\0");
        ClientMessage initialResponse = readSaslResponse(reader, writer);
        String mechanismName = initialResponse.readString();
        String clientFirst = initialResponse.decodeText(initialResponse.readBytes(initialResponse.readInt()));
        writer.writeAuthentication(
                AUTHENTICATION_SASL_CONTINUE, exchange.answerFirstMessage(mechanismName, clientFirst));
        String clientFinal = readSaslResponse(reader, writer).readRemainingText();
        writer.writeAuthentication(AUTHENTICATION_SASL_FINAL, exchange.answerFinalMessage(clientFinal));
    }

    private static ClientMessage readSaslResponse(MessageReader reader, MessageWriter writer) {
        return readResponse(reader, writer, MessageReader.MAX_STARTUP_MESSAGE_BYTES);
    }

    private static ClientMessage readResponse(MessageReader reader, MessageWriter writer, int maxByteCount) {
        writer.flush();
        ClientMessage message = reader.readMessage(maxByteCount);
        if (message.getType() != 'p') {
            throw new SqlException(
                    SqlState.PROTOCOL_VIOLATION,
                    "expected a SASL response or a password, got message type " + (int) message.getType());
        }
        return message;
    }
}
