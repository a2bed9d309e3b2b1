package gangway.coordinator.audit;

import static org.assertj.core.api.Assertions.assertThat;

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
}
