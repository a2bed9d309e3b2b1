package gangway.expression;

/**
 * The settings, other than the time zone, on which the text form of a value depends.
 *
 * @param isDayFirst whether {@code DateStyle} has the order DMY
 * @param usesIsoIntervals whether {@code IntervalStyle} is {@code iso_8601}
 */
public record TextStyle(boolean isDayFirst, boolean usesIsoIntervals, int extraFloatDigits) {
    public static final TextStyle DEFAULT = new TextStyle(false, false, 1);
}
