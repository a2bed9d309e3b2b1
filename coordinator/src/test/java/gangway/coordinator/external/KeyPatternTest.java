package gangway.coordinator.external;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyPatternTest {
    @ParameterizedTest(name = "{0} on {1}")
    @CsvSource(textBlock = """
            a/*.parquet,      a/b.parquet,          true
            a/*.parquet,      a/b/c.parquet,        false
            a/*.parquet,      a/b.parquet.crc,      false
            a/?.parquet,      a/😀.parquet,         true
            a?b,              a/b,                  false
            a/**/b.parquet,   a/b.parquet,          true
            a/**/b.parquet,   a/x/y/b.parquet,      true
            a/**/b.parquet,   a/xb.parquet,         false
            a/*/,             a/x/y/b,              true
            a/,               a/x/,                 false
            a/,               ab,                   false
            a/,               a/_SUCCESS,           false
            a/,               a/_temporary/b,       false
            a/,               a/_day=1/b,           true
            a/,               a/.b.crc,             false
            _a/*,             _a/b,                 true
            a/_b,             a/_b,                 true
            a/b,              a/b2,                 false
            """)
    void matchesKeys(String pattern, String key, boolean isExpected) {
        assertThat(new KeyPattern(pattern).matchesKey(key)).isEqualTo(isExpected);
    }

    @Test
    void doesNotBacktrack() {
        assertThat(new KeyPattern("*a".repeat(200) + "b").matchesKey("a".repeat(1000)))
                .isFalse();
    }
}
