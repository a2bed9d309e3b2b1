package gangway.coordinator.session;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.util.HashMap;
import java.util.Map;

/** A session's prepared statements, shared by the protocol and by {@code PREPARE}. The unnamed one is replaceable. */
public final class PreparedStatements {
    private static final int MAX_STATEMENT_COUNT = 10_000;

    private final Map<String, PreparedStatement> statementsByName = new HashMap<>();

    void addStatement(String name, PreparedStatement statement) {
        if (!name.isEmpty() && statementsByName.containsKey(name)) {
            throw new SqlException(
                    SqlState.DUPLICATE_PREPARED_STATEMENT, "prepared statement \"%s\" already exists".formatted(name));
        }
        if (!name.isEmpty() && statementsByName.size() >= MAX_STATEMENT_COUNT) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a session can have at most %s prepared statements".formatted(MAX_STATEMENT_COUNT));
        }
        statementsByName.put(name, statement);
    }

    public PreparedStatement getStatement(String name) {
        PreparedStatement statement = statementsByName.get(name);
        if (statement == null) {
            throw new SqlException(
                    SqlState.INVALID_SQL_STATEMENT_NAME, "prepared statement \"%s\" does not exist".formatted(name));
        }
        return statement;
    }

    public void removeStatement(String name) {
        statementsByName.remove(name);
    }

    void removeAll() {
        statementsByName.clear();
    }
}
