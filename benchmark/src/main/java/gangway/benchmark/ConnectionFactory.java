package gangway.benchmark;

import java.sql.Connection;
import java.sql.SQLException;

/** Opens connections to one database. Thread-safe. */
public interface ConnectionFactory {
    Connection openConnection() throws SQLException;
}
