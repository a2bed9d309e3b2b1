package gangway.storage;

import gangway.columnar.ValueDomain;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link ValueDomain.AnyRange}, translated to the integers that a chunk stores. */
record RangeUnion(List<IntegerDomain> ranges) {
    /** Returns null for any other kind of domain. */
    static @Nullable RangeUnion fromDomain(ValueDomain domain) {
        return domain instanceof ValueDomain.AnyRange(List<ValueDomain.Range> ranges)
                ? new RangeUnion(ranges.stream()
                        .map(range -> IntegerDomain.fromNumbers(range, /* scale= */ 0))
                        .toList())
                : null;
    }

    ZoneMatch matchZone(long minimum, long maximum) {
        for (IntegerDomain range : ranges) {
            ZoneMatch match = range.matchZone(minimum, maximum);
            if (match != ZoneMatch.NONE) {
                return match;
            }
        }
        return ZoneMatch.NONE;
    }

    /** Returns the ranges that overlap a zone, of which there is usually one. */
    List<IntegerDomain> findOverlaps(long minimum, long maximum) {
        return ranges.stream()
                .filter(range -> range.matchZone(minimum, maximum) != ZoneMatch.NONE)
                .toList();
    }
}
