package gangway.tests.load;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import org.apache.commons.csv.QuoteMode;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the examples of {@code docs/manual/loading.md}, and random files, through {@code bin/gangway} with its own JVM options. */
class LoadCommandTest {
    private static final List<String> TEXT_PARTS = List.of(
            "\"", "\"\"", ",", ";", "\t", "|", "\n", "\r\n", "\r", " ", "\\", "\\.", "'", "NULL", "1,5", "é", "😀", "#",
            "word");

    private static TestCluster cluster;
    private static int tableCount;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 2);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void loadsPlainAndCompressedFilesIntoANewTable() throws IOException {
        Files.writeString(directory.resolve("january.csv"), "Order ID,Ship Date,Amount\n1,2024-01-31,10.50\n");
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(directory.resolve("february.csv.gz")))) {
            output.write("order_id,ShipDate,amount\n2,2024-02-29,7.25\n".getBytes(UTF_8));
        }

        assertThat(runLoad("orders", directory.resolve("january.csv"), directory.resolve("february.csv.gz"))
                        .requireSuccess())
                .contains(
                        "CREATE TABLE orders (order_id bigint, ship_date date, amount numeric(38,2))",
                        "Loaded 2 rows into orders");
    }

    @Test
    void readsNumberFormsIntoASerialColumn() throws IOException, SQLException {
        cluster.executeSql("CREATE TABLE numbered (id bigserial, note text)");

        runLoad("numbered", Files.writeString(directory.resolve("numbered.csv"), "id,note\n1234.0,a\n"))
                .requireSuccess();

        assertThat(cluster.queryRows("SELECT id FROM numbered")).containsExactly("1234");
    }

    @Test
    void addsTextColumnOfPartitionDirectory() throws IOException, SQLException {
        Files.writeString(
                Files.createDirectory(directory.resolve("month=2024-01")).resolve("part.csv"), "id,n\n1,5\n2,6\n");

        assertThat(loadRows(directory)).containsExactly("(1,5,2024-01)", "(2,6,2024-01)");
    }

    /** A shell creates the directory, because this JVM may itself lack a UTF-8 locale. */
    @Test
    void readsPartitionValueAsUtf8() throws SQLException {
        GangwayCommand.runProcess(new ProcessBuilder(
                                "bash",
                                "-ec",
                                "mkdir $'city=M\\xc3\\xbcnchen'; cd city=*; printf 'id,n\\n1,5\\n' > part.csv")
                        .directory(directory.toFile()))
                .requireSuccess();

        assertThat(loadRows(directory)).containsExactly("(1,5,München)");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            a;b;c;d~1,234.50;1.234,50;1 234,5;$12 => => (1234.50,1234.50,1234.5,12)
            a|b|c|d~(7.00)|7.00-|$-|1.2E+3 => => (-7.00,-7.00,0,1200)
            a;b;c~1,08 345;12,34,567.50;1,23,456 => => ("1,08 345",1234567.50,123456)
            a;b~1.234,-;12.- => => ("1.234,-",12.-)
            a;b;c;d;e~2024-01-31;31.01.2024;1/31/2024 2:30 PM;31-Jan-24;Jan 31, 2024 => => (2024-01-31,2024-01-31,"2024-01-31 14:30:00",2024-01-31,2024-01-31)
            Report,,~~a,b,c~1,"",x~a,b,c~NULL,,y~(2 rows affected) => => (,,y) (1,"",x)
            a,b,c,d,e~0901.21,="01067",01-15-03,NO,45322 => => (0901.21,01067,01-15-03,NO,45322)
            a,b~01/02/2024,x => --date-order=DMY => (2024-02-01,x)
            a;b~1,234;x => --decimal-mark=POINT => (1234,x)
            a:b~1:x => --delimiter=: => (1,x)
            1,x => --no-header => (1,x)
            Customer,Acme~a,b~1,5 => --header-line=2 => (1,5)
            a,b,c~1,x,y~2,z => --pad-rows => (1,x,y) (2,z,)
            a,b~1,x~2,? => --null=? => (1,x) (2,)
            """)
    void loadsDocumentedSpellings(String lines, String option, String expectedRows) throws IOException, SQLException {
        Path file = Files.writeString(directory.resolve("data.csv"), lines.replace('~', '\n'));

        assertThat(String.join(" ", option == null ? loadRows(file) : loadRows(option, file)))
                .isEqualTo(expectedRows);
    }

    @Test
    void readsDocumentedEncodings() throws IOException, SQLException {
        assertThat(loadRows(Files.writeString(directory.resolve("a.csv"), "a,b\né,x\n", UTF_16)))
                .containsExactly("(é,x)");
        Path legacy = Files.write(directory.resolve("b.csv"), "a,b\n€,x\n".getBytes(Charset.forName("windows-1252")));
        assertThat(loadRows("--encoding=windows-1252", legacy)).containsExactly("(€,x)");
    }

    @Test
    void convertsToExistingColumnsInTheStatedZone() throws IOException, SQLException {
        cluster.executeSql("CREATE SCHEMA ledger; CREATE TABLE ledger.rates (rate numeric(5,3), at timestamptz)");
        Path file = Files.writeString(directory.resolve("data.csv"), "rate,at\n12.5%,2024-01-31 10:00\n");

        for (String zone : List.of("UTC+2", "+02:00")) {
            GangwayCommand.Result refusal = runLoad("ledger.rates", "--time-zone=" + zone, file);
            assertThat(refusal.output()).contains("--time-zone " + zone + " has two readings");
            assertThat(refusal.exitStatus()).isOne();
        }
        runLoad("ledger.rates", "--time-zone=Europe/Berlin", file).requireSuccess();
        assertThat(cluster.queryRows("SELECT rate || ' ' || (at AT TIME ZONE 'UTC') FROM ledger.rates"))
                .containsExactly("0.125 2024-01-31 09:00:00");
    }

    @Test
    void refusesAnIntervalFieldWithoutAUnit() throws IOException, SQLException {
        cluster.executeSql("CREATE TABLE shifts (id int, duration interval)");
        Path file = directory.resolve("data.csv");

        for (String duration : List.of("7h30", "1 200 h", "1 day 12")) {
            GangwayCommand.Result refusal = runLoad("shifts", Files.writeString(file, "id;duration\n1;" + duration));
            assertThat(refusal.output()).contains("each field of an interval needs a unit");
            assertThat(refusal.exitStatus()).isOne();
        }
        Files.writeString(file, "id;duration\n1;7h30m\n2;1 2:00:00\n3;1 month 2 days\n4;PT7H30M\n");
        runLoad("shifts", file).requireSuccess();
        assertThat(cluster.queryRows("SELECT duration::text FROM shifts ORDER BY id"))
                .containsExactly("07:30:00", "1 day 02:00:00", "1 mon 2 days", "07:30:00");
    }

    @Test
    void refusesAnIntervalWhoseSignMayCoverItsTime() throws IOException, SQLException {
        cluster.executeSql("CREATE TABLE delays (id int, duration interval)");
        Path file = directory.resolve("data.csv");

        GangwayCommand.Result refusal = runLoad("delays", Files.writeString(file, "id;duration\n1;-1 2:03:04"));
        assertThat(refusal.output()).contains("the time after negative days needs its own sign");
        assertThat(refusal.exitStatus()).isOne();
        Files.writeString(file, "id;duration\n1;-1 -2:03:04\n2;-1 days +02:03:04\n3;-2:03:04\n4;1-2\n");
        runLoad("delays", file).requireSuccess();
        assertThat(cluster.queryRows("SELECT duration::text FROM delays ORDER BY id"))
                .containsExactly("-1 days -02:03:04", "-1 days +02:03:04", "-02:03:04", "1 year 2 mons");
    }

    @Test
    void refusesADecimalCommaInAnInterval() throws IOException, SQLException {
        cluster.executeSql("CREATE TABLE timesheet (id int, duration interval)");
        Path file = directory.resolve("data.csv");

        GangwayCommand.Result refusal = runLoad("timesheet", Files.writeString(file, "id;duration\n1;7,5 h\n"));
        assertThat(refusal.output()).contains("an interval needs a decimal point");
        assertThat(refusal.exitStatus()).isOne();
        runLoad("timesheet", Files.writeString(file, "id;duration\n1;7.5 h\n2;1 day, 2:00:00\n"))
                .requireSuccess();
        assertThat(cluster.queryRows("SELECT duration::text FROM timesheet ORDER BY id"))
                .containsExactly("07:30:00", "1 day 02:00:00");
    }

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void loadsBackWhatAnIndependentWriterWrote(int seed) throws IOException, SQLException {
        Random random = new Random(seed);
        CSVFormat format = CSVFormat.RFC4180
                .builder()
                .setDelimiter(",;\t|".charAt(seed % 4))
                .setRecordSeparator(random.nextBoolean() ? "\n" : "\r\n")
                .setQuoteMode(seed > 4 ? QuoteMode.ALL : QuoteMode.MINIMAL)
                .get();
        Path file = directory.resolve("data.csv");
        List<String> expectedRows = new ArrayList<>();
        try (CSVPrinter printer = format.print(file, UTF_8)) {
            printer.printRecord("id", "subject", "note");
            // The file spans several of the loader's input chunks.
            for (int id = 0; id < 8000; id++) {
                String subject = drawText(random);
                String note = drawText(random);
                printer.printRecord(id, subject, note);
                expectedRows.add(subject + "~" + note);
            }
        }

        runLoad("round_trip_" + seed, file).requireSuccess();

        assertThat(cluster.queryRows("SELECT subject || '~' || note FROM round_trip_%s ORDER BY id".formatted(seed)))
                .isEqualTo(expectedRows);
    }

    private static String drawText(Random random) {
        StringBuilder text = new StringBuilder();
        random.ints(random.nextInt(1, 8), 0, TEXT_PARTS.size()).forEach(index -> text.append(TEXT_PARTS.get(index)));
        return text.toString();
    }

    /** Loads into a new table, and returns its rows as text. */
    private static List<String> loadRows(Object... arguments) throws SQLException {
        String tableName = "loaded_" + tableCount++;
        runLoad(tableName, arguments).requireSuccess();
        return cluster.queryRows("SELECT t::text FROM " + tableName + " t ORDER BY 1");
    }

    private static GangwayCommand.Result runLoad(String tableName, Object... arguments) {
        String url = "--url=postgresql://admin@127.0.0.1:%s/gangway"
                .formatted(cluster.getNode("coordinator-0").sqlPort());
        ProcessBuilder builder = GangwayCommand.prepareGangway(
                Stream.concat(Stream.of("load", url, "--table=" + tableName), Stream.of(arguments))
                        .toArray());
        builder.environment().put("LC_ALL", "C");
        return GangwayCommand.runProcess(builder);
    }
}
