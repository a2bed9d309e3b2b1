package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

class JdbcDriverTest extends ClientTestBase {
    @Test
    void roundTripsValuesBeforeAndAfterTheSwitchToBinary() throws SQLException {
        client.execute(
                "CREATE TABLE typed (a int, b bigint, c numeric(12, 2), d float8, e text, f date, g timestamp, h timestamptz, i bool, j uuid)");
        List<Object> values = List.of(
                -7,
                1L << 40,
                new BigDecimal("-1234.50"),
                0.1,
                "naïve 🚚",
                LocalDate.of(1969, 12, 31),
                LocalDateTime.parse("2027-01-31T23:59:59.123456"),
                OffsetDateTime.parse("2027-06-01T10:00Z"),
                true,
                new UUID(1, 2));
        try (PreparedStatement insert = client.connection()
                        .prepareStatement("INSERT INTO typed VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)");
                PreparedStatement select = client.connection().prepareStatement("SELECT * FROM typed WHERE a = ?")) {
            for (int execution = 0; execution < 8; execution++) {
                for (int index = 0; index < values.size(); index++) {
                    insert.setObject(index + 1, values.get(index));
                }
                assertThat(insert.executeUpdate()).isOne();
                select.setInt(1, -7);
                ResultSet rows = select.executeQuery();
                assertThat(rows.next()).isTrue();
                for (int index = 0; index < values.size(); index++) {
                    assertThat(rows.getObject(index + 1, values.get(index).getClass()))
                            .isEqualTo(values.get(index));
                }
            }

            otherClient.execute("ALTER TABLE typed ADD COLUMN k int");
            assertThat(select.executeQuery().getMetaData().getColumnCount()).isEqualTo(values.size() + 1);
        }
    }

    @Test
    void writesABatchUnderOneTicket() throws SQLException {
        client.execute("CREATE TABLE batched (id int NOT NULL, label text) DISTRIBUTED BY (id)");
        client.connection().setAutoCommit(false);
        try (PreparedStatement insert = client.connection().prepareStatement("INSERT INTO batched VALUES (?, ?)")) {
            for (int id = 1; id <= 5000; id++) {
                insert.setInt(1, id);
                insert.setString(2, "row " + id);
                insert.addBatch();
            }
            assertThat(insert.executeBatch()).hasSize(5000).containsOnly(1);
        }
        client.connection().commit();

        otherClient.assertRows("SELECT count(DISTINCT label), sum(id) FROM batched", "5000|12502500");
        otherClient.assertRows("SELECT state FROM gangway.tickets WHERE sql LIKE 'INSERT INTO batched%'", "succeeded");
    }

    @Test
    void holdsNoThreadsWhileAFetchIsSuspended() throws SQLException {
        client.execute("CREATE TABLE fetched AS SELECT generate_series(1, 50000) AS n");
        client.connection().setAutoCommit(false);
        try (Statement statement = client.connection().createStatement()) {
            statement.setFetchSize(999);
            ResultSet rows = statement.executeQuery("SELECT n FROM fetched ORDER BY n");
            client.waitForRows("SELECT count(*) FROM gangway.reservations", "0");
            int rowCount = 0;
            while (rows.next()) {
                assertThat(rows.getInt(1)).isEqualTo(++rowCount);
            }
            assertThat(rowCount).isEqualTo(50000);
        }
    }

    @Test
    void copiesInAndOutAndStoresNothingOfABadFile() throws Exception {
        client.execute("CREATE TABLE copied (id int NOT NULL, label text, source text DEFAULT 'file')");
        CopyManager copy = client.connection().unwrap(PGConnection.class).getCopyAPI();
        assertThat(copy.copyIn(
                        "COPY copied (label, id) FROM STDIN (FORMAT csv, HEADER)",
                        new StringReader("l,i\n\"a,b\",1\n,2\n")))
                .isEqualTo(2);

        assertThatThrownBy(() ->
                        copy.copyIn("COPY copied (id) FROM STDIN", new StringReader("3\n".repeat(1_000_000) + "x\n")))
                .hasMessageContainingAll("invalid input syntax", "line 1000001", "column id");
        SqlClient.assertSqlState("23502", () -> copy.copyIn("COPY copied (label) FROM STDIN", new StringReader("a\n")));

        StringWriter output = new StringWriter();
        assertThat(copy.copyOut("COPY (SELECT * FROM copied ORDER BY id) TO STDOUT csv header", output))
                .isEqualTo(2);
        assertThat(output).hasToString("id,label,source\n1,\"a,b\",file\n2,,file\n");
    }

    @Test
    void describesTablesAndColumns() throws SQLException {
        client.execute(
                "CREATE SCHEMA described",
                "CREATE TABLE described.rates (id bigint NOT NULL, price numeric(9, 3), code varchar(5))",
                "CREATE VIEW described.prices AS SELECT price FROM described.rates",
                "COMMENT ON TABLE described.rates IS 'Per lane'");
        DatabaseMetaData metadata = client.connection().getMetaData();

        assertThat(readColumns(metadata.getTables(null, "described", "%", null), "TABLE_NAME", "TABLE_TYPE", "REMARKS"))
                .containsExactly("rates|TABLE|Per lane", "prices|VIEW|null");
        assertThat(readColumns(
                        metadata.getColumns(null, "described", "rates", "%"),
                        "COLUMN_NAME",
                        "TYPE_NAME",
                        "COLUMN_SIZE",
                        "IS_NULLABLE"))
                .containsExactly("id|int8|19|NO", "price|numeric|9|YES", "code|varchar|5|YES");
        assertThat(readColumns(metadata.getSchemas(), "TABLE_SCHEM")).contains("described", "gangway", "public");
        assertThat(readColumns(metadata.getCatalogs(), "TABLE_CAT")).containsExactly("gangway");
        assertThat(readColumns(metadata.getTypeInfo(), "TYPE_NAME")).contains("int4", "numeric", "_text");
        assertThat(metadata.getPrimaryKeys(null, "described", "rates").next()).isFalse();
        assertThat(metadata.getImportedKeys(null, "described", "rates").next()).isFalse();
        assertThat(metadata.getIndexInfo(null, "described", "rates", false, true)
                        .next())
                .isFalse();
        assertThat(metadata.getFunctions(null, "described", "%").next()).isFalse();
        assertThat(metadata.getSQLKeywords()).contains("ilike");
        try (Statement statement = client.connection().createStatement()) {
            ResultSetMetaData result = statement
                    .executeQuery("SELECT price, id FROM described.rates")
                    .getMetaData();
            assertThat(result.getScale(1)).isEqualTo(3);
            assertThat(result.getTableName(2)).isEqualTo("rates");
            assertThat(result.isNullable(2)).isEqualTo(ResultSetMetaData.columnNoNulls);
        }
    }

    @Test
    void supportsTheConnectionMethods() throws SQLException {
        Connection connection = client.connection();
        assertThat(connection.isValid(60)).isTrue();
        assertThat(connection.getTransactionIsolation()).isEqualTo(Connection.TRANSACTION_READ_COMMITTED);
        SqlClient.assertSqlState(
                "0A000", () -> connection.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE));
        connection.setSchema("gangway");
        assertThat(connection.getSchema()).isEqualTo("gangway");
        connection.setAutoCommit(false);
        connection.setReadOnly(true);
        client.assertError("25006", "CREATE TABLE public.refused (a int)");
    }

    private static List<String> readColumns(ResultSet rows, String... labels) throws SQLException {
        List<String> lines = new ArrayList<>();
        while (rows.next()) {
            List<String> values = new ArrayList<>();
            for (String label : labels) {
                values.add(rows.getString(label));
            }
            lines.add(String.join("|", values));
        }
        return lines;
    }
}
