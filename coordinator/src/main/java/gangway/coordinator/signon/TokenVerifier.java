package gangway.coordinator.signon;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.collect.Sets;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.jwk.source.RateLimitReachedException;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jose.util.Resource;
import com.nimbusds.jose.util.ResourceRetriever;
import com.nimbusds.jwt.JWT;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.JWTParser;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Verifies the signed tokens of one OpenID Connect issuer, with the keys that its discovery document names. Thread-safe. */
public final class TokenVerifier {
    private static final Duration KEY_LIFETIME = Duration.ofMinutes(5);

    /** A token with an unknown key makes the verifier fetch the keys again, at most twice in this time. */
    private static final Duration MIN_FETCH_INTERVAL = Duration.ofSeconds(2);

    private static final int MAX_DOCUMENT_BYTES = 1 << 20;

    private static final String ACCESS_TOKEN_TYPE = "at+jwt";
    private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(1);

    private final URI issuer;
    private final String audience;
    private final String userClaim;
    private final String groupsClaim;
    private final DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();
    private final ResourceRetriever retriever = new DefaultResourceRetriever(
            (int) SignOnProviders.TIMEOUT.toMillis(), (int) SignOnProviders.TIMEOUT.toMillis(), MAX_DOCUMENT_BYTES);
    private volatile boolean hasLastFetchFailed;

    TokenVerifier(URI issuer, String audience, String userClaim, String groupsClaim) throws IOException {
        this.issuer = issuer;
        this.audience = audience;
        this.userClaim = userClaim;
        this.groupsClaim = groupsClaim;
        URL discoveryUrl = URI.create(
                        CharMatcher.is('/').trimTrailingFrom(issuer.toString()) + "/.well-known/openid-configuration")
                .toURL();
        JWKSource<SecurityContext> keys = JWKSourceBuilder.<SecurityContext>create(discoveryUrl, this::fetchKeys)
                .cache(KEY_LIFETIME.toMillis(), SignOnProviders.TIMEOUT.toMillis())
                .refreshAheadCache(false)
                .rateLimited(MIN_FETCH_INTERVAL.toMillis())
                .build();
        // No symmetric algorithm is accepted, because its secret would be the public key.
        processor.setJWSKeySelector(
                new JWSVerificationKeySelector<>(Sets.union(JWSAlgorithm.Family.RSA, JWSAlgorithm.Family.EC), keys));
        processor.setJWSTypeVerifier(new DefaultJOSEObjectTypeVerifier<>(
                JOSEObjectType.JWT,
                new JOSEObjectType("application/jwt"),
                new JOSEObjectType(ACCESS_TOKEN_TYPE),
                new JOSEObjectType("application/" + ACCESS_TOKEN_TYPE),
                null));
        processor.setJWTClaimsSetVerifier(new DefaultJWTClaimsVerifier<>(
                audience,
                new JWTClaimsSet.Builder().issuer(issuer.toString()).build(),
                Sets.newHashSet("exp", userClaim)));
    }

    /** May block. Throws 28P01 for an invalid token, and 57P03 if the issuer's keys are unavailable. */
    public ExternalIdentity verifyToken(String token) {
        try {
            JWT parsed = JWTParser.parse(token);
            JWTClaimsSet claims = processor.process(parsed, null);
            if (claims.getExpirationTime() == null) {
                throw createRefusal("the claim exp is null");
            }
            // The library allows a minute of clock skew, which only the start of the validity needs.
            if (claims.getExpirationTime().toInstant().isBefore(Instant.now())) {
                throw createRefusal("Expired JWT");
            }
            Instant issueTime = claims.getIssueTime() == null
                    ? Instant.EPOCH
                    : claims.getIssueTime().toInstant();
            // Its groups would supersede every change until then.
            if (issueTime.isAfter(Instant.now().plus(MAX_CLOCK_SKEW))) {
                throw createRefusal("the claim iat is in the future");
            }
            checkAuthorizedParty(parsed.getHeader().getType(), claims);
            if (userClaim.equals("email")
                    && String.valueOf(claims.getClaim("email_verified")).equals("false")) {
                throw createRefusal("the email address is not verified");
            }
            List<String> groups = claims.getClaim(groupsClaim) instanceof String group
                    ? List.of(group)
                    : requireNonNullElse(claims.getStringListClaim(groupsClaim), List.of());
            return new ExternalIdentity(
                    Strings.nullToEmpty(claims.getStringClaim(userClaim)),
                    new HashSet<>(groups),
                    Math.max(0, issueTime.toEpochMilli()),
                    Duration.ZERO);
        } catch (RateLimitReachedException _) {
            throw hasLastFetchFailed
                    ? SignOnProviders.createOutageError("OIDC provider")
                    : createRefusal("the issuer has no such key");
        } catch (KeySourceException _) {
            throw SignOnProviders.createOutageError("OIDC provider");
        } catch (ParseException | BadJOSEException | JOSEException exception) {
            throw createRefusal(String.valueOf(exception.getMessage()));
        }
    }

    /**
     * An ID token has its client in both {@code azp} and {@code aud}, and is for that client alone. In an access token, {@code azp} is
     * the program that has requested it for the audience, which may be any.
     */
    private void checkAuthorizedParty(@Nullable JOSEObjectType type, JWTClaimsSet claims) throws ParseException {
        String party = claims.getStringClaim("azp");
        boolean isAccessToken =
                type != null && Ascii.toLowerCase(type.getType()).endsWith(ACCESS_TOKEN_TYPE);
        if (party != null
                && !party.equals(audience)
                && !isAccessToken
                && claims.getAudience().contains(party)) {
            throw createRefusal("it is an ID token of the client \"%s\"".formatted(party));
        }
    }

    private Resource fetchKeys(URL discoveryUrl) throws IOException {
        try {
            Map<String, Object> document = JSONObjectUtils.parse(
                    retriever.retrieveResource(discoveryUrl).getContent());
            if (!issuer.toString().equals(document.get("issuer"))) {
                throw new IOException("the discovery document names the issuer " + document.get("issuer"));
            }
            URI keysUrl = JSONObjectUtils.getURI(document, "jwks_uri");
            if (keysUrl == null || !SignOnProviders.isProtected(keysUrl, "http")) {
                throw new IOException("jwks_uri must be an https URL, got " + keysUrl);
            }
            Resource keys = retriever.retrieveResource(keysUrl.toURL());
            hasLastFetchFailed = false;
            return keys;
        } catch (IOException | ParseException exception) {
            hasLastFetchFailed = true;
            SignOnProviders.logOutage(issuer, exception);
            throw new IOException(exception);
        }
    }

    private static SqlException createRefusal(String reason) {
        return new SqlException(SqlState.INVALID_PASSWORD, "token authentication failed: " + reason);
    }
}
