package gangway.control.state;

/** The index and times of the record that is being applied. */
final class ApplyContext {
    long stateIndex;
    long clusterTimeMillis;
    long wallTimeMillis;
}
