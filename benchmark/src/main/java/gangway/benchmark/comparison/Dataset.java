package gangway.benchmark.comparison;

import com.google.common.io.MoreFiles;
import gangway.benchmark.GeneratedTable;
import gangway.benchmark.ParallelTasks;
import gangway.benchmark.ProgressListener;
import java.io.IOException;
import java.io.Reader;
import java.io.Writer;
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

/** Generated tables, cached as files so that every system loads the same bytes and no load time includes generation. */
final class Dataset {
    private final Path directory;
    private final List<GeneratedTable> generatedTables;

    private interface PartWriter {
        void writePart(GeneratedTable table, int partIndex, Path file) throws IOException, SQLException;
    }

    /** Writes the CSV files that {@code directory} lacks. */
    Dataset(Path directory, List<GeneratedTable> generatedTables) throws ExecutionException, InterruptedException {
        this.directory = directory;
        this.generatedTables = generatedTables;
        writeMissingParts("csv", (table, partIndex, file) -> {
            try (Writer writer = Files.newBufferedWriter(file)) {
                table.generator().writePart(partIndex, writer);
            }
        });
    }

    Path getDirectory() {
        return directory;
    }

    /** Returns tables whose parts are read from the CSV files. */
    List<GeneratedTable> getTables() {
        return generatedTables.stream()
                .map(table -> new GeneratedTable(
                        table.name(),
                        table.columnDefinitions(),
                        table.distributionClause(),
                        table.partCount(),
                        (partIndex, output) -> {
                            try (Reader reader = Files.newBufferedReader(getPartFile("csv", table, partIndex))) {
                                reader.transferTo(output);
                            }
                        }))
                .toList();
    }

    Path getPartFile(String format, GeneratedTable table, int partIndex) {
        return directory.resolve(format, table.name(), "part-" + partIndex + "." + format);
    }

    void writeParquetFiles() throws ExecutionException, InterruptedException {
        writeMissingParts("parquet", (table, partIndex, file) -> {
            try (Connection connection = DriverManager.getConnection("jdbc:duckdb:;threads=1");
                    Statement statement = connection.createStatement()) {
                statement.execute("CREATE TABLE part (%s)".formatted(table.columnDefinitions()));
                statement.execute("COPY part FROM %s (FORMAT csv, HEADER false, AUTO_DETECT false)"
                        .formatted(statement.enquoteLiteral(
                                getPartFile("csv", table, partIndex).toString())));
                statement.execute(
                        "COPY part TO %s (FORMAT parquet)".formatted(statement.enquoteLiteral(file.toString())));
            }
        });
    }

    private void writeMissingParts(String format, PartWriter writer) throws ExecutionException, InterruptedException {
        List<Callable<Path>> tasks = new ArrayList<>();
        for (GeneratedTable table : generatedTables) {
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
