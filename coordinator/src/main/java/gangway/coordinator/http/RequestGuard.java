package gangway.coordinator.http;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.coordinator.security.Authenticator;
import gangway.coordinator.security.Identity;
import java.util.Base64;
import java.util.Objects;

/** Checks where a request comes from and who sends it. */
final class RequestGuard {
    private static final String BASIC_PREFIX = "Basic ";
    private static final String BEARER_PREFIX = "Bearer ";

    private record Login(String userName, String password) {}

    private final boolean usesTls;
    private final Authenticator authenticator;

    RequestGuard(boolean usesTls, Authenticator authenticator) {
        this.usesTls = usesTls;
        this.authenticator = authenticator;
    }

    /**
     * Refuses requests that a web page of another site makes. Without TLS the server is on loopback and asks for no
     * password, so any other {@code Host} is DNS rebinding. With TLS, the client has verified the name.
     */
    void checkHostAndOrigin(Exchange exchange) {
        String host = Objects.requireNonNullElse(exchange.findHeader("Host"), "");
        if (!usesTls && !isLoopback(host)) {
            throw new HttpException(
                    HTTP_FORBIDDEN,
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "Host \"%s\" is not localhost or a loopback address".formatted(host));
        }
        String origin = exchange.findHeader("Origin");
        String expectedOrigin = (usesTls ? "https://" : "http://") + host;
        if (origin != null && !origin.equalsIgnoreCase(expectedOrigin)) {
            throw new HttpException(
                    HTTP_FORBIDDEN,
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "Origin \"%s\" differs from \"%s\"".formatted(origin, expectedOrigin));
        }
    }

    /** Admits any user, and on a local cluster also a request that names none. It needs no manager. */
    void requirePasswordIfSecured(Exchange exchange) {
        if (usesTls) {
            Login login = parseLogin(exchange);
            authenticator.checkLastKnownPassword(login.userName(), login.password(), exchange.getClientAddress());
        }
    }

    Identity authenticateUser(Exchange exchange) {
        String authorization = Objects.requireNonNullElse(exchange.findHeader("Authorization"), "");
        if (authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
            return authenticator.authenticateToken(
                    authorization.substring(BEARER_PREFIX.length()).strip(), exchange.getClientAddress());
        }
        Login login = parseLogin(exchange);
        return authenticator.authenticate(
                login.userName(), login.password(), exchange.getClientAddress(), /* isRequest= */ true);
    }

    private static Login parseLogin(Exchange exchange) {
        String credentials = decodeCredentials(Objects.requireNonNullElse(exchange.findHeader("Authorization"), ""));
        int separatorIndex = credentials.indexOf(':');
        if (separatorIndex <= 0) {
            throw new SqlException(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                    "the request needs a Basic Authorization header with a user name");
        }
        return new Login(credentials.substring(0, separatorIndex), credentials.substring(separatorIndex + 1));
    }

    /** Returns {@code user:password}, or the empty string if the header is malformed. */
    private static String decodeCredentials(String authorization) {
        if (!authorization.regionMatches(true, 0, BASIC_PREFIX, 0, BASIC_PREFIX.length())) {
            return "";
        }
        try {
            String credentials = new String(
                    Base64.getDecoder()
                            .decode(authorization
                                    .substring(BASIC_PREFIX.length())
                                    .strip()),
                    UTF_8);
            return credentials.indexOf('\0') < 0 ? credentials : "";
        } catch (IllegalArgumentException _) {
            return "";
        }
    }

    private static boolean isLoopback(String hostHeader) {
        try {
            String host = HostAndPort.fromString(hostHeader).getHost();
            return host.equalsIgnoreCase("localhost")
                    || InetAddresses.forString(host).isLoopbackAddress();
        } catch (IllegalArgumentException _) {
            return false;
        }
    }
}
