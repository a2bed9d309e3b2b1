package gangway.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLDecoder;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "load",
        description = "Loads CSV or Parquet files into a table atomically, and creates the table if it is missing.")
public final class LoadCommand implements Callable<Integer> {
    @Option(
            names = "--url",
            required = true,
            paramLabel = "URL",
            description = "postgresql://USER@HOST:PORT/gangway. The password comes from PGPASSWORD or ~/.pgpass.")
    String url = "";

    @Option(names = "--table", required = true, paramLabel = "NAME", description = "The table, as SQL names it.")
    String tableName = "";

    @Mixin
    CsvOptions csvOptions = new CsvOptions();

    @Parameters(arity = "1..*", paramLabel = "FILE", description = "Parquet or CSV files. A CSV file may end in .gz.")
    List<Path> paths = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        try (Connection connection = openConnection()) {
            TableLoader loader = new TableLoader(connection, tableName);
            List<SourceFile> files = new ArrayList<>();
            for (Path path : paths) {
                files.add(SourceFile.open(path, csvOptions));
            }
            System.out.printf("Loaded %,d rows into %s%n", loader.loadFiles(files), tableName);
            return 0;
        } catch (SQLException exception) {
            throw new LoadException(
                    "%s (SQLSTATE %s)".formatted(exception.getMessage(), exception.getSQLState()), exception);
        }
    }

    private Connection openConnection() throws SQLException, LoadException {
        Matcher parts = Pattern.compile("postgres(?:ql)?://([^:@/]+)(?::([^@/]*))?@([^/]+/.+)")
                .matcher(url);
        if (!parts.matches()) {
            throw new LoadException("--url must have the form postgresql://USER@HOST:PORT/gangway");
        }
        String password = parts.group(2) == null ? System.getenv("PGPASSWORD") : decodePercents(parts.group(2));
        return DriverManager.getConnection(
                "jdbc:postgresql://" + parts.group(3), decodePercents(parts.group(1)), password);
    }

    private static String decodePercents(String text) {
        return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
    }
}
