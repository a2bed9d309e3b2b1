package gangway.formats.file;

import gangway.expression.SessionValues;
import gangway.expression.text.OutputBuffer;
import gangway.formats.CopyColumn;
import gangway.formats.CopyOptions;
import gangway.formats.CopyWriter;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads files as the loader does, without a server. */
final class SourceFiles {
    private SourceFiles() {}

    static Path getResource(String fileName) {
        return Path.of("src/test/resources/load", fileName);
    }

    /** Returns the columns of a new table and then its rows, separated by slashes. */
    static String readFile(Path path, String option) throws IOException {
        SourceFile file = openFile(path, option);
        return formatRows(file, ColumnMatching.mergeColumns(List.of(file)));
    }

    static SourceFile openFile(Path path, String option) throws IOException {
        return openFiles(path, option).getFirst();
    }

    static List<SourceFile> openFiles(Path path, String option) throws IOException {
        LoadContext context = new LoadContext(parseOption(option), _ -> {});
        context.addPath(path);
        List<SourceFile> files = new ArrayList<>();
        for (SourceFile file : context.getFiles()) {
            files.add(PartitionedFile.addPartitions(file, List.of(), _ -> true, context));
        }
        return files;
    }

    /** {@code option} is null, or one argument of the command, such as {@code --null=NA}. */
    private static FileOptions parseOption(String option) {
        Function<String, Optional<String>> values = name -> Optional.ofNullable(option)
                .filter(text -> text.startsWith("--" + name + "="))
                .map(text -> text.substring(text.indexOf('=') + 1));
        return new FileOptions(
                values.apply("delimiter").orElse(null),
                values.apply("header-line").map(Integer::valueOf).orElse(null),
                "--no-header".equals(option),
                "--pad-rows".equals(option),
                values.apply("date-order").map(DateOrder::valueOf).orElse(null),
                values.apply("decimal-mark").map(DecimalMark::valueOf).orElse(null),
                values.apply("null").orElse(null),
                "--keep-empty-strings".equals(option),
                Charset.forName(values.apply("encoding").orElse("UTF-8")),
                values.apply("time-zone").orElse("UTC"));
    }

    static String formatRows(SourceFile file, List<CopyColumn> columns) throws IOException {
        CopyWriter writer = new CopyWriter(
                file.getBatchTypes(columns).stream()
                        .map(type -> new CopyColumn("", type, true))
                        .toList(),
                CopyOptions.parse(Map.of("delimiter", List.of("|")), false),
                SessionValues.DEFAULT);
        OutputBuffer output = new OutputBuffer();
        output.writeUtf8(columns.stream()
                .map(column -> column.name() + " " + column.type())
                .collect(Collectors.joining(", ", "", "\n")));
        file.readBatches(
                columns,
                batch -> IntStream.range(0, batch.rowCount())
                        .forEach(rowIndex -> writer.writeRow(batch, rowIndex, output)));
        return output.toString().replaceFirst("\n\\z", "").replace("\n", " / ");
    }
}
