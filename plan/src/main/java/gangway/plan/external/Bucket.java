package gangway.plan.external;

/** A bucket of the store that {@code profile} names in each node's configuration. */
public record Bucket(String profile, String name) {
    private static final String SCHEME = "s3://";

    /** Returns the bucket of {@code url}, which has the form {@code s3://BUCKET/KEY}. */
    public static Bucket fromUrl(String profile, String url) {
        return new Bucket(profile, url.substring(SCHEME.length(), url.indexOf('/', SCHEME.length())));
    }

    /** Returns the key of a URL in this bucket. */
    public String extractKey(String url) {
        return url.substring(formatUrl("").length());
    }

    public String formatUrl(String key) {
        return SCHEME + name + "/" + key;
    }
}
