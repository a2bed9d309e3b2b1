package gangway.storage;

/** How many rows of a block pass a filter, as far as its zone map tells. */
enum ZoneMatch {
    NONE,
    UNKNOWN,
    ALL
}
