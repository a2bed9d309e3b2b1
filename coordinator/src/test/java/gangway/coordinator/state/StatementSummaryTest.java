package gangway.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatementSummaryTest {
    private record Statement(String sql, String tag) {}

    private final Random random = new Random(1);

    @ParameterizedTest
    @CsvSource({"1, 0, 22", "4000, 0, 23", "4000, 0.33, 210"})
    void feedTakesABitForEachDeletion(int changeCount, double deleteFraction, int maxByteCount) {
        List<Statement> statements = new ArrayList<>();
        for (int index = 0; index < changeCount; index++) {
            statements.add(
                    random.nextDouble() < deleteFraction
                            ? new Statement("DELETE FROM t WHERE id = " + index, "DELETE " + random.nextInt(2))
                            : new Statement("INSERT INTO t VALUES ($1)", "INSERT 0 1"));
        }

        assertThat(checkRoundTrip(statements)).isLessThanOrEqualTo(maxByteCount);
    }

    @Test
    void keepsAnyTags() {
        List<String> prefixes = List.of("INSERT 0 ", "UPDATE ", "COPY ", "CREATE TABLE ", "SELECT x");
        for (int statementCount = 0; statementCount < 300; statementCount += 7) {
            List<Statement> statements = new ArrayList<>();
            for (int index = 0; index < statementCount; index++) {
                statements.add(new Statement(
                        "sql" + random.nextInt(4),
                        prefixes.get(random.nextInt(prefixes.size())) + random.nextLong(1L << random.nextInt(40))));
            }
            checkRoundTrip(statements);
        }
    }

    /** Returns the length of the encoding. */
    private static int checkRoundTrip(List<Statement> statements) {
        CommandTags tags = new CommandTags();
        statements.forEach(statement -> tags.addTag(statement.sql(), statement.tag()));
        byte[] bytes = new StatementSummary(Long.MIN_VALUE + 5, 16_000, -3, 0, tags).encodeSummary();

        StatementSummary summary = StatementSummary.decodeSummary(bytes);

        assertThat(summary).isEqualTo(new StatementSummary(Long.MIN_VALUE + 5, 16_000, -3, 0, summary.tags()));
        CommandTags repeat = new CommandTags();
        for (Statement statement : statements) {
            assertThat(repeat.findNextTag(statement.sql(), summary.tags())).isEqualTo(statement.tag());
            repeat.addTag(statement.sql(), statement.tag());
        }
        statements.forEach(statement ->
                assertThat(repeat.findNextTag(statement.sql(), summary.tags())).isNull());
        return bytes.length;
    }
}
