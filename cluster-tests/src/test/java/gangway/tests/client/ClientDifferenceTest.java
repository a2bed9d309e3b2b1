package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.StringReader;
import java.io.StringWriter;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** PostgreSQL's behavior in {@code COPY} and {@code RETURNING}. */
class ClientDifferenceTest extends ClientTestBase {
    @BeforeEach
    void createTable() {
        assertThat(client.startStatement("""
                        DROP TABLE IF EXISTS notes;
                        CREATE TABLE notes (code int NOT NULL, amount int);
                        INSERT INTO notes (code) VALUES (1)""").join()).isEqualTo("00000");
    }

    @Test
    @ExpectedToFail(value = "ML7: RETURNING has no old and new", withExceptions = SQLException.class)
    void returnsOldAndNewValues() throws SQLException {
        client.assertRows("UPDATE notes SET code = 2 RETURNING old.code, new.code", "1|2");
    }

    @Test
    @ExpectedToFail(value = "ML7: COPY takes no write", withExceptions = SQLException.class)
    void copiesTheRowsThatADeleteReturns() throws Exception {
        StringWriter output = new StringWriter();

        getCopyManager(client).copyOut("COPY (DELETE FROM notes RETURNING code) TO STDOUT", output);

        assertThat(output).hasToString("1\n");
    }

    @Test
    @ExpectedToFail(value = "ML7: NOT NULL is checked before later fields", withExceptions = SQLException.class)
    void onErrorSkipsARowBeforeItsNotNullCheck() throws Exception {
        assertThat(getCopyManager(client)
                        .copyIn(
                                "COPY notes (code, amount) FROM STDIN (FORMAT csv, ON_ERROR ignore)",
                                new StringReader(",x\n5,5\n")))
                .isEqualTo(1);
    }

    @Test
    @ExpectedToFail(value = "ML7: binary COPY has only UTF-8", withExceptions = SQLException.class)
    void copiesInBinaryWithAnotherClientEncoding() throws Exception {
        try (SqlClient latinClient = new SqlClient(DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:%s/gangway?user=admin&allowEncodingChanges=true"
                        .formatted(getSqlPort(0))))) {
            latinClient.execute("SET client_encoding = 'LATIN1'");

            assertThat(getCopyManager(latinClient)
                            .copyOut("COPY (SELECT 1) TO STDOUT (FORMAT binary)", new ByteArrayOutputStream()))
                    .isEqualTo(1);
        }
    }

    private static CopyManager getCopyManager(SqlClient owner) throws SQLException {
        return owner.connection().unwrap(PGConnection.class).getCopyAPI();
    }
}
