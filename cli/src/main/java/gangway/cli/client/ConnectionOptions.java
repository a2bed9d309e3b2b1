package gangway.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLDecoder;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Option;

/** The {@code --url} option. */
public final class ConnectionOptions {
    private static final Pattern URL = Pattern.compile("postgres(?:ql)?://([^:@/]+)(?::([^@/]*))?@([^/]+/.+)");

    public interface ConnectionTask {
        void run(Connection connection) throws IOException, SQLException;
    }

    @Option(
            names = "--url",
            required = true,
            paramLabel = "URL",
            description = "postgresql://USER@HOST:PORT/gangway. The password comes from PGPASSWORD or ~/.pgpass.")
    String url = "";

    /** Runs {@code task} on a new connection and closes it, which rolls back an unfinished transaction. */
    public void runConnected(ConnectionTask task) throws IOException {
        Matcher parts = URL.matcher(url);
        if (!parts.matches()) {
            throw new IOException("--url must have the form postgresql://USER@HOST:PORT/gangway");
        }
        String password = parts.group(2) == null ? System.getenv("PGPASSWORD") : decodePercents(parts.group(2));
        try (Connection connection = DriverManager.getConnection(
                "jdbc:postgresql://" + parts.group(3), decodePercents(parts.group(1)), password)) {
            task.run(connection);
        } catch (SQLException exception) {
            throw new IOException(
                    "%s (SQLSTATE %s)".formatted(exception.getMessage(), exception.getSQLState()), exception);
        }
    }

    private static String decodePercents(String text) {
        return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
    }
}
