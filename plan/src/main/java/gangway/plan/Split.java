package gangway.plan;

/** The rows of a read whose hashes fall into the buckets from {@code startBucket} up to, but excluding, {@code endBucket}. */
public record Split(int startBucket, int endBucket) {
    public static final int BUCKET_COUNT = 256;

    public int countBuckets() {
        return endBucket - startBucket;
    }
}
