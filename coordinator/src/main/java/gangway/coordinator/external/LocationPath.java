package gangway.coordinator.external;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Location;
import gangway.control.catalog.Privilege;
import gangway.coordinator.security.AccessControl;
import gangway.coordinator.state.SessionState;
import gangway.objectstore.ObjectStore;
import gangway.objectstore.Transfers;
import gangway.plan.external.Bucket;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** A key or a prefix inside a location, as one statement uses it. */
public record LocationPath(SessionState session, Location location, Bucket bucket, String key) {
    /** Some stores and proxies resolve an empty, {@code .} or {@code ..} segment, which could lead out of the location. */
    private static final Pattern UNSAFE_KEY = Pattern.compile("(^|/)(\\.\\.?(/|$)|/)|[\\\\\\p{Cc}]");

    private static final int MAX_URL_LENGTH = 900;

    /** Finds the location of {@code url} on which the session has {@code privilege}, or throws 42501. */
    public static LocationPath resolveUrl(SessionState session, String url, Privilege privilege) {
        AccessControl access = session.getCatalogView().getAccess();
        Location location = access.catalog().external().locations().values().stream()
                .filter(candidate ->
                        url.startsWith(candidate.url()) && access.hasLocationPrivilege(candidate, privilege))
                .max(Comparator.comparingInt(candidate -> candidate.url().length()))
                .orElseThrow(() -> createPrivilegeError(url, privilege));
        return create(session, location, url);
    }

    /** {@code url} starts with that of {@code location}. */
    public static LocationPath create(SessionState session, Location location, String url) {
        if (url.length() > MAX_URL_LENGTH) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the URL has %s characters, but the limit is %s".formatted(url.length(), MAX_URL_LENGTH));
        }
        Bucket bucket = Bucket.fromUrl(location.profile(), location.url());
        LocationPath path = new LocationPath(session, location, bucket, bucket.extractKey(url));
        path.requireSafeKey(path.key);
        return path;
    }

    void requireSafeKey(String objectKey) {
        if (UNSAFE_KEY.matcher(objectKey).find()) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "%s has a backslash, a control character, or an empty, \".\" or \"..\" segment"
                            .formatted(bucket.formatUrl(objectKey)));
        }
    }

    /** Throws 42501 unless the location is unchanged in a later version of the catalog, and still grants {@code privilege}. */
    void requirePrivilege(AccessControl access, Privilege privilege) {
        Location latest = access.catalog().external().locations().get(location.name());
        if (latest == null
                || !latest.url().equals(location.url())
                || !latest.profile().equals(location.profile())
                || !access.hasLocationPrivilege(latest, privilege)) {
            throw createPrivilegeError(formatUrl(), privilege);
        }
    }

    private static SqlException createPrivilegeError(String url, Privilege privilege) {
        return new SqlException(
                SqlState.INSUFFICIENT_PRIVILEGE,
                "permission denied for %s: it is in no location on which you have the %s privilege"
                        .formatted(url, privilege),
                "gangway.locations lists your locations. An administrator runs CREATE LOCATION and GRANT ... ON LOCATION.");
    }

    public String formatUrl() {
        return bucket.formatUrl(key);
    }

    /** Returns the location's own prefix, and each longer part of {@code prefix} that ends with a slash. */
    List<String> listDirectories(String prefix) {
        int rootLength = bucket.extractKey(location.url()).length();
        return IntStream.rangeClosed(rootLength, prefix.length())
                .filter(length -> length == rootLength || prefix.charAt(length - 1) == '/')
                .mapToObj(length -> prefix.substring(0, length))
                .toList();
    }

    ObjectStore openStore() {
        return session.getServices().objectStores().openBucket(bucket);
    }

    /** Makes blocking calls that the client can cancel. */
    public <T> T callStore(Function<ObjectStore, T> call) {
        ObjectStore store = openStore();
        try (Transfers transfers = new Transfers()) {
            return session.getCancellation().awaitFuture(transfers.startCall(() -> call.apply(store)));
        }
    }

    /** Like {@link #callStore}, for several items at a time. */
    public <T> void callStoreForEach(List<T> items, BiConsumer<ObjectStore, T> call) {
        ObjectStore store = openStore();
        try (Transfers transfers = new Transfers()) {
            session.getCancellation().awaitFuture(transfers.startForEach(items, item -> call.accept(store, item)));
        }
    }
}
