package gangway.tests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.PostgresServer;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the {@code .slt} files on Gangway, and on PostgreSQL to confirm that their expected results are right. */
final class SqlFileTest {
    private static final Pattern DISTRIBUTION_CLAUSE =
            Pattern.compile(" WITH \\(shards = \\d+\\)| DISTRIBUTED (BY \\(.*?\\)|REPLICATED)");
    private static final String FEATURE_NOT_SUPPORTED = "0A000";

    private static PostgresServer postgres;
    private static TestCluster cluster;

    @BeforeAll
    static void startServers() throws IOException {
        postgres = PostgresServer.start();
        cluster = TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 4);
    }

    @AfterAll
    static void stopServers() throws IOException {
        try (PostgresServer _ = postgres) {
            cluster.close();
        }
    }

    static List<Path> listFiles() throws IOException {
        try (Stream<Path> files = Files.list(GangwayCommand.HOME.resolve("cluster-tests/src/test/sql"))) {
            return files.sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("listFiles")
    void passesOnGangway(Path file) throws IOException, SQLException {
        assertThat(runFile(file, () -> cluster.openConnection(0, "admin"), false))
                .isEmpty();
    }

    @ParameterizedTest
    @MethodSource("listFiles")
    void passesOnPostgres(Path file) throws IOException, SQLException {
        assertThat(runFile(file, postgres::openConnection, true)).isEmpty();
    }

    /** Returns the failures. PostgreSQL skips the statements that Gangway refuses as unsupported. */
    static List<String> runFile(Path file, ConnectionSource source, boolean isPostgres)
            throws IOException, SQLException {
        List<String> failures = new ArrayList<>();
        try (Connection connection =
                source.openSchema(file.getFileName().toString().replaceAll("\\W", "_"))) {
            for (LogicTestRecord record : LogicTestRecord.parseFile(Files.readString(file))) {
                String expectedState =
                        record.header().get(1).equals("error") ? record.header().get(2) : null;
                if (isPostgres && FEATURE_NOT_SUPPORTED.equals(expectedState)) {
                    continue;
                }
                QueryOutcome outcome = QueryOutcome.executeSql(
                        connection,
                        isPostgres ? DISTRIBUTION_CLAUSE.matcher(record.sql()).replaceAll("") : record.sql());
                List<String> lines = formatLines(outcome, record.header());
                if (!Objects.equals(outcome.sqlState(), expectedState) || !lines.equals(record.expectedLines())) {
                    failures.add("%s:%s: %s%n  got %s%n  expected %s"
                            .formatted(
                                    file.getFileName(),
                                    record.lineNumber(),
                                    record.sql(),
                                    outcome.isSuccess() ? lines : outcome.sqlState() + " " + outcome.message(),
                                    expectedState == null ? record.expectedLines() : expectedState));
                }
            }
        }
        return failures;
    }

    private static List<String> formatLines(QueryOutcome outcome, List<String> header) {
        List<String> lines = new ArrayList<>();
        outcome.rows()
                .forEach(row -> lines.add(row.stream()
                        .map(value -> value.isEmpty() ? "(empty)" : value)
                        .collect(Collectors.joining(" "))));
        if (header.contains("rowsort")) {
            Collections.sort(lines);
        }
        if (header.contains("colnames")) {
            lines.addFirst(String.join(" ", outcome.columnNames()));
        }
        return lines;
    }
}
