package gangway.formats.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Files;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.Vector;
import gangway.formats.CopyColumn;
import java.io.IOException;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A file with one more column for each directory in its path that is named as Hive does it: {@code month=2024-01}. */
public record PartitionedFile(SourceFile file, List<Partition> partitions, LoadContext context) implements SourceFile {
    private static final String NULL_VALUE = "__HIVE_DEFAULT_PARTITION__";
    private static final String REPLACEMENT_CHARACTER = "\uFFFD";

    /** Completes a batch of the file's own columns. */
    interface Appender {
        Batch appendPartitions(Batch batch) throws LoadException;
    }

    record Partition(String name, @Nullable String value) {
        ColumnProfile createProfile() {
            return ColumnProfile.ofValue(Objects.toString(value, ""));
        }

        CopyColumn toColumn() {
            return new CopyColumn(name, createProfile().inferType(DecimalMark.POINT, null), true);
        }
    }

    /** Adds the partition columns that {@code file} lacks and whose names pass {@code isLoaded}. A new table has no {@code tableColumns}. */
    public static SourceFile addPartitions(
            SourceFile file, List<CopyColumn> tableColumns, Predicate<String> isLoaded, LoadContext context)
            throws LoadException {
        List<Partition> partitions = new ArrayList<>();
        List<String> names = Splitter.on('/').splitToList(Files.simplifyPath(file.getName()));
        for (String directoryName : names.subList(0, names.size() - 1)) {
            String[] parts = directoryName.split("=", 2);
            String name = decodeEscapes(parts[0]);
            if (parts.length == 2
                    && isLoaded.test(name)
                    && file.getColumns().stream()
                            .noneMatch(column -> ColumnMatching.isSameColumn(name, column, tableColumns))) {
                String value = decodeEscapes(parts[1]);
                if ((name + value).contains(REPLACEMENT_CHARACTER)) {
                    throw new LoadException(
                            "%s: the directory name %s or its percent escapes are not UTF-8; rename it, and write %% as %%25"
                                    .formatted(file.getName(), LoadException.quoteText(directoryName)));
                }
                boolean isNull = value.equals(NULL_VALUE) || value.equals(context.options.nullText());
                partitions.add(new Partition(name, isNull ? null : value));
            }
        }
        return partitions.isEmpty() ? file : new PartitionedFile(file, partitions, context);
    }

    @Override
    public String getName() {
        return file.getName();
    }

    @Override
    public boolean hasColumnNames() {
        return file.hasColumnNames();
    }

    @Override
    public List<CopyColumn> getColumns() {
        return Stream.concat(file.getColumns().stream(), partitions.stream().map(Partition::toColumn))
                .toList();
    }

    @Override
    public OutlineEvidence getOutlineEvidence(int columnIndex) {
        int partitionIndex = columnIndex - file.getColumns().size();
        return partitionIndex < 0
                ? file.getOutlineEvidence(columnIndex)
                : partitions.get(partitionIndex).createProfile().outline;
    }

    @Override
    public List<DataType> getBatchTypes(List<CopyColumn> targets) {
        int storedCount = targets.size() - partitions.size();
        return Stream.concat(
                        file.getBatchTypes(targets.subList(0, storedCount)).stream(),
                        targets.stream().skip(storedCount).map(CopyColumn::type))
                .toList();
    }

    @Override
    public void readBatches(List<CopyColumn> targets, BatchSink sink) throws IOException {
        Appender appender = createAppender(targets);
        file.readBatches(
                targets.subList(0, targets.size() - partitions.size()),
                batch -> sink.acceptBatch(appender.appendPartitions(batch)));
    }

    Appender createAppender(List<CopyColumn> targets) {
        int storedCount = targets.size() - partitions.size();
        List<FieldConverter> converters = targets.stream()
                .skip(storedCount)
                .map(target -> FieldConverter.createForText(target, context))
                .toList();
        return batch -> {
            Vector[] vectors = Arrays.copyOf(batch.columns(), targets.size());
            for (int index = 0; index < partitions.size(); index++) {
                vectors[storedCount + index] = converters
                        .get(index)
                        .convertConstant(partitions.get(index).value(), batch.rowCount(), getName());
            }
            return new Batch(batch.rowCount(), vectors);
        };
    }

    /** Unlike in a URL's query, a plus sign is itself, and so is a percent sign that starts no escape. */
    private static String decodeEscapes(String text) {
        return URLDecoder.decode(text.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), UTF_8);
    }
}
