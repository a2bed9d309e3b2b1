package gangway.cli.load;

import gangway.cli.client.CommitResolver;
import gangway.cli.client.ConnectionOptions;
import gangway.formats.file.LoadContext;
import gangway.formats.file.LoadException;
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
    FileOptionsMixin fileOptions = new FileOptionsMixin();

    @Parameters(
            arity = "1..*",
            paramLabel = "FILE",
            description = "Parquet or CSV files, or directories of them. A CSV file may end in .gz.")
    List<Path> paths = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        server.runConnected(connection -> {
            FileLoader loader = new FileLoader(connection, tableName);
            LoadContext context = new LoadContext(fileOptions.toOptions(), System.err::println);
            for (Path path : paths) {
                int fileCount = context.getFiles().size();
                context.addPath(path);
                if (context.getFiles().size() == fileCount) {
                    throw new LoadException("directory " + path + " has no data files");
                }
            }
            long rowCount = loader.loadFiles(context);
            new CommitResolver(server).commitTransaction(connection);
            System.out.printf("Loaded %,d rows into %s%n", rowCount, tableName);
        });
        return 0;
    }
}
