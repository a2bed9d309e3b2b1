package gangway.control.state;

import gangway.columnar.ClusterVersion;
import gangway.control.protocol.LogEntry;

/** The index and times of the record that is being applied. */
final class ApplyContext {
    long stateIndex;
    long clusterTimeMillis;
    long wallTimeMillis;
    int ruleVersion = LogEntry.CURRENT_RULE_VERSION;
    int clusterVersion = ClusterVersion.FIRST;
}
