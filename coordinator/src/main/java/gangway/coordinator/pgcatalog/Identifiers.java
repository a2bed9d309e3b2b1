package gangway.coordinator.pgcatalog;

import gangway.plan.catalog.QualifiedName;
import gangway.sql.syntax.SqlText;
import java.util.regex.Pattern;

/** Writes names so that the parser reads them back unchanged. */
public final class Identifiers {
    private static final Pattern PLAIN_NAME = Pattern.compile("[a-z_][a-z0-9_]*");

    private Identifiers() {}

    public static String quoteIfNeeded(String name) {
        return PLAIN_NAME.matcher(name).matches() && !SqlText.getReservedWords().contains(name)
                ? name
                : SqlText.quoteIdentifier(name);
    }

    public static String quoteName(QualifiedName name) {
        return SqlText.quoteIdentifier(name.schema()) + "." + SqlText.quoteIdentifier(name.name());
    }
}
