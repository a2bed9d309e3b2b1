package gangway.sql.syntax;

import com.google.common.base.Ascii;
import gangway.columnar.SqlState;
import java.util.List;

/**
 * A named option of a statement.
 *
 * @param values empty for a bare name, one element for a word, number, string or {@code *}, and one per item for a
 *     parenthesized list
 */
public record Option(String name, List<String> values, int position) {
    /** Returns the only value, or throws 42601. */
    public String requireValue() {
        if (values.size() != 1) {
            throw SqlText.createError(SqlState.SYNTAX_ERROR, name + " requires one value", position);
        }
        return values.getFirst();
    }

    /** Returns the value as a boolean, which is true for a bare name, or throws 42601. */
    public boolean requireBoolean() {
        return switch (values.isEmpty() ? "true" : Ascii.toLowerCase(requireValue())) {
            case "true", "on", "1" -> true;
            case "false", "off", "0" -> false;
            default -> throw SqlText.createError(SqlState.SYNTAX_ERROR, name + " requires a Boolean value", position);
        };
    }
}
