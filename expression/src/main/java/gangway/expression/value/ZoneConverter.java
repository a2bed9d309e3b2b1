package gangway.expression.value;

import static gangway.expression.value.DateTimes.MICROS_PER_DAY;
import static gangway.expression.value.DateTimes.MICROS_PER_SECOND;

import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.util.Arrays;

/** Converts like {@link TimeZones}, with a direct-mapped cache of the days that are far from any transition. Not thread-safe. */
public final class ZoneConverter {
    private static final int SLOT_COUNT = 1024;

    /** A converter of a single constant allocates no cache. */
    private static final int UNCACHED_CALL_COUNT = 16;

    private static final int NEAR_TRANSITION = Integer.MIN_VALUE;

    private final ZoneId zone;
    private int[] slotDates = {};
    private int[] slotOffsets = {};
    private int callCount;

    public ZoneConverter(ZoneId zone) {
        this.zone = zone;
    }

    public long convertToLocal(long utcTimestamp) {
        int offsetSeconds = findOffsetSeconds(utcTimestamp);
        return offsetSeconds == NEAR_TRANSITION
                ? TimeZones.convertToLocal(utcTimestamp, zone)
                : utcTimestamp + offsetSeconds * MICROS_PER_SECOND;
    }

    public long convertToUtc(long localTimestamp) {
        int offsetSeconds = findOffsetSeconds(localTimestamp);
        return offsetSeconds == NEAR_TRANSITION
                ? TimeZones.convertToUtc(localTimestamp, zone)
                : DateTimes.addMicros(localTimestamp, -offsetSeconds * MICROS_PER_SECOND);
    }

    private int findOffsetSeconds(long timestamp) {
        if (zone instanceof ZoneOffset offset) {
            return offset.getTotalSeconds();
        }
        int date = (int) DateTimes.getDate(timestamp);
        int slot = date & (SLOT_COUNT - 1);
        return slot < slotDates.length && slotDates[slot] == date ? slotOffsets[slot] : fillSlot(slot, date);
    }

    /** The offset is constant from a day before {@code date} to a day after it, so the date may be in UTC or local. */
    private int fillSlot(int slot, int date) {
        if (slotDates.length == 0) {
            if (++callCount <= UNCACHED_CALL_COUNT) {
                return NEAR_TRANSITION;
            }
            slotDates = new int[SLOT_COUNT];
            slotOffsets = new int[SLOT_COUNT];
            Arrays.fill(slotDates, Integer.MIN_VALUE);
        }
        Instant start = Instant.ofEpochSecond((date - 1L) * (MICROS_PER_DAY / MICROS_PER_SECOND));
        ZoneOffsetTransition transition = zone.getRules().nextTransition(start);
        boolean isConstant = transition == null || transition.getInstant().isAfter(start.plus(Duration.ofDays(3)));
        slotDates[slot] = date;
        slotOffsets[slot] = isConstant ? zone.getRules().getOffset(start).getTotalSeconds() : NEAR_TRANSITION;
        return slotOffsets[slot];
    }
}
