package gangway.sql.syntax;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.sql.syntax.SqlText.StatementText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SqlTextTest {
    @Test
    void splitsOnlyAtSemicolonTokens() {
        assertThat(SqlText.splitStatements("; (SELECT ';', $$;$$ \";\") -- ;\n;; /* ; */ Commit"))
                .containsExactly(
                        new StatementText("(SELECT ';', $$;$$ \";\")", 2, true, 7, "(SELECT ';', $$;$$ \";\") -- ;"),
                        new StatementText("Commit", 42, false, 1, "/* ; */ Commit"));
    }

    @Test
    void lastStatementHasTheCommentsThatEndTheScript() {
        assertThat(SqlText.splitStatements("/* a */ SELECT 1; SELECT 2; -- b"))
                .extracting(StatementText::commentedText)
                .containsExactly("/* a */ SELECT 1", "SELECT 2; -- b");
    }

    @Test
    void redactsOnlyPasswords() {
        assertThat(SqlText.redactPasswords("ALTER USER a PassWord /* x */ $$s$$ VALID UNTIL '2030-01-01'"))
                .isEqualTo("ALTER USER a PassWord <redacted> VALID UNTIL '2030-01-01'");
    }

    @Test
    void redactsLiteralsAndComments() {
        assertThat(SqlText.redactLiterals(
                        "/* a */SELECT 'b', $$c$$,\n  E'd'/* e */AS \"f--\" -- OR x = 'g'\n, 1.5 -- h"))
                .isEqualTo(" SELECT ?, ?,\n  ? AS \"f--\" , ?");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT 1, 'a' | SELECT /* comment */ 25,'b' | true
            SELECT 1.50 | SELECT 200.25 | true
            SELECT 1.5 | SELECT 1.50 | false
            SELECT 1 | SELECT 3000000000 | false
            SELECT 1 | SELECT '1' | false
            SELECT 1, 1 | SELECT 1, 2 | false
            SELECT -2147483648 | SELECT -2147483649 | false
            """)
    void sharesKeyOnlyForEqualLiteralTypesAndEqualities(String first, String second, boolean expectedEqual) {
        assertThat(SqlText.normalizeStatement(first)
                        .key()
                        .equals(SqlText.normalizeStatement(second).key()))
                .isEqualTo(expectedEqual);
    }
}
