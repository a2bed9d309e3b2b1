package gangway.cli.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.expression.SessionValues;
import gangway.expression.text.OutputBuffer;
import gangway.formats.CopyColumn;
import gangway.formats.CopyOptions;
import gangway.formats.CopyWriter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class SourceFileTest {
    private static final String CLEAN_RESULT =
            "id bigint, ship_date date, amount numeric(38,2), note text / 1|2024-01-31|1234.50|é / 2|2024-02-01|-7.00|\\N";

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,ship_date,amount,note\n1,2024-01-31,1234.50,é\n2,2024-02-01,-7.00,\n",
                "\uFEFFID;Ship Date;Amount;Note\r\n1;31.01.2024;1.234,50;é\r\n2;01.02.2024;-7,00;\r\n",
                "Report,,,\n\nid,ship_date,amount,note\n1,1/31/2024,\"$1,234.50\",é\n,,,\n2,2/1/2024,($7.00),\n\n",
                "sep=;\nid;ship_date;amount;note;\n1;31-Jan-24;1 234,50;é;\n2;Feb 1, 2024;7,00-;;\n",
                "id\tship_date\tamount\tnote\r1\t2024/1/31\t1.2345E+3\té\r2\t2024/2/1\t-7.00\t",
                "id, ship_date, amount, note\n1, 2024-01-31, 1234.50, \"é\"\nid, ship_date, amount, note\n2, 2024-02-01, -7, \n"
            })
    void readsSpreadsheetSpellingsAsTheCleanFile(String csv) throws IOException {
        assertThat(readFile(writeFile(csv), null)).isEqualTo(CLEAN_RESULT);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            zip,phone~01234,+4915112345678~98765,+4915187654321 => => zip text, phone text / 01234|+4915112345678 / 98765|+4915187654321
            id,size~1,5" pipe~2,6" pipe => => id bigint, size text / 1|5" pipe / 2|6" pipe
            a,b~1,NA~NULL,US => => a bigint, b text / 1|NA / \\N|US
            a,b~1.234,TRUE~2.5e-300,no => => a double precision, b boolean / 1.234|t / 2.5e-300|f
            a,b~$1,2024-01-01T10:00:00+02:00~€2,2024-01-02 => => a text, b timestamp with time zone / $1|2024-01-01 08:00:00+00 / €2|2024-01-02 00:00:00+00
            a,b~01/02/2024,13/02/2024 => => a date, b date / 2024-02-01|2024-02-13
            a;b~1.234;2,5 => => a bigint, b numeric(38,1) / 1234|2.5
            a,b~01/02/03,x => --date-order=YMD => a date, b text / 2001-02-03|x
            a;b~1,234;x => --decimal-mark=COMMA => a numeric(38,3), b text / 1.234|x
            1,x~2,y => --no-header => column_1 bigint, column_2 text / 1|x / 2|y
            region,2024~north,5 => --header-line=1 => region text, 2024 bigint / north|5
            """)
    void infersTypesFromAllValues(String lines, String option, String expected) throws IOException {
        assertThat(readFile(writeFile(lines.replace('~', '\n')), option)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            a,b~01/02/2024,x => column "a": line 2 has "01/02/2024", which is ambiguous; pass --date-order
            a,b~"1,234",x => column "a": line 2 has "1,234", which is ambiguous; pass --decimal-mark
            a;b~1.234;x => pass --decimal-mark
            a,b~13/02/2024,x~02/13/2024,y => line 3 has "02/13/2024", which follows another convention
            a,b~2024-02-30,x => line 2, column "a": date/time field value out of range: "2024-02-30"
            a,b~1,5~Total,5 => line 3 has "Total", which marks a summary row
            1,x~2,y => line 1: "1" looks like data
            a,b~1,x~2,y,z => line 3 has 3 fields, but line 1 has 2
            a,b~1,"cut off => line 2: unterminated CSV quoted field
            a,b;c~x,y;z => choose one with --delimiter
            """)
    void refusesAmbiguousOrDamagedFile(String lines, String expectedMessage) {
        assertThatThrownBy(() -> readFile(writeFile(lines.replace('~', '\n')), null))
                .isInstanceOf(LoadException.class)
                .hasMessageContainingAll("data.csv", expectedMessage);
    }

    @Test
    void refusesToRoundForExistingColumn() throws IOException {
        SourceFile file = SourceFile.open(writeFile("amount\n1.50\n1.005\n"), new FileOptions());

        assertThatThrownBy(() ->
                        file.readBatches(List.of(new CopyColumn("amount", DataType.ofNumeric(12, 2), true)), _ -> {}))
                .hasMessageContaining("line 3, column \"amount\": type numeric(12,2) cannot hold 3 fractional digits");
    }

    @Test
    void readsOtherEncodingOnlyWhenNamed() throws IOException {
        Path path = Files.writeString(directory.resolve("data.csv"), "a,b\né,x\n", StandardCharsets.UTF_16);

        assertThatThrownBy(() -> readFile(path, null)).hasMessageContaining("--encoding");
        assertThat(readFile(path, "--encoding=UTF-16")).isEqualTo("a text, b text / é|x");
    }

    /** PyArrow wrote the file with {@code use_deprecated_int96_timestamps}. */
    @Test
    void readsExtremeInt96Timestamps() throws IOException {
        assertThat(readFile(Path.of("src/test/resources/load/int96.parquet"), null))
                .isEqualTo(
                        "at timestamp without time zone / 0001-01-01 00:00:00 / 1969-12-31 23:59:59.999999 / \\N / 9999-12-31 23:59:59.999999");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            boolean | t | boolean | snappy
            tinyint | -128 | smallint | gzip
            usmallint | 65535 | integer | zstd
            uinteger | 4294967295 | bigint | lz4
            ubigint | 18446744073709551615 | numeric(20,0) | uncompressed
            bigint | -9223372036854775808 | bigint | snappy
            float | 0.1 | real | snappy
            decimal(4,3) | -0.005 | numeric(4,3) | snappy
            decimal(38,2) | -123456789012345678901234567890.12 | numeric(38,2) | snappy
            varchar | añ😀 | text | snappy
            uuid | a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11 | uuid | snappy
            date | 1582-10-10 | date | snappy
            time | 23:59:59.999999 | time without time zone | snappy
            timestamp | 9999-12-31 23:59:59.999999 | timestamp without time zone | snappy
            timestamp_ms | 1969-12-31 23:59:59.999 | timestamp without time zone | snappy
            timestamp_ns | 1969-12-31 23:59:59.000001 | timestamp without time zone | snappy
            timestamptz | 1900-01-01 00:00:00+00 | timestamp with time zone | snappy
            interval | 1 mon 2 days 00:00:03 | interval | snappy
            """)
    void readsParquetThatDuckdbWrote(String duckdbType, String value, String expectedType, String codec)
            throws IOException, SQLException {
        Path path = writeParquet(
                "SELECT v::%s AS \"Net.Value\" FROM (VALUES (NULL), ('%s')) t(v)".formatted(duckdbType, value), codec);

        assertThat(readFile(path, null)).isEqualTo("net_value " + expectedType + " / \\N / " + value);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            double | 3.0 | INTEGER | | 3
            varchar | 1.234,0 | INTEGER | --decimal-mark=COMMA | 1234
            varchar | 01/02/2024 | DATE | --date-order=DMY | 2024-02-01
            varchar | 2024-01-02 00:00 | DATE | | 2024-01-02
            """)
    void convertsParquetValuesToTheTypeOfTheTable(
            String duckdbType, String value, TypeKind kind, String option, String expected)
            throws IOException, SQLException {
        assertThat(convertParquetValue(duckdbType, value, kind, option)).endsWith(" / \\N / " + expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            double | 1.005 | NUMERIC | cannot hold 3 fractional digits
            varchar | 1.005 | NUMERIC | cannot hold 3 fractional digits
            varchar | 1,234 | NUMERIC | needs --decimal-mark
            varchar | 01/02/2024 | DATE | needs --date-order
            varchar | 2024-01-02 10:00 | DATE | cannot hold the time of day
            """)
    void refusesToRoundOrGuessAParquetValue(String duckdbType, String value, TypeKind kind, String expectedMessage) {
        assertThatThrownBy(() -> convertParquetValue(duckdbType, value, kind, null))
                .hasMessageContainingAll("data.parquet, row 2, column \"v\"", expectedMessage, value);
    }

    private String convertParquetValue(String duckdbType, String value, TypeKind kind, String option)
            throws IOException, SQLException {
        Path path = writeParquet(
                "SELECT v::%s AS v FROM (VALUES (NULL), ('%s')) t(v)".formatted(duckdbType, value), "snappy");
        DataType type = kind == TypeKind.NUMERIC ? DataType.ofNumeric(10, 2) : DataType.of(kind);
        return formatRows(openFile(path, option), List.of(new CopyColumn("v", type, true)));
    }

    @Test
    void refusesNestedOrTruncatedParquet() throws IOException, SQLException {
        Path path = writeParquet("SELECT [1] AS a", "snappy");
        assertThatThrownBy(() -> readFile(path, null))
                .hasMessageContaining("list, map and struct columns are not supported");

        Files.write(path, Arrays.copyOf(Files.readAllBytes(path), 50));
        assertThatThrownBy(() -> readFile(path, null)).hasMessageContaining("cannot read Parquet file");
    }

    private Path writeParquet(String query, String codec) throws SQLException {
        Path path = directory.resolve("data.parquet");
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute("COPY (%s) TO '%s' (COMPRESSION %s)".formatted(query, path, codec));
        }
        return path;
    }

    private Path writeFile(String csv) throws IOException {
        return Files.writeString(directory.resolve("data.csv"), csv);
    }

    /** Returns the columns of a new table and then its rows, separated by slashes. */
    private static String readFile(Path path, String option) throws IOException {
        SourceFile file = openFile(path, option);
        return formatRows(file, ColumnMatching.mergeColumns(List.of(file)));
    }

    private static SourceFile openFile(Path path, String option) throws IOException {
        return SourceFile.open(
                path, option == null ? new FileOptions() : CommandLine.populateCommand(new FileOptions(), option));
    }

    private static String formatRows(SourceFile file, List<CopyColumn> columns) throws IOException {
        CopyWriter writer = new CopyWriter(
                columns, CopyOptions.parse(Map.of("delimiter", List.of("|")), false), SessionValues.DEFAULT);
        OutputBuffer output = new OutputBuffer();
        output.writeUtf8(columns.stream()
                .map(column -> column.name() + " " + column.type())
                .collect(Collectors.joining(", ", "", "\n")));
        file.readBatches(
                columns,
                batch -> IntStream.range(0, batch.rowCount())
                        .forEach(rowIndex -> writer.writeRow(batch, rowIndex, output)));
        return output.toString().strip().replace("\n", " / ");
    }
}
