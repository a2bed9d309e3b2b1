package gangway.objectstore;

import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.xml.stream.XMLStreamException;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Sends requests to the endpoint of one profile, with its credentials, and repeats those that fail temporarily. It uses nothing
 * that the SDK would find by itself: no credentials, files or proxy of the machine, and no instance metadata. Thread-safe.
 */
final class ProfileClient {
    private static final int MAX_ATTEMPT_COUNT = 10;
    private static final Duration FIRST_BACKOFF = Duration.ofMillis(100);
    private static final Duration MAX_BACKOFF = Duration.ofSeconds(5);
    private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(20);

    private static final long MIN_UPLOAD_BYTES_PER_SECOND = 256 << 10;

    /** Loading the SDK takes most of a second, so it is left to the thread of the first request. */
    private final Supplier<S3Client> client;

    ProfileClient(String profile, String endpoint, String region, String accessKey, String secretKey) {
        if (!endpoint.matches("https?://[\\w.:\\[\\]-]+/?")) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "the endpoint of profile \"%s\" must have the form https://HOST[:PORT]".formatted(profile));
        }
        client = Suppliers.memoize(() -> createClient(endpoint, region, accessKey, secretKey));
    }

    private static S3Client createClient(String endpoint, String region, String accessKey, String secretKey) {
        BackoffStrategy backoff = BackoffStrategy.exponentialDelayHalfJitter(FIRST_BACKOFF, MAX_BACKOFF);
        return S3Client.builder()
                .endpointOverride(URI.create(endpoint))
                .forcePathStyle(true)
                .region(Region.of(region))
                .credentialsProvider(StaticCredentialsProvider.create(AwsBasicCredentials.create(accessKey, secretKey)))
                .defaultsMode(DefaultsMode.LEGACY)
                // Not all stores have the newer checksums. TLS or the signature protects each request's body.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .httpClientBuilder(UrlConnectionHttpClient.builder()
                        .connectionTimeout(CONNECTION_TIMEOUT)
                        .socketTimeout(SOCKET_TIMEOUT)
                        .proxyConfiguration(proxy -> proxy.useEnvironmentVariablesValues(false)))
                .overrideConfiguration(configuration -> configuration
                        .defaultProfileFile(ProfileFile.aggregator().build())
                        .addExecutionInterceptor(new ResponseValidator())
                        .retryStrategy(AwsRetryStrategy.standardRetryStrategy().toBuilder()
                                .maxAttempts(MAX_ATTEMPT_COUNT)
                                .retryOnException(ProfileClient::isBrokenResponse)
                                .backoffStrategy(backoff)
                                .throttlingBackoffStrategy(backoff)
                                // The retries of one team's statement must not use up those of another's.
                                .circuitBreakerEnabled(false)
                                .build()))
                .build();
    }

    /** Limits each attempt to send {@code byteCount} bytes, because a socket has no timeout for writes. */
    static AwsRequestOverrideConfiguration createUploadTimeout(long byteCount) {
        return AwsRequestOverrideConfiguration.builder()
                .apiCallAttemptTimeout(SOCKET_TIMEOUT.plusSeconds(byteCount / MIN_UPLOAD_BYTES_PER_SECOND))
                .build();
    }

    /** By default, the SDK gives up if the connection ends while it parses a response. */
    private static boolean isBrokenResponse(Throwable failure) {
        return failure instanceof SdkClientException
                && Throwables.getCausalChain(failure).stream()
                        .anyMatch(cause -> cause instanceof IOException || cause instanceof XMLStreamException);
    }

    /** Turns a failure into SQLSTATE 58030, with a message that starts with "cannot" and {@code action}. */
    <T> T sendRequest(String action, Function<S3Client, T> request) {
        try {
            return request.apply(client.get());
        } catch (SdkException exception) {
            throw new SqlException(
                    SqlState.IO_ERROR, "cannot %s: %s".formatted(action, describeFailure(exception)), exception);
        }
    }

    /** Omits the store's own message, which may quote the access key or the endpoint. */
    private static String describeFailure(SdkException exception) {
        if (exception instanceof S3Exception refusal) {
            String code = refusal.awsErrorDetails().errorCode();
            return "the store answered with HTTP status %s%s%s"
                    .formatted(
                            refusal.statusCode(),
                            code == null ? "" : " (" + code + ")",
                            refusal.numAttempts() != null && refusal.numAttempts() > 1
                                    ? " after %s attempts".formatted(refusal.numAttempts())
                                    : "");
        }
        if (exception instanceof RetryableException && exception.getCause() == null) {
            return "the store's response was incomplete";
        }
        return "the request to the store failed with "
                + Throwables.getRootCause(exception).getClass().getSimpleName();
    }
}
