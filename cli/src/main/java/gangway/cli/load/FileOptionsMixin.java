package gangway.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import gangway.formats.file.DateOrder;
import gangway.formats.file.DecimalMark;
import gangway.formats.file.FileOptions;
import java.nio.charset.Charset;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command line's form of {@link FileOptions}. */
final class FileOptionsMixin {
    @Option(names = "--delimiter", paramLabel = "CHARACTER", description = "The field separator, or \\t for a tab.")
    @Nullable
    String delimiter;

    @Option(
            names = "--header-line",
            paramLabel = "NUMBER",
            description = "The line with the column names. Earlier lines are skipped.")
    @Nullable
    Integer headerLine;

    @Option(names = "--no-header", description = "The files have no column names, and the table's column order.")
    boolean hasNoHeader;

    @Option(
            names = "--pad-rows",
            description =
                    "A row with too few fields lacks the last ones, which are NULL. All rows may end with a delimiter.")
    boolean padsShortRows;

    @Option(names = "--date-order", paramLabel = "DMY|MDY|YMD", description = "The meaning of a date such as 01/02/03.")
    @Nullable
    DateOrder dateOrder;

    @Option(
            names = "--decimal-mark",
            paramLabel = "POINT|COMMA",
            description = "The meaning of a number such as 1,234.")
    @Nullable
    DecimalMark decimalMark;

    @Option(
            names = "--null",
            paramLabel = "TEXT",
            description = "Text that means NULL, as an empty field without quotes does. '' makes empty strings NULL.")
    @Nullable
    String nullText;

    @Option(
            names = "--keep-empty-strings",
            description = "In a CSV file that quotes every field, \"\" in a text column is an empty string, not NULL.")
    boolean keepsEmptyStrings;

    @Option(
            names = "--encoding",
            paramLabel = "NAME",
            description = "The encoding of files without a byte order mark, such as windows-1252. Default: UTF-8.")
    Charset encoding = UTF_8;

    @Option(
            names = "--time-zone",
            paramLabel = "NAME",
            description = "The zone of values without an offset in a timestamptz column. Default: UTC.")
    String timeZone = "UTC";

    FileOptions toOptions() {
        return new FileOptions(
                delimiter,
                headerLine,
                hasNoHeader,
                padsShortRows,
                dateOrder,
                decimalMark,
                nullText,
                keepsEmptyStrings,
                encoding,
                timeZone);
    }
}
