package gangway.benchmark.comparison;

import com.google.common.io.MoreFiles;
import gangway.benchmark.GeneratedTable;
import gangway.benchmark.ProgressListener;
import gangway.benchmark.TableLoader;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutionException;

/** A PostgreSQL server in a temporary directory, with enough shared buffers to hold the tables. */
final class PostgresServer implements Database {

    private final Path dataDirectory = Path.of(System.getProperty("java.io.tmpdir"), "postgres-" + UUID.randomUUID());
    private final int port;

    PostgresServer(int port) throws IOException {

        this.port = port;
        runProgram("initdb", "--username=admin", "--auth=trust", "--encoding=UTF8", "--no-locale", "--no-sync");
        runProgram(
                "pg_ctl",
                "start",
                "--log=" + dataDirectory.resolve("server.log"),
                "--options=-h 127.0.0.1 -p %s -k '' -c shared_buffers=4GB -c max_wal_size=8GB".formatted(port));
    }

    @Override
    public Connection openConnection(int client, String user) throws SQLException {
        return DriverManager.getConnection("jdbc:postgresql://127.0.0.1:%s/postgres".formatted(port), user, "");
    }

    @Override
    public void loadDataset(Dataset dataset) throws SQLException, ExecutionException, InterruptedException {
        List<GeneratedTable> tables = dataset.getTables().stream()
                .map(table -> new GeneratedTable(
                        table.name(), table.columnDefinitions(), "", table.partCount(), table.generator()))
                .toList();
        TableLoader.GANGWAY.loadTables(this::openAdminConnection, tables, ProgressListener.SILENT);
        try (Connection connection = openAdminConnection();
                Statement statement = connection.createStatement()) {
            statement.execute("VACUUM (FREEZE, ANALYZE)");
            statement.execute("CHECKPOINT");
        }
    }

    private void runProgram(String name, String... arguments) throws IOException {
        List<Object> command = new ArrayList<>();
        if ("root".equals(System.getProperty("user.name"))) {
            // PostgreSQL refuses to run as root.
            command.addAll(List.of("runuser", "--user", "nobody", "--"));
        }
        command.addAll(List.of(name, "--pgdata=" + dataDirectory));
        command.addAll(List.of(arguments));
        Commands.runCommand(command);
    }

    @Override
    public void close() throws IOException {
        runProgram("pg_ctl", "stop", "--mode=immediate");
        MoreFiles.deleteRecursively(dataDirectory);
    }
}
