package gangway.benchmark;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A table whose rows are generated in independent parts.
 *
 * @param columnDefinitions the text between the parentheses of {@code CREATE TABLE}
 * @param distributionClause Gangway's text after those parentheses
 */
public record GeneratedTable(
        String name, String columnDefinitions, String distributionClause, int partCount, PartGenerator generator) {

    private static final Pattern DISTRIBUTION_COLUMN = Pattern.compile("DISTRIBUTED BY \\((\\w+)\\)");

    public interface PartGenerator {
        /** Writes one part as CSV without a header. An empty unquoted field is NULL. */
        void writePart(int partIndex, Writer output) throws IOException;
    }

    public void writePartFile(int partIndex, Path file) throws IOException {
        try (Writer writer = Files.newBufferedWriter(file)) {
            generator.writePart(partIndex, writer);
        }
    }

    /** Returns the distribution column, or else the first column. */
    public String getKeyColumn() {
        Matcher matcher = DISTRIBUTION_COLUMN.matcher(distributionClause);
        return matcher.find() ? matcher.group(1) : columnDefinitions.substring(0, columnDefinitions.indexOf(' '));
    }
}
