package gangway.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.columnar.SqlException;
import gangway.coordinator.security.Identity;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettingsTest {
    private final Settings settings =
            Settings.create(new Identity("ana", 0, "finance", false), Map.of("timezone", "europe/berlin"));

    @ParameterizedTest
    @CsvSource({"1500, 1500ms, 1500", "1.5min, 90s, 90000", "' 24 h', 1d, 86400000", "0, 0, 0"})
    void showsADurationInItsLargestExactUnit(String input, String expectedText, long expectedMillis) {
        Settings changed = settings.withValue("Statement_Timeout", input, false);
        assertThat(changed.getValue(Setting.STATEMENT_TIMEOUT)).isEqualTo(expectedText);
        assertThat(changed.getStatementTimeoutMillis()).isEqualTo(expectedMillis);
    }

    @Test
    void foldsOnlyUnquotedSchemaNames() {
        assertThat(settings.withValue("search_path", "Ledger , \"A,\"\"b\"", false)
                        .getSearchPath())
                .containsExactly("ledger", "A,\"b");
    }

    @Test
    void resetsToTheStartupValueAndKeepsTheRole() {
        Settings reset = settings.withValue("TimeZone", "UTC", false)
                .withValue("role", "sales", false)
                .withStartupValues();
        assertThat(reset.getValue(Setting.TIME_ZONE)).isEqualTo("Europe/Berlin");
        assertThat(reset.findRole()).isEqualTo("sales");
    }

    @ParameterizedTest
    @CsvSource({
        "statement_timeout, -1, 22023",
        "statement_timeout, 30d, 22023",
        "search_path, a b, 22023",
        "DateStyle, German, 0A000",
        "standard_conforming_strings, off, 0A000",
        "is_superuser, on, 55P02",
        "work_mem, 1GB, 42704"
    })
    void refusesAnInvalidValue(String name, String value, String expectedState) {
        assertThatThrownBy(() -> settings.withValue(name, value, false))
                .isInstanceOfSatisfying(
                        SqlException.class,
                        exception -> assertThat(exception.getState().getCode()).isEqualTo(expectedState));
    }
}
