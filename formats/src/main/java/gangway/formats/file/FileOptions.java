package gangway.formats.file;

import java.nio.charset.Charset;
import org.jspecify.annotations.Nullable;

/**
 * The options that settle what a file leaves open. Null means that the file decides.
 *
 * @param headerLine the line with the column names, or with {@code hasNoHeader} the first line of data
 * @param padsShortRows whether a row with too few fields lacks the last ones, and empty fields beyond the header's result from final delimiters
 * @param nullText another spelling of NULL
 * @param keepsEmptyStrings whether {@code ""} in a text column is an empty string even if a CSV file quotes every field
 * @param encoding that of CSV files without a byte order mark
 * @param timeZone that of values without an offset in a {@code timestamptz} column
 */
public record FileOptions(
        @Nullable String delimiter,
        @Nullable Integer headerLine,
        boolean hasNoHeader,
        boolean padsShortRows,
        @Nullable DateOrder dateOrder,
        @Nullable DecimalMark decimalMark,
        @Nullable String nullText,
        boolean keepsEmptyStrings,
        Charset encoding,
        String timeZone) {
    /** Throws if the sign of {@code timeZone} has two readings. */
    public void requireUnambiguousTimeZone() throws LoadException {
        // As a setting, +02:00 is a POSIX zone too.
        if (FieldConverter.POSIX_ZONE
                .matcher(timeZone.contains(":") ? "UTC" + timeZone : timeZone)
                .find()) {
            throw new LoadException("the sign of --time-zone %s has two readings; pass a name such as Europe/Berlin"
                    .formatted(timeZone));
        }
    }
}
