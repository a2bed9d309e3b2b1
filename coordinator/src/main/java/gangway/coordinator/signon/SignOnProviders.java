package gangway.coordinator.signon;

import com.google.common.net.InetAddresses;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.net.URI;
import java.time.Duration;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The providers that a coordinator is configured with. Thread-safe. */
public record SignOnProviders(
        @Nullable LdapDirectory directory, @Nullable TokenVerifier tokens) {
    public static final SignOnProviders NONE = new SignOnProviders(null, null);

    /** The limit for connecting to a provider, and for each of its replies. */
    static final Duration TIMEOUT = Duration.ofSeconds(4);

    private static final Logger LOG = LoggerFactory.getLogger(SignOnProviders.class);

    /** A signed or unsigned JWT: its header is a JSON object. */
    private static final Pattern TOKEN = Pattern.compile("eyJ[\\w-]++\\.[\\w-]++\\.[\\w-]*+");

    public boolean isEmpty() {
        return directory == null && tokens == null;
    }

    /** Returns whether {@code secret} is for {@link #tokens}. It is then never sent to the directory. */
    public boolean isToken(String secret) {
        return tokens != null && TOKEN.matcher(secret).matches();
    }

    static boolean isProtected(URI url, String plainScheme) {
        String host = url.getHost();
        return host != null
                && ((plainScheme + "s").equals(url.getScheme())
                        || (plainScheme.equals(url.getScheme())
                                && (host.equals("localhost")
                                        || (InetAddresses.isUriInetAddress(host)
                                                && InetAddresses.forUriString(host)
                                                        .isLoopbackAddress()))));
    }

    static void logOutage(URI url, Exception cause) {
        LOG.atWarn()
                .addKeyValue("url", url)
                .addKeyValue("cause", cause.toString())
                .log("Sign-on provider is unavailable");
    }

    /** The client has not logged in, so it is not told the provider's address or its error. */
    static SqlException createOutageError(String provider) {
        return new SqlException(
                SqlState.CANNOT_CONNECT_NOW,
                "the %s is unavailable, so external users cannot log in".formatted(provider),
                "Try again later. The coordinator's log has the cause, and local users can still log in.");
    }
}
