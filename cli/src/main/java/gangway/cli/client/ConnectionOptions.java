package gangway.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.Driver;
import picocli.CommandLine.Option;

/** The {@code --url} option. */
public final class ConnectionOptions {
    private static final Pattern URL = Pattern.compile("postgres(?:ql)?://([^:@/]+)(?::([^@/]*))?@([^/]+/.+)");
    private static final Map<String, String> PROPERTIES_BY_VARIABLE =
            Map.of("PGPASSWORD", "password", "PGSSLMODE", "sslmode", "PGSSLROOTCERT", "sslrootcert");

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
        try (Connection connection = openConnection(Duration.ZERO)) {
            task.run(connection);
        } catch (SQLException exception) {
            throw new IOException(
                    "%s (SQLSTATE %s)".formatted(exception.getMessage(), exception.getSQLState()), exception);
        }
    }

    /** Unless it is zero, {@code timeout} limits the wait for each reply of the server. */
    Connection openConnection(Duration timeout) throws IOException, SQLException {
        Matcher parts = URL.matcher(url);
        if (!parts.matches()) {
            throw new IOException("--url must have the form postgresql://USER@HOST:PORT/gangway");
        }
        Properties properties = convertEnvironment(System.getenv());
        properties.setProperty("user", decodePercents(parts.group(1)));
        if (parts.group(2) != null) {
            properties.setProperty("password", decodePercents(parts.group(2)));
        }
        properties.setProperty("socketTimeout", Long.toString(timeout.toSeconds()));
        return DriverManager.getConnection(
                applyRootCertificate("jdbc:postgresql://" + parts.group(3), properties), properties);
    }

    /** Returns the driver properties for libpq's environment variables, which the JDBC driver does not read. */
    static Properties convertEnvironment(Map<String, String> environment) {
        Properties properties = new Properties();
        PROPERTIES_BY_VARIABLE.forEach((variable, property) -> {
            if (environment.containsKey(variable)) {
                properties.setProperty(property, environment.get(variable));
            }
        });
        return properties;
    }

    private static String decodePercents(String text) {
        return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
    }

    /** In libpq, but not in the JDBC driver, a root certificate turns {@code sslmode=require} into {@code verify-ca}. */
    private static String applyRootCertificate(String jdbcUrl, Properties defaults) {
        Properties properties = requireNonNullElse(Driver.parseURL(jdbcUrl, defaults), defaults);
        boolean hasRootCertificate = properties.getProperty("sslrootcert") != null
                || Files.exists(Path.of(System.getProperty("user.home"), ".postgresql", "root.crt"));
        return hasRootCertificate && "require".equals(properties.getProperty("sslmode"))
                ? jdbcUrl + (jdbcUrl.contains("?") ? "&" : "?") + "sslmode=verify-ca"
                : jdbcUrl;
    }
}
