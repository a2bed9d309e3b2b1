package gangway.control.state;

/** The index and the times of the record that is being applied. */
final class LogPosition {
    long stateIndex;
    long clusterTimeMillis;
    long wallTimeMillis;
}
