package gangway.formats.file;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.io.IOException;

/** A reason why nothing was loaded. The command prints its message, as it does for any {@link IOException}. */
public final class LoadException extends IOException {
    private final boolean isUnknownColumn;

    public LoadException(String message) {
        this(message, false);
    }

    LoadException(String message, boolean isUnknownColumn) {
        super(message);
        this.isUnknownColumn = isUnknownColumn;
    }

    public LoadException(String message, Throwable cause) {
        super(message, cause);
        isUnknownColumn = false;
    }

    /** Returns whether the reason is a column of a file that the table lacks. */
    boolean isUnknownColumn() {
        return isUnknownColumn;
    }

    static String describeValue(long lineNumber, String text) {
        return "line %s has %s".formatted(lineNumber, quoteText(text));
    }

    /** Returns text from a file in quotes, shortened and without control characters, for use in a message. */
    static String quoteText(String text) {
        return '"' + CharMatcher.javaIsoControl().replaceFrom(Ascii.truncate(text, 100, "..."), '?') + '"';
    }
}
