package gangway.sql.analysis;

/** Identifies a volatile view or {@code WITH} item, whose rows differ from those of another with the same text. */
sealed interface VolatileSource {
    record View(long id) implements VolatileSource {}

    record Item(int sharedId) implements VolatileSource {}
}
