package gangway.cli.load;

import gangway.cli.client.ConnectionOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "load",
        description = "Loads CSV or Parquet files into a table atomically, and creates the table if it is missing.")
public final class LoadCommand implements Callable<Integer> {
    @Mixin
    ConnectionOptions server = new ConnectionOptions();

    @Option(names = "--table", required = true, paramLabel = "NAME", description = "The table, as SQL names it.")
    String tableName = "";

    @Mixin
    FileOptions fileOptions = new FileOptions();

    @Parameters(arity = "1..*", paramLabel = "FILE", description = "Parquet or CSV files. A CSV file may end in .gz.")
    List<Path> paths = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        server.runConnected(connection -> {
            FileLoader loader = new FileLoader(connection, tableName);
            List<SourceFile> files = new ArrayList<>();
            for (Path path : paths) {
                files.add(SourceFile.open(path, fileOptions));
            }
            System.out.printf("Loaded %,d rows into %s%n", loader.loadFiles(files, fileOptions.timeZone), tableName);
        });
        return 0;
    }
}
