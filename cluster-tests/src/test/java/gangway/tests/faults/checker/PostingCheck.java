package gangway.tests.faults.checker;

import static gangway.tests.faults.history.Event.POSTING_DELETE_INTERVAL;
import static gangway.tests.faults.history.Event.ROWS_PER_WRITE;
import static java.util.Comparator.comparingLong;

import gangway.tests.faults.checker.Violation.Promise;
import gangway.tests.faults.history.Call;
import gangway.tests.faults.history.Event.PostingRead;
import gangway.tests.faults.history.Event.PostingRefresh;
import gangway.tests.faults.history.Event.PostingRequest;
import gangway.tests.faults.history.Event.PostingRows;
import gangway.tests.faults.history.Event.PostingSource;
import gangway.tests.faults.history.Event.PostingWrite;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * P6 for cached reads, time travel and materialized views. Each read of {@code postings} must show one whole version, which
 * is at least the latest one that was known before its lower bound in time, and at most the latest one sent before its upper bound.
 */
final class PostingCheck {
    /** The highest version that was reached by each time. The schema creates version 1. */
    private static final class Timeline {
        private final NavigableMap<Long, Long> versionsByMillis = new TreeMap<>(Map.of(Long.MIN_VALUE, 1L));

        void addVersion(long timeMillis, long version) {
            if (version > findVersion(timeMillis)) {
                versionsByMillis.tailMap(timeMillis, true).values().removeIf(later -> later <= version);
                versionsByMillis.put(timeMillis, version);
            }
        }

        long findVersion(long timeMillis) {
            return versionsByMillis.floorEntry(timeMillis).getValue();
        }
    }

    private final History history;
    private final CheckReport report;
    private final Timeline sentVersions = new Timeline();
    private final Timeline knownVersions = new Timeline();
    private final Timeline knownViewVersions = new Timeline();

    PostingCheck(History history, CheckReport report) {
        this.history = history;
        this.report = report;
    }

    void checkHistory() {
        if (history.listEvents(PostingRequest.class).isEmpty()) {
            return;
        }
        for (PostingWrite write : history.listEvents(PostingWrite.class)) {
            if (write.call().mayHaveCommitted()) {
                sentVersions.addVersion(write.call().startMillis(), write.version());
            }
            if (write.call().hasSucceeded()) {
                knownVersions.addVersion(write.call().endMillis(), write.version());
            }
        }
        List<PostingRead> reads = history.listSuccesses(PostingRead.class).stream()
                .filter(this::checkRows)
                .toList();
        for (PostingRead read : reads) {
            knownVersions.addVersion(read.call().endMillis(), read.rows().maxVersion());
            if (read.source() == PostingSource.MATERIALIZED_VIEW) {
                knownViewVersions.addVersion(
                        read.call().endMillis(), read.rows().maxVersion());
            }
        }
        for (PostingRefresh refresh : history.listSuccesses(PostingRefresh.class)) {
            Call call = refresh.call();
            knownViewVersions.addVersion(call.endMillis(), knownVersions.findVersion(call.startMillis() - 1));
        }
        reads.forEach(this::checkStaleness);
        checkPastOrder(reads);
        for (PostingSource source : PostingSource.values()) {
            if (reads.stream()
                    .noneMatch(read -> read.source() == source && read.rows().maxVersion() > 1)) {
                report.addViolation(Promise.P6, "unchecked: no read of %s saw a written version".formatted(source));
            }
        }
    }

    /** Returns whether {@code read} shows a whole version that had been sent. */
    private boolean checkRows(PostingRead read) {
        report.incrementCount("PostingRead by source", read.source().toString());
        long version = read.rows().maxVersion();
        long sentVersion = sentVersions.findVersion(
                read.source() == PostingSource.PAST
                        ? read.pastMillis()
                        : read.call().endMillis());
        if (version > sentVersion) {
            report.addViolation(Promise.P6, "expected at most version %s: %s".formatted(sentVersion, read));
            return false;
        }
        if (!read.rows().equals(computeRows(version))) {
            report.addViolation(Promise.P6, "expected %s: %s".formatted(computeRows(version), read));
            return false;
        }
        return true;
    }

    private void checkStaleness(PostingRead read) {
        long minVersion = switch (read.source()) {
            case CURRENT -> knownVersions.findVersion(read.call().startMillis() - 1);
            case PAST -> knownVersions.findVersion(read.pastMillis() - 1);
            case MATERIALIZED_VIEW -> knownViewVersions.findVersion(read.call().startMillis() - 1);
        };
        if (read.rows().maxVersion() < minVersion) {
            report.addViolation(Promise.P6, "expected at least version %s: %s".formatted(minVersion, read));
        }
    }

    /** A read of one time always gives the same version, and a later time never gives an earlier one. */
    private void checkPastOrder(List<PostingRead> reads) {
        List<PostingRead> pastReads = reads.stream()
                .filter(read -> read.source() == PostingSource.PAST)
                .sorted(comparingLong(PostingRead::pastMillis))
                .toList();
        for (int index = 1; index < pastReads.size(); index++) {
            PostingRead previous = pastReads.get(index - 1);
            PostingRead read = pastReads.get(index);
            long step = read.rows().maxVersion() - previous.rows().maxVersion();
            if (step < 0 || (step > 0 && read.pastMillis() == previous.pastMillis())) {
                report.addViolation(Promise.P6, "the past has changed: %s and %s".formatted(previous, read));
            }
        }
    }

    static PostingRows computeRows(long version) {
        long minVersion = Math.max(0, (version / POSTING_DELETE_INTERVAL - 1) * POSTING_DELETE_INTERVAL) + 1;
        return new PostingRows(
                minVersion,
                version,
                (version - minVersion + 1) * ROWS_PER_WRITE,
                LongStream.rangeClosed(minVersion, version).sum()
                        * LongStream.rangeClosed(1, ROWS_PER_WRITE).sum());
    }
}
