package gangway.coordinator.audit;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RecordedTextTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | /* tag */ INSERT INTO s.t (a, b) VALUES (1, 2)
            true  | insert into t values(1)
            false | INSERT INTO t SELECT * FROM (VALUES (1)) v
            false | /* INSERT INTO t VALUES (1) */ SELECT 1
            false | SELECT 'INSERT INTO t VALUES (1)'
            """)
    void shortensOnlyAnInsertOfValues(boolean isShortened, String start) {
        String sql = start + ", (1)".repeat(2000);
        assertThat(RecordedText.truncateText(sql)).isEqualTo(isShortened ? sql.substring(0, 4096) + "..." : sql);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            false | SYNTAX_ERROR                | CREATE LOCATION l URL 's3://key:hunter2@bucket/x'
            true  | INVALID_PARAMETER_VALUE     | CREATE LOCATION l URL 's3://key:a/hunter2@bucket/x' PROFILE p
            true  | INSUFFICIENT_PRIVILEGE      | COPY t TO 's3://key:hunter2@bucket/x' (FORMAT parquet)
            true  | UNDEFINED_TABLE             | COPY t FROM 's3://bucket/x' (secret_access_key 'hunter2')
            false | SYNTAX_ERROR                | ERASE TICKETS WHERE sql LIK '%hunter2%'
            false | FEATURE_NOT_SUPPORTED       | erase tickets WHERE sql LIKE '%hunter2%'
            true  | INVALID_TEXT_REPRESENTATION | ERASE TICKETS WHERE ticket_id = ?
            """)
    void failureKeepsNoSecret(boolean isParsed, SqlState state, String sql) {
        RecordedText.Failure failure = RecordedText.redactFailure(sql, new SqlError(state, "near hunter2"), isParsed);
        assertThat(failure.sql()).startsWith(sql.substring(0, 13)).doesNotContain("hunter2");
        assertThat(failure.error().message()).doesNotContain("hunter2");
    }
}
