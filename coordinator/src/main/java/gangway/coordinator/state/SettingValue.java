package gangway.coordinator.state;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import gangway.columnar.DataType;
import gangway.columnar.Interval;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.ticket.Priority;
import gangway.expression.SessionValues;
import gangway.expression.text.TextCodec;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The text of a setting or statement option, with parsers that report 22023 and name the parameter. */
public record SettingValue(String name, String text) {
    private static final Pattern DURATION = Pattern.compile(" *([0-9]+(?:\\.[0-9]*)?) *(d|h|min|s|ms)? *");
    private static final Pattern LIST_ELEMENT =
            Pattern.compile("\\G\\s*(?:\"((?:[^\"]|\"\")*+)\"|([^\\s,\"]+))\\s*(?:,|$)");
    private static final ImmutableMap<String, Long> MILLIS_BY_UNIT =
            ImmutableMap.of("d", 86_400_000L, "h", 3_600_000L, "min", 60_000L, "s", 1000L, "ms", 1L);

    public int parseInteger(int minimum, int maximum) {
        Integer value = Ints.tryParse(text.strip());
        if (value == null || value < minimum || value > maximum) {
            throw createError("Use an integer from %s to %s.".formatted(minimum, maximum));
        }
        return value;
    }

    public double parseDouble() {
        Double value = Doubles.tryParse(text.strip());
        if (value == null || !Double.isFinite(value)) {
            throw createError("Use a number.");
        }
        return value;
    }

    /** Returns the one of the lower-case {@code choices} that the text names. */
    public String parseChoice(String... choices) {
        String choice = Ascii.toLowerCase(text);
        if (!List.of(choices).contains(choice)) {
            throw createError("Available values: %s.".formatted(String.join(", ", choices)));
        }
        return choice;
    }

    public Priority parsePriority() {
        return Priority.fromSqlName(parseChoice("urgent", "normal", "batch"));
    }

    boolean parseBoolean() {
        return Set.of("on", "true", "yes", "1")
                .contains(parseChoice("on", "off", "true", "false", "yes", "no", "1", "0"));
    }

    public long parseMillis() {
        Matcher matcher = DURATION.matcher(text);
        if (matcher.matches()) {
            long unitMillis = requireNonNull(MILLIS_BY_UNIT.get(requireNonNullElse(matcher.group(2), "ms")));
            long millis = Math.round(Double.parseDouble(matcher.group(1)) * unitMillis);
            if (millis <= Integer.MAX_VALUE) {
                return millis;
            }
        }
        throw createError("Use a duration of at most 24 days with the unit \"ms\", \"s\", \"min\", \"h\" or \"d\".");
    }

    /** Formats a duration in the largest unit that divides it. */
    static String formatMillis(long millis) {
        return MILLIS_BY_UNIT.entrySet().stream()
                .filter(unit -> millis > 0 && millis % unit.getValue() == 0)
                .map(unit -> millis / unit.getValue() + unit.getKey())
                .findFirst()
                .orElse("0");
    }

    /** Parses a comma-separated list of identifiers, each with or without quotes. */
    public List<String> parseIdentifiers() {
        List<String> identifiers = new ArrayList<>();
        Matcher matcher = LIST_ELEMENT.matcher(text);
        int endIndex = 0;
        while (matcher.find()) {
            String quotedName = matcher.group(1);
            identifiers.add(
                    quotedName != null ? quotedName.replace("\"\"", "\"") : Ascii.toLowerCase(matcher.group(2)));
            endIndex = matcher.end();
        }
        if (!text.substring(endIndex).isBlank()) {
            throw createError("Use a comma-separated list of names.");
        }
        return identifiers;
    }

    /** Returns {@code supportedValue} if the lower-case text matches {@code spellingPattern}, or throws 0A000. */
    String requireSupported(String spellingPattern, String supportedValue) {
        if (!Ascii.toLowerCase(text).matches(spellingPattern)) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "%s \"%s\" is not supported".formatted(name, text),
                    "The default is \"%s\". The manual lists the supported values.".formatted(supportedValue));
        }
        return supportedValue;
    }

    private SqlException createError(String hint) {
        return new SqlException(
                SqlState.INVALID_PARAMETER_VALUE,
                "invalid value for parameter \"%s\": \"%s\"".formatted(name, text),
                hint);
    }

    /** Parses an interval, in which a month has 30 days. */
    public long parseIntervalMillis() {
        Interval interval = (Interval)
                TextCodec.forType(DataType.INTERVAL, SessionValues.DEFAULT).parseValue(text);
        return Duration.ofDays((long) interval.months() * Interval.DAYS_PER_MONTH + interval.days())
                .plus(interval.micros(), ChronoUnit.MICROS)
                .toMillis();
    }
}
