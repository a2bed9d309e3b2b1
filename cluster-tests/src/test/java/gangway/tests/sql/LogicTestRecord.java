package gangway.tests.sql;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;

/**
 * One record of a sqllogictest file.
 *
 * @param header the words of its first line, such as {@code statement error 42703} or {@code query IT rowsort}
 * @param expectedLines the lines after {@code ----}
 */
record LogicTestRecord(int lineNumber, List<String> header, String sql, List<String> expectedLines) {
    /** Returns the statements and queries that apply to PostgreSQL. */
    static List<LogicTestRecord> parseFile(String text) {
        List<LogicTestRecord> records = new ArrayList<>();
        List<String> block = new ArrayList<>();
        boolean isSkipped = false;
        int lineNumber = 0;
        for (String line : (text + "\n\n").lines().toList()) {
            lineNumber++;
            if (line.startsWith("skipif ") || line.startsWith("onlyif ")) {
                isSkipped |= line.startsWith("skipif") == line.startsWith("postgresql", "skipif ".length());
            } else if (line.isBlank()) {
                if (!isSkipped && !block.isEmpty() && block.getFirst().matches("(query|statement) .*")) {
                    records.add(parseBlock(block, lineNumber - block.size()));
                }
                block = new ArrayList<>();
                isSkipped = false;
            } else if (!line.startsWith("#")) {
                block.add(line);
            }
        }
        return records;
    }

    private static LogicTestRecord parseBlock(List<String> lines, int lineNumber) {
        int sqlEnd = lines.contains("----") ? lines.indexOf("----") : lines.size();
        return new LogicTestRecord(
                lineNumber,
                Splitter.on(' ').splitToList(lines.getFirst()),
                String.join("\n", lines.subList(1, sqlEnd)),
                lines.stream().skip(sqlEnd + 1L).toList());
    }

    boolean isQuery() {
        return header.getFirst().equals("query");
    }
}
