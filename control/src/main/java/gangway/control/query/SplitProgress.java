package gangway.control.query;

import static java.util.Objects.requireNonNull;

import gangway.plan.Split;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sizes the splits of a long read, and holds the outputs of the finished ones, which outlive a grant. Not thread-safe.
 *
 * <p>A split repeats some work, such as the build of a hash table. The first split is so small that its duration measures
 * this fixed cost, and later ones take a multiple of it.
 */
public final class SplitProgress<T> {

    private static final int SPLITS_PER_LOST_ATTEMPT = 6;
    private static final int DURATION_PER_FIXED_COST = 4;
    private static final int MAX_GROWTH_FACTOR = 4;

    private final List<T> outputs = new ArrayList<>();
    private int finishedBucketCount;
    private int nextBucketCount = 1;
    private long targetMillis;
    private boolean hasAttemptProgressed;

    /** Starts after an attempt without splits has lost {@code lostMillis} of work. */
    public SplitProgress(long lostMillis) {
        targetMillis = lostMillis / SPLITS_PER_LOST_ATTEMPT;
    }

    /** Returns the split to run next, or null if the outputs cover all rows. */
    public @Nullable Split findNextSplit() {
        return finishedBucketCount == Split.BUCKET_COUNT
                ? null
                : new Split(finishedBucketCount, Math.min(Split.BUCKET_COUNT, finishedBucketCount + nextBucketCount));
    }

    /** Adds the complete output of the split that {@link #findNextSplit} returns. */
    public void addOutput(T output, long durationMillis) {
        if (outputs.isEmpty()) {
            targetMillis = Math.max(targetMillis, DURATION_PER_FIXED_COST * durationMillis);
        }
        outputs.add(output);
        finishedBucketCount = requireNonNull(findNextSplit()).endBucket();
        hasAttemptProgressed = true;
        double factor = Math.min(MAX_GROWTH_FACTOR, (double) targetMillis / Math.max(1, durationMillis));
        // Splits shrink only after a loss. A slow one may be due to load, where smaller ones would add fixed costs.
        nextBucketCount = Math.clamp((long) Math.ceil(factor * nextBucketCount), nextBucketCount, Split.BUCKET_COUNT);
    }

    /** Halves the splits if not even one fitted between two failures. */
    public void onAttemptLost() {
        if (!hasAttemptProgressed) {
            targetMillis /= 2;
            nextBucketCount = Math.ceilDiv(nextBucketCount, 2);
        }
        hasAttemptProgressed = false;
    }

    public double getFinishedFraction() {
        return (double) finishedBucketCount / Split.BUCKET_COUNT;
    }

    public List<T> listOutputs() {
        return List.copyOf(outputs);
    }
}
