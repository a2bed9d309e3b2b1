package gangway.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;

/** Creates and fills generated tables in one kind of database, with one {@code COPY} per part. */
public enum TableLoader {
    GANGWAY,
    DUCKDB;

    /** Returns the number of rows that the database reported as loaded. */
    public long loadTables(ConnectionFactory database, List<GeneratedTable> tables, ProgressListener listener)
            throws SQLException, ExecutionException, InterruptedException {
        List<Callable<Long>> tasks = new ArrayList<>();
        try (Connection connection = database.openConnection();
                Statement statement = connection.createStatement()) {
            for (GeneratedTable table : tables) {
                String distributionClause = this == GANGWAY ? table.distributionClause() : "";
                statement.execute("CREATE TABLE %s (%s) %s"
                        .formatted(table.name(), table.columnDefinitions(), distributionClause));
                for (int index = 0; index < table.partCount(); index++) {
                    int partIndex = index;
                    tasks.add(() -> loadPart(database, table, partIndex));
                }
            }
        }
        String step = this == GANGWAY ? "Loading Gangway" : "Loading DuckDB";
        return ParallelTasks.runTasks(step, tasks, listener).stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    private long loadPart(ConnectionFactory database, GeneratedTable table, int partIndex)
            throws SQLException, IOException {
        try (Connection connection = database.openConnection()) {
            return this == GANGWAY
                    ? copyFromStream(connection, table, partIndex)
                    : copyFromFile(connection, table, partIndex);
        }
    }

    private static long copyFromStream(Connection connection, GeneratedTable table, int partIndex)
            throws SQLException, IOException {
        String sql = "COPY %s FROM STDIN WITH (FORMAT csv)".formatted(table.name());
        PGCopyOutputStream stream = new PGCopyOutputStream(connection.unwrap(PGConnection.class), sql);
        Writer writer = new BufferedWriter(new OutputStreamWriter(stream, UTF_8));
        table.generator().writePart(partIndex, writer);
        writer.flush();
        return stream.endCopy();
    }

    /** Loads one part into DuckDB through a temporary file. */
    public static long copyFromFile(Connection connection, GeneratedTable table, int partIndex)
            throws SQLException, IOException {
        Path file = Files.createTempFile(table.name(), ".csv");
        try (Statement statement = connection.createStatement()) {
            table.writePartFile(partIndex, file);
            return statement.executeLargeUpdate("COPY %s FROM '%s' (FORMAT csv, HEADER false, AUTO_DETECT false)"
                    .formatted(table.name(), file.toString().replace("'", "''")));
        } finally {
            Files.delete(file);
        }
    }
}
