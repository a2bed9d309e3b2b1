package gangway.benchmark.comparison;

import com.google.common.io.MoreFiles;
import gangway.benchmark.GeneratedTable;
import gangway.benchmark.ParallelTasks;
import gangway.benchmark.ProgressListener;
import gangway.benchmark.TableLoader;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;

/** Generated tables, and the files that are derived from them on request. Every system loads the same bytes. */
final class Dataset {
    private final Path directory;
    private final List<GeneratedTable> tables;

    private interface PartWriter {
        void writePart(GeneratedTable table, int partIndex, Path file) throws IOException, SQLException;
    }

    Dataset(Path directory, List<GeneratedTable> tables) {
        this.directory = directory;
        this.tables = tables;
    }

    Path getDirectory() {
        return directory;
    }

    List<GeneratedTable> getTables() {
        return tables;
    }

    /** Returns the same tables, with parts that are read from CSV files, so that a load's time excludes generation. */
    Dataset writeCsvFiles() throws ExecutionException, InterruptedException {
        writeMissingParts("csv", GeneratedTable::writePartFile);
        return new Dataset(
                directory,
                tables.stream()
                        .map(table -> new GeneratedTable(
                                table.name(),
                                table.columnDefinitions(),
                                table.distributionClause(),
                                table.partCount(),
                                (partIndex, output) -> {
                                    try (Reader reader =
                                            Files.newBufferedReader(getPartFile("csv", table, partIndex))) {
                                        reader.transferTo(output);
                                    }
                                }))
                        .toList());
    }

    Path getPartFile(String format, GeneratedTable table, int partIndex) {
        return directory.resolve(format, table.name(), "part-" + partIndex + "." + format);
    }

    void writeParquetFiles() throws ExecutionException, InterruptedException {
        writeMissingParts("parquet", (table, partIndex, file) -> {
            try (Connection connection = DriverManager.getConnection("jdbc:duckdb:;threads=1");
                    Statement statement = connection.createStatement()) {
                statement.execute("CREATE TABLE %s (%s)".formatted(table.name(), table.columnDefinitions()));
                TableLoader.copyFromFile(connection, table, partIndex);
                statement.execute("COPY %s TO %s (FORMAT parquet)"
                        .formatted(table.name(), statement.enquoteLiteral(file.toString())));
            }
        });
    }

    private void writeMissingParts(String format, PartWriter writer) throws ExecutionException, InterruptedException {
        List<Callable<Path>> tasks = new ArrayList<>();
        for (GeneratedTable table : tables) {
            IntStream.range(0, table.partCount())
                    .forEach(partIndex -> tasks.add(() -> {
                        Path file = getPartFile(format, table, partIndex);
                        if (!Files.exists(file)) {
                            MoreFiles.createParentDirectories(file);
                            Path partialFile = Path.of(file + ".partial");
                            writer.writePart(table, partIndex, partialFile);
                            Files.move(partialFile, file);
                        }
                        return file;
                    }));
        }
        ParallelTasks.runTasks("Writing " + format, tasks, ProgressListener.SILENT);
    }
}
