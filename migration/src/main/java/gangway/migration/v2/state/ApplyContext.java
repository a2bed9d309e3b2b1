package gangway.migration.v2.state;

/** The index, times and format version of the record that is being applied. */
final class ApplyContext {
    long stateIndex;
    long clusterTimeMillis;
    long wallTimeMillis;
    int formatVersion;
}
