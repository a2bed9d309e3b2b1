package gangway.migration.v2.state;

import java.util.List;

/** One entry of the log. {@code formatVersion} is 2, or 0 in an entry that release 0.1.0 wrote. */
public record LogEntry(long clusterTimeMillis, long wallTimeMillis, List<LogRecord> records, int formatVersion) {}
