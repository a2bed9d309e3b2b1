package gangway.plan.catalog;

import java.util.Comparator;

/** The name of a relation, after case folding. */
public record QualifiedName(String schema, String name) implements Comparable<QualifiedName> {
    /** The alias of the session's own temporary schema, and the prefix of the name of every temporary schema. */
    public static final String TEMPORARY_SCHEMA = "pg_temp";

    private static final Comparator<QualifiedName> ORDER =
            Comparator.comparing(QualifiedName::schema).thenComparing(QualifiedName::name);

    @Override
    public int compareTo(QualifiedName other) {
        return ORDER.compare(this, other);
    }

    @Override
    public String toString() {
        return schema + "." + name;
    }
}
