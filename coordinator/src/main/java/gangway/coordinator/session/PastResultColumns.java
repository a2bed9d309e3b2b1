package gangway.coordinator.session;

import gangway.coordinator.query.ResultColumn;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The latest result columns of a session's queries whose time is a parameter. Such a query is described before its time is known, so
 * these are the best prediction. A wrong one, also after a hash collision, gives 0A000 and is replaced, and the driver prepares again.
 */
final class PastResultColumns {
    private static final int MAX_STATEMENT_COUNT = 32;

    private final SequencedMap<Integer, List<ResultColumn>> columnsBySqlHash = new LinkedHashMap<>();

    void recordColumns(PreparedStatement statement, List<ResultColumn> columns) {
        if (statement.hasTimeParameter()) {
            columnsBySqlHash.putLast(statement.sql().hashCode(), columns);
            if (columnsBySqlHash.size() > MAX_STATEMENT_COUNT) {
                columnsBySqlHash.pollFirstEntry();
            }
        }
    }

    PreparedStatement applyLatestColumns(PreparedStatement statement) {
        List<ResultColumn> columns = statement.hasTimeParameter()
                ? columnsBySqlHash.get(statement.sql().hashCode())
                : null;
        return columns == null ? statement : statement.withColumns(columns);
    }
}
