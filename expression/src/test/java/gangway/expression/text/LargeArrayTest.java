package gangway.expression.text;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class LargeArrayTest {
    @Test
    void refusesTooManyElements() {
        assertThatThrownBy(() -> JsonbText.normalizeJson("[" + "1,".repeat(2_100_000) + "1]"))
                .hasMessageContaining("exceeds the maximum of 2097152 elements");
    }
}
