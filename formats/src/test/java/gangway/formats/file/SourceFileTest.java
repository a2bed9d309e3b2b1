package gangway.formats.file;

import static gangway.formats.file.SourceFiles.formatRows;
import static gangway.formats.file.SourceFiles.getResource;
import static gangway.formats.file.SourceFiles.openFile;
import static gangway.formats.file.SourceFiles.openFiles;
import static gangway.formats.file.SourceFiles.readFile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.formats.CopyColumn;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.Charset;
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
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
            a;b~1,234;2,5 => => a numeric(38,3), b numeric(38,1) / 1.234|2.5
            id,lat~1,53.551 => => id bigint, lat numeric(38,3) / 1|53.551
            a,b,c,d,e~0901.21,NO,01-15-03,NAN,+49 => => a text, b text, c text, d text, e text / 0901.21|NO|01-15-03|NAN|+49
            a,b,c~1.1,1.1,1.5~1.10,1.10,1.50~2,2.00,2.10 => => a text, b numeric(38,2), c numeric(38,2) / 1.1|1.10|1.50 / 1.10|1.10|1.50 / 2|2.00|2.10
            a,b,c~1.1,41000.1,1.1~1.10,41000.10,1.10~1.01,7,-2.5 => => a text, b text, c numeric(38,2) / 1.1|41000.1|1.10 / 1.10|41000.10|1.10 / 1.01|7|-2.50
            id,size~1,"5"" pipe"~2,""\"Big"" Joe"~3,""\"" => => id bigint, size text / 1|5" pipe / 2|"Big" Joe / 3|"
            a,b~24-Jan-31,31 Jan 2024 => --date-order=YMD => a date, b date / 2024-01-31|2024-01-31
            a,b~24-Jan-31,x => --date-order=DMY => a date, b text / 2031-01-24|x
            id,name,n~1,a,5~,,~(1 rows affected),, => => id bigint, name text, n bigint / 1|a|5
            code,city~A,Berlin~-,-~B,-- => => code text, city text / A|Berlin / -|- / B|--
            name,n~Total,5~Elm,7~Total,1 => => name text, n bigint / Total|5 / Elm|7 / Total|1
            lane,rate~HAM,5~RTM,6~All,7 => => lane text, rate bigint / HAM|5 / RTM|6 / All|7
            name,unit,n~,kg,1~Elm,kg,2~,kg,3 => => name text, unit text, n bigint / \\N|kg|1 / Elm|kg|2 / \\N|kg|3
            ref,name,n~A,Elm,1~B,Oak,2~,Ash,3 => => ref text, name text, n bigint / A|Elm|1 / B|Oak|2 / \\N|Ash|3
            ref,name,n~A,Elm,1~B,Oak,2~,Elm,3 => => ref text, name text, n bigint / A|Elm|1 / B|Oak|2 / \\N|Elm|3
            code,name,n~AFN,Afghani,2~ALL,Lek,2 => => code text, name text, n bigint / AFN|Afghani|2 / ALL|Lek|2
            code,n,rate~USD,1,1.1~GBP,2,0.8~ALL,3,98.5 => => code text, n bigint, rate numeric(38,1) / USD|1|1.1 / GBP|2|0.8 / ALL|3|98.5
            a,b~1-Feb-24,x~11-Feb-24,y => => a date, b text / 2024-02-01|x / 2024-02-11|y
            a;b;c~-01,5;4010-10-01;192.168.100.200 => => a text, b text, c text / -01,5|4010-10-01|192.168.100.200
            id,zip~1,="01067"~2,="20095" => => id bigint, zip text / 1|01067 / 2|20095
            Report,,~Period:,January,~id,name,amount~1,a,7 => => id bigint, name text, amount bigint / 1|a|7
            Period,January,~id,name,amount~1,a,7 => => id bigint, name text, amount bigint / 1|a|7
            Date:,2024-01-31~id,amount~1,7 => => id bigint, amount bigint / 1|7
            Sales,,~name,city,n~Ann,Rome,1~Sales,,~name,city,n~Bob,, => => name text, city text, n bigint / Ann|Rome|1 / Bob|\\N|\\N
            Period,May,~name,city,n~Ann,Rome,~name,city,n~Bob,Oslo,5 => => name text, city text, n bigint / Ann|Rome|\\N / Bob|Oslo|5
            Ann,,~name,city,n~Ann,,~Bob,Oslo,5 => --header-line=2 => name text, city text, n bigint / Ann|\\N|\\N / Bob|Oslo|5
            name,n~Gross,50~Tax,20~Net,30 => => name text, n bigint / Gross|50 / Tax|20 / Net|30
            id,name,city,n~,Elm,,open~1,Oak,Rome,5 => => id bigint, name text, city text, n text / \\N|Elm|\\N|open / 1|Oak|Rome|5
            id,name,n~,,NULL~1,Oak,5 => => id bigint, name text, n bigint / \\N|\\N|\\N / 1|Oak|5
            id,name,n~,,kg~1,Oak,5 => --header-line=1 => id bigint, name text, n text / \\N|\\N|kg / 1|Oak|5
            id,price~1,12€50~2,3€ => => id bigint, price text / 1|12€50 / 2|3€
            lat,n~48.8566,"1 234,567" => => lat numeric(38,4), n numeric(38,3) / 48.8566|1234.567
            a;b;c~1'234'567.5;12,34,567.5;1 234 567,5 => => a numeric(38,1), b numeric(38,1), c numeric(38,1) / 1234567.5|1234567.5|1234567.5
            id,name,n~,,-~1,Oak,5 => --null=- => id bigint, name text, n bigint / \\N|\\N|\\N / 1|Oak|5
            id,name,n~,,NaN~1,Oak,5 => --null=NaN => id bigint, name text, n bigint / \\N|\\N|\\N / 1|Oak|5
            a,b~1.5e-300,x~NaN,y~-inf,z => => a double precision, b text / 1.5e-300|x / NaN|y / -Infinity|z
            id,name,n~A1,,~1,Oak,5 => => id text, name text, n bigint / A1|\\N|\\N / 1|Oak|5
            ,name~0,a => => column_1 bigint, name text / 0|a
            code,city~HAM,Hamburg~\uFEFF"Code",City~RTM,Rotterdam => => code text, city text / HAM|Hamburg / RTM|Rotterdam
            id,name,n~1,Elm,5~2,Oak,6~3,Total,7 => => id bigint, name text, n bigint / 1|Elm|5 / 2|Oak|6 / 3|Total|7
            amount~""~1.5~""~~2.25~"" => => amount numeric(38,2) / \\N / 1.50 / \\N / 2.25 / \\N
            name~Elm~" "~ ~Oak => => name text / Elm /   / Oak
            amount~1~" "~2 => => amount bigint / 1 / \\N / 2
            ""~7~8 => --no-header => column_1 bigint / \\N / 7 / 8
            ""~name~Elm~""~Oak => => name text / Elm /  / Oak
            name~""~""~Elm~Oak~Ash~Yew => --null= => name text / \\N / \\N / Elm / Oak / Ash / Yew
            name,note,n~"",,""~Elm,"",5 => => name text, note text, n bigint / Elm||5
            name,note,n~"",,1~Elm,"",""~="",x,2 => => name text, note text, n bigint / |\\N|1 / Elm||\\N / |x|2
            name,note,n~"",NA,1~Elm,x,2 => --null=NA => name text, note text, n bigint / |\\N|1 / Elm|x|2
            name,n~"",1~"",~Elm,2 => --null= => name text, n bigint / \\N|1 / Elm|2
            name,note,n~Elm,x,1~"","",~,,~Oak,y,2 => => name text, note text, n bigint / Elm|x|1 / ||\\N / Oak|y|2
            "name","n"~"","1"~"Elm","" => => name text, n bigint / \\N|1 / Elm|\\N
            name,n~"","1"~"Elm","" => => name text, n bigint / \\N|1 / Elm|\\N
            "name","n",~"","1",~"Elm","", => => name text, n bigint / \\N|1 / Elm|\\N
            "name", "n"~"", "1"~"Elm", "" => => name text, n bigint / \\N|1 / Elm|\\N
            "name","n"~"",1~"Elm","" => => name text, n bigint / \\N|1 / Elm|\\N
            "name","n"~"","1"~"",""~"Elm","2" => => name text, n bigint / \\N|1 / Elm|2
            "name","n"~"","1"~"Elm", => => name text, n bigint / |1 / Elm|\\N
            "name","n"~"",1~"Elm",2 => => name text, n bigint / |1 / Elm|2
            "name","n"~"Oak","1"~"Elm","2" => => name text, n bigint / Oak|1 / Elm|2
            "name","n"~"","1"~"Elm","2" => --null= => name text, n bigint / \\N|1 / Elm|2
            "name","n"~"","1"~"Elm","" => --keep-empty-strings => name text, n bigint / |1 / Elm|\\N
            id, note, n~1, "", 5~2, , 6 => => id bigint, note text, n bigint / 1||5 / 2|\\N|6
            id,name~1,a~""~"",""~2,b => => id bigint, name text / 1|a / 2|b
            id,name~1,a~~(1 rows affected) => => id bigint, name text / 1|a
            id,n~1,a~~1 row selected.~id,n~2,b~~1 row selected. => => id bigint, n text / 1|a / 2|b
            note~a~1 row selected.~~7 rows selected. => => note text / a / 1 row selected. / 7 rows selected.
            id~1~~3~~3 rows selected. => => id bigint / 1 / 3
            id~1~2~~2 rows selected. => => id bigint / 1 / 2
            id,name~1,a~~1 row selected. => => id bigint, name text / 1|a
            id,name,note~1,a,x~2,b => --pad-rows => id bigint, name text, note text / 1|a|x / 2|b|\\N
            Margin $,Margin %~2,3 => => Margin $ bigint, Margin % bigint / 2|3
            a,b~01/02/03,x => --date-order=YMD => a date, b text / 2001-02-03|x
            a;b~1,234;x => --decimal-mark=COMMA => a numeric(38,3), b text / 1.234|x
            1,x~2,y => --no-header => column_1 bigint, column_2 text / 1|x / 2|y
            region,2024~north,5 => --header-line=1 => region text, 2024 bigint / north|5
            """)
    void infersTypesFromAllValues(String lines, String option, String expected) throws IOException {
        assertThat(readFile(writeFile(lines.replace('~', '\n')), option)).isEqualTo(expected);
    }

    @Test
    void readsAnEarlyEmptyStringOfOneTextColumn() throws IOException {
        Path path = writeFile("name\nElm\n\"\"\nOak\nAsh\nYew\nBox\n");

        assertThat(readFile(path, null)).isEqualTo("name text / Elm /  / Oak / Ash / Yew / Box");
    }

    @Test
    void takesTheMeaningOfQuotedEmptyFieldsFromOtherFiles() throws IOException {
        Files.writeString(directory.resolve("a.csv"), "name,n\n\"Elm\",\"\"\n");
        Files.writeString(directory.resolve("b.csv"), "name,n\n\"\",\"1\"\n");
        Files.writeString(directory.resolve("c.csv"), "name,n\n\"\",2\nOak,3\n");
        List<SourceFile> files = openFiles(directory, null);

        assertThat(formatRows(files.get(1), ColumnMatching.mergeColumns(files))).endsWith(" / \\N|1");
        assertThat(formatRows(files.get(2), ColumnMatching.mergeColumns(files))).endsWith(" / |2 / Oak|3");
    }

    @Test
    void takesTheTypeOfAColumnWithOnlyNanFromOtherFiles() throws IOException {
        Files.writeString(directory.resolve("a.csv"), "id,amount\n1,1.50\n");
        Files.writeString(directory.resolve("b.csv"), "id,amount\n2,NaN\n");
        List<SourceFile> files = openFiles(directory, null);

        assertThatThrownBy(() -> formatRows(files.getLast(), ColumnMatching.mergeColumns(files)))
                .hasMessageContainingAll("b.csv, line 2", "numeric(38,2) has no NaN");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            a,b~01/02/2024,x => column "a": line 2 has "01/02/2024", which is ambiguous; pass --date-order
            a,b~"1,234",x => column "a": line 2 has "1,234", which is ambiguous; pass --decimal-mark
            a;b~1.234;x => pass --decimal-mark
            a,b~13/02/2024,x~02/13/2024,y => line 3 has "02/13/2024", which follows another convention
            a,b~2024-02-30,x => line 2, column "a": date/time field value out of range: "2024-02-30"
            "name","n"~"","1"~"Elm","2" => could be NULL or an empty string; pass --null '' for NULL, or --keep-empty-strings
            "name","city"~"Ann","Rome"~"","" => quotes every field
            "name"~"Elm"~""~"Oak" => quotes every field
            id,amount~1,0.10~2,NaN => line 3, column "amount": type numeric(38,2) has no NaN or infinity; pass --null
            id,amount~1,-Infinity~2,1.2E+3 => line 2, column "amount": type bigint has no NaN or infinity
            a,b~1,5~Total,5 => line 3: "Total 5" looks like a summary row
            id,name,n~1,Elm,10.00~2,Oak,20.00~,Total,30.00 => line 4: "Total 30.00" looks like a summary row
            name;n~Elm;1,5~Oak;2~Summe;3,5 => line 4: "Summe 3,5" looks like a summary row
            n,name~10.0,Elm~20.0,Oak~30.0,Total => line 4: "30.0 Total" looks like a summary row
            name,n~Total,30~Elm,10~Oak,20 => line 2: "Total 30" looks like a summary row
            name,n~Elm,10~Oak,-10~Total,0 => line 4: "Total 0" looks like a summary row
            name,n~Elm,33~Oak,33~Ash,33~Total,100 => line 5: "Total 100" looks like a summary row
            name,n~Elm,10~Oak,20~GrandTotal,30 => line 4: "GrandTotal 30" looks like a summary row
            name,n~Elm,10~Oak,20~All,30 => line 4: "All 30" looks like a summary row
            name,n~Elm,10~Oak,20~Ergebnis,30~(3 rows) => line 4: "Ergebnis 30" looks like a summary row
            name,unit,n~Elm,EUR,10~Oak,EUR,20~,EUR,30 => line 4: "EUR 30" looks like a summary row
            name,note,n~Elm,x,10~Oak,y,20~All,-,30 => line 4: "All - 30" looks like a summary row
            name,lane,n~Elm,x,10~Oak,y,20~All,All,30 => line 4: "All All 30" looks like a summary row
            name,n,mean,share~Elm,1,4,33~Oak,5,6,33~Ash,2,8,33~All,8,6,100 => line 5: "All 8 6 100" looks like a summary row
            ref,name,n~A,Elm,10~B,Oak,20~,Net,30 => line 4: "Net 30" looks like a summary row
            name,n~Elm,10~Oak,20~Balance,30 => line 4: "Balance 30" looks like a summary row
            item,city,weight,price~,,kg,EUR~bolt,Rome,1.5,2.50 => line 2: "kg EUR" looks like a row of units
            id,day,weight,note~,,[kg],~1,2024-01-31,1.5,x => line 2: "[kg]" looks like a row of units
            weight,city,item,price~kg,,,EUR~1.5,Rome,bolt,2.50 => line 2: "kg   EUR" looks like a row of units
            code,city~----,----~A,Berlin => line 2: "---- ----" looks like a rule line
            a,b~1,"x" "y" => line 2: text follows the closing quote
            Freight report~~customer~Acme~Elm => the header could be line 1 or line 3
            name,n~Elm,1~Oak,2~,3 => line 4: "3" looks like a summary row
            a,b~01/02/2024,13/02/2024 => pass --date-order
            a,b~31.01.2024,2/5/2024 2:30 PM => pass --date-order
            lat;amount~53.551;12,50 => pass --decimal-mark
            a|b~x|24.000 => pass --decimal-mark
            a,b~x,950~y,24.000 => pass --decimal-mark
            a,b~31.01.2024,24.000 => pass --decimal-mark
            a,b,c~1,"40" box",2~2,"20" box",3 => line 2: text follows the closing quote
            a;b~1;"Big" Joe => line 2: text follows the closing quote
            customer~Acme, Inc~Elm, Ltd => the header could be line 1 or line 2
            "Customer~name",,City~Ann,Lee,Rome~Bob,Ray,Oslo => the header could be line 1 or line 3
            May,,~name,city,n~Ann,Rome,1~June,,~name,city,n~Bob,Oslo,5 => line 4 could be a title or data
            Sales Jan,Acme,,~id,name,city,n~1,Ann,Rome,1~Sales Feb,Acme,,~id,name,city,n~2,Bob,Oslo,5 => line 4 could be a title or data
            Ann,,~name,city,n~Ann,,~Bob,Oslo,5 => line 3 could be a title or data
            Ann,,~name,city,n~Bob,Oslo,5~Ann,, => line 4 could be a title or data
            Betrag~12,50~7,25 => if the file has one column
            Customer,Acme~id,amount~1,5 => the header could be line 1 or line 2
            a,b~x,y~b,a~y,x => line 3 is a header with other columns or another order
            a,b,c~1,x,y~2,z => pass --pad-rows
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
    void keepsAFooterTextAfterARecordOfSeveralLines() throws IOException {
        assertThat(readFile(writeFile("message\n\"a\nb\"\n1 row selected.\ndone\n"), null))
                .endsWith(" / 1 row selected. / done");
    }

    @Test
    void refusesToRoundForExistingColumn() throws IOException {
        SourceFile file = openFile(writeFile("amount\n1.50\n1.005\n"), null);

        assertThatThrownBy(() ->
                        file.readBatches(List.of(new CopyColumn("amount", DataType.ofNumeric(12, 2), true)), _ -> {}))
                .hasMessageContaining("line 3, column \"amount\": type numeric(12,2) cannot hold 3 fractional digits");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            $1.50~ $-  ~2 | NUMERIC | 1.50 / 0 / 2
            1.2E+3~1e+05~1.23456789012E+11 | BIGINT | 1200 / 100000 / 123456789012
            1.23457E+11 | NUMERIC | 123457000000
            12.5%~7% | NUMERIC | 0.125 / 0.07
            2024-01-31 10:00:00 +02:00~2024-01-31 10:00 Europe/Berlin | TIMESTAMPTZ | 2024-01-31 08:00:00+00 / 2024-01-31 09:00:00+00
            -infinity~2024-01-01T1030~2024-01-01 10:00 Europe/London | TIMESTAMP | -infinity / 2024-01-01 10:30:00 / 2024-01-01 10:00:00
            2024-01-01T0000~20240102~infinity~5000000-01-01 | DATE | 2024-01-01 / 2024-01-02 / infinity / 5000000-01-01
            2024-02-01~Infinity~-Infinity~+infinity | DATE | 2024-02-01 / infinity / -infinity / infinity
            13/02/2024~infinity~03/02/2024 | DATE | 2024-02-13 / infinity / 2024-02-03
            20240131~2024-02-01~2 Feb 2024~NULL | DATE | 2024-01-31 / 2024-02-01 / 2024-02-02 / \\N
            0.5~NaN~-inf | DOUBLE | 0.5 / NaN / -Infinity
            0.10000000000000001 | DOUBLE | 0.1
            2024-01-31 23:59:59.9999999 | TIMESTAMP | 2024-01-31 23:59:59.999999
            """)
    void convertsCsvValuesToTheTypeOfTheTable(String lines, TypeKind kind, String expected) throws IOException {
        assertThat(convertCsvValues(lines, kind)).endsWith(" / " + expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            $100.00~€100.00 | NUMERIC | are mixed
            12.5%~7 | NUMERIC | are mixed
            1.23457E+11 | BIGINT | may be rounded
            "1,23457E+11" | BIGINT | may be rounded
            4E+12 | BIGINT | may be rounded
            1.23457e+06 | INTEGER | may be rounded
            24.000 | INTEGER | pass --decimal-mark
            16777217 | REAL | cannot hold 8 significant digits
            36 | INTERVAL | needs a unit
            2024-01-31 10:00:00 UTC+02:00 | TIMESTAMPTZ | has two readings
            2024-01-31 10:00 GMT-2 | TIMESTAMPTZ | has two readings
            2024-01-01 10:00:00 EST | TIMESTAMP | cannot hold an offset
            2024-01-01 10:00:00 Asia/Tokyo | TIMESTAMP | cannot hold an offset
            2024-01-01T1030+0200 | TIMESTAMP | cannot hold an offset
            2024-01-01T1030 | DATE | cannot hold the time of day
            2024-01-02 103000 | DATE | cannot hold the time of day
            2024-01-31 10:00+02 | TIMESTAMP | cannot hold an offset
            20240131~2024-02-01~2024-02-02 10:30:00 | DATE | cannot hold the time of day
            20240131~2024-02-01 10:00:00~2024-02-01 10:00:00+02 | TIMESTAMP | cannot hold an offset
            20240131~2024-02-01~03/02/2024 | DATE | needs --date-order
            2024-02-01~infinity~03/02/2024 | DATE | needs --date-order
            """)
    void refusesCsvValueThatTheTableWouldChange(String lines, TypeKind kind, String expectedMessage) {
        assertThatThrownBy(() -> convertCsvValues(lines, kind)).hasMessageContainingAll("data.csv", expectedMessage);
    }

    private String convertCsvValues(String lines, TypeKind kind) throws IOException {
        return formatRows(
                openFile(writeFile("v\n" + lines.replace('~', '\n')), null),
                List.of(new CopyColumn("v", DataType.of(kind), true)));
    }

    @Test
    void appliesTheDateOrderAfterACompactDate() throws IOException {
        SourceFile file = openFile(writeFile("v\n20240131\n2024-02-01\n03/02/2024\n"), "--date-order=DMY");

        assertThat(formatRows(file, List.of(new CopyColumn("v", DataType.DATE, true))))
                .endsWith(" / 2024-01-31 / 2024-02-01 / 2024-02-03");
    }

    @ParameterizedTest
    @CsvSource({"19%, 19, true", "19, 19%, true", "19%, NULL, false", "19%, '', false", "$19, 19, false"})
    void comparesTheUnitsOfAllFiles(String firstValue, String secondValue, boolean isRefused) throws IOException {
        Files.writeString(directory.resolve("a.csv"), "id,rate\n1," + firstValue);
        Files.writeString(directory.resolve("b.csv"), "id,rate\n2," + secondValue);
        List<CopyColumn> columns =
                List.of(new CopyColumn("id", DataType.BIGINT, true), new CopyColumn("rate", DataType.NUMERIC, true));
        List<SourceFile> files = openFiles(directory, null);
        formatRows(files.getFirst(), columns);

        if (isRefused) {
            assertThatThrownBy(() -> formatRows(files.getLast(), columns))
                    .hasMessageContainingAll("b.csv", "are mixed");
        } else {
            assertThat(formatRows(files.getLast(), columns)).contains(" / 2|");
        }
    }

    @Test
    void refusesAPercentageBesideAParquetInteger() throws IOException, SQLException {
        writeFile("v\n19%");
        writeParquet("SELECT 19::bigint AS v", "snappy");
        List<CopyColumn> columns = List.of(new CopyColumn("v", DataType.NUMERIC, true));
        List<SourceFile> files = openFiles(directory, null);
        formatRows(files.getFirst(), columns);

        assertThatThrownBy(() -> formatRows(files.getLast(), columns))
                .hasMessageContainingAll("data.parquet", "are mixed");
    }

    @Test
    void takesEvidenceOfTheDateOrderFromAFileWithInfinity() throws IOException {
        Files.writeString(directory.resolve("a.csv"), "id,due\n1,infinity\n2,02/13/2024");
        Files.writeString(directory.resolve("b.csv"), "id,due\n3,13/02/2024");
        Files.writeString(directory.resolve("c.csv"), "id,due\n4,03/02/2024");
        List<CopyColumn> columns =
                List.of(new CopyColumn("id", DataType.BIGINT, true), new CopyColumn("due", DataType.DATE, true));

        assertThatThrownBy(() -> formatRows(openFiles(directory, null).getLast(), columns))
                .hasMessageContainingAll("c.csv", "is ambiguous");
    }

    @Test
    void refusesDateThatStartsWithItsDayUnderYmd() {
        assertThatThrownBy(() -> readFile(writeFile("a,b\n11-Feb-24,x\n1-Feb-24,y\n"), "--date-order=YMD"))
                .hasMessageContainingAll("line 3", "1-Feb-24", "--date-order YMD");
    }

    @Test
    void distinguishesShortenedAmountsFromCodesInALargeColumn() throws IOException {
        String rows = IntStream.range(1_000, 2_000)
                .mapToObj(cents -> "x," + cents / 100.0 + "\n")
                .collect(Collectors.joining());
        Files.writeString(directory.resolve("a.csv"), "name,v\n" + rows);
        Files.writeString(directory.resolve("b.csv"), "name,v\nx,19.10\ny,7.50\n");
        assertThat(ColumnMatching.mergeColumns(openFiles(directory, null))
                        .getLast()
                        .type())
                .isEqualTo(DataType.ofNumeric(38, 2));

        String codeRows = IntStream.range(1_000, 2_000)
                .mapToObj(code -> "x," + code / 100 + "." + code % 100 + "\n")
                .collect(Collectors.joining());
        Files.writeString(directory.resolve("a.csv"), "name,v\n" + codeRows + "x,19.11\n".repeat(5_000));
        assertThat(ColumnMatching.mergeColumns(openFiles(directory, null))
                        .getLast()
                        .type())
                .isEqualTo(DataType.TEXT);
    }

    @Test
    void keepsCodesOfWhichOnlyOneEndsInAZero() throws IOException {
        String rows = IntStream.range(251, 351).mapToObj("x,%s.11\n"::formatted).collect(Collectors.joining());
        Files.writeString(directory.resolve("a.csv"), "name,v\nx,250.1\nx,250.10\n" + rows);

        assertThat(ColumnMatching.mergeColumns(openFiles(directory, null))
                        .getLast()
                        .type())
                .isEqualTo(DataType.TEXT);
    }

    /** PyArrow wrote frames with NaN in {@code attrs}, after {@code set_index(drop=False)}, and after {@code Table.select}. */
    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            nan_attributes.parquet => weight bigint / 5 / 6
            retained_index.parquet => id bigint, weight bigint / 101|5 / 102|5 / 103|5
            dropped_periods.parquet => weight bigint / 5 / 6
            """)
    void readsPandasFileWhoseColumnsHaveAllValues(String fileName, String expected) throws IOException {
        assertThat(readFile(getResource(fileName), null)).isEqualTo(expected);
    }

    @Test
    void refusesSumOfManyRowsWhateverItsOtherFields() {
        assertThatThrownBy(() -> readFile(writeFile("ref,name,n\n" + "A,Elm,7\n".repeat(10) + ",Net,70\n"), null))
                .hasMessageContaining("line 12: \"Net 70\" looks like a summary row");
    }

    @Test
    void sharesDateOrderAndCurrencyBetweenFiles() throws IOException {
        Files.writeString(directory.resolve("1.csv"), "d,amount\n01/02/2024,$1\n");
        Files.writeString(directory.resolve("2.csv"), "d,amount\n25/02/2024,€1\n");
        List<SourceFile> files = openFiles(directory, null);
        List<CopyColumn> columns = ColumnMatching.mergeColumns(files);

        assertThat(formatRows(files.getFirst(), columns)).endsWith("2024-02-01|1");
        assertThatThrownBy(() -> formatRows(files.getLast(), columns)).hasMessageContaining("'$' and '€' are mixed");
    }

    @Test
    void matchesCamelCaseAndSymbolsInColumnNames() throws IOException {
        List<CopyColumn> columns = Stream.of("Margin %", "Margin $", "ship_date")
                .map(name -> new CopyColumn(name, DataType.TEXT, true))
                .toList();

        assertThat(ColumnMatching.findTargets(openFile(writeFile("ShipDate,Margin $,Margin %\n"), null), columns))
                .isEqualTo(columns.reversed());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Amount ($)        | Amount (€)        | Amount ($),Amount (€)
            <30 days          | >30 days          | <30 days,>30 days
            >30 days          | >=30 days         | >30 days,>=30 days
            ≥30 days          | >=30 days         | 30_days
            Net Amount $      | NetAmount €       | Net Amount $,NetAmount €
            Amount %          | Amount $,Amount % | Amount %,Amount $
            Amount $,Amount % | amount (%)        | Amount $,Amount %
            Amount            | Amount,Amount %   | Amount,Amount %
            Amount ($)        | amount $          | amount
            Amount ($)        | Amount            | amount
            """)
    void separatesColumnsWithDifferentUnitSymbols(String firstHeader, String secondHeader, String expectedNames)
            throws IOException {
        Files.writeString(directory.resolve("1.csv"), "id," + firstHeader + "\n");
        Files.writeString(directory.resolve("2.csv"), "id," + secondHeader + "\n");
        List<SourceFile> files = openFiles(directory, null);

        List<CopyColumn> columns = ColumnMatching.mergeColumns(files);

        assertThat(columns.stream().map(CopyColumn::name).collect(Collectors.joining(",")))
                .isEqualTo("id," + expectedNames);
        assertThat(Stream.concat(
                        ColumnMatching.findTargets(files.getFirst(), columns).stream(),
                        ColumnMatching.findTargets(files.getLast(), columns).stream()))
                .containsAll(columns);
    }

    @ParameterizedTest
    @CsvSource({"%, #", "?, #", "Amount (€), Amount ($)"})
    void matchesNoColumnWithAnotherSymbol(String header, String columnName) {
        assertThat(ColumnMatching.findMatches(header, List.of(new CopyColumn(columnName, DataType.TEXT, true))))
                .isEmpty();
    }

    /** The frame's index {@code id} is 101 to 103, and its column {@code id} is 101, 102 and 7. */
    @Test
    void refusesRangeIndexThatDiffersFromTheColumnOfItsName() {
        assertThatThrownBy(() -> readFile(getResource("shadowed_index.parquet"), null))
                .hasMessageContainingAll("shadowed_index.parquet, row 3", "index \"id\"", "103");
    }

    @Test
    void prefersByteOrderMarkToTheEncodingOption() throws IOException {
        Path path = Files.writeString(directory.resolve("data.csv"), "a,b\né,x\n", StandardCharsets.ISO_8859_1);
        assertThatThrownBy(() -> readFile(path, null)).hasMessageContaining("--encoding");
        assertThat(readFile(path, "--encoding=windows-1252")).isEqualTo("a text, b text / é|x");

        for (Charset charset : List.of(StandardCharsets.UTF_8, StandardCharsets.UTF_16LE, StandardCharsets.UTF_16BE)) {
            Files.writeString(path, "\uFEFFa,b\né,x\n", charset);
            assertThat(readFile(path, "--encoding=windows-1252")).isEqualTo("a text, b text / é|x");
        }
    }

    @Test
    void addsPartitionColumnsFromDirectoryNames() throws IOException, SQLException {
        Path partition =
                Files.createDirectories(directory.resolve("year=2024/lane=A%2FB+C/port=__HIVE_DEFAULT_PARTITION__"));
        Files.move(writeParquet("FROM range(2) t(id)", "snappy"), partition.resolve("part-0"));
        Files.createFile(directory.resolve("_SUCCESS"));

        assertThat(readFile(directory, null))
                .isEqualTo("id bigint, year bigint, lane text, port text / 0|2024|A/B+C|\\N / 1|2024|A/B+C|\\N");
    }

    @Test
    void readsAnEmptyPartitionValueAsAnEmptyString() throws IOException {
        Files.writeString(Files.createDirectory(directory.resolve("region=")).resolve("part.csv"), "id,n\n1,5\n");

        assertThat(readFile(directory, null)).isEqualTo("id bigint, n bigint, region text / 1|5|");
    }

    @Test
    void nullOptionAppliesToPartitionValues() throws IOException {
        Files.writeString(Files.createDirectory(directory.resolve("region=")).resolve("part.csv"), "id,n\n1,5\n");

        assertThat(readFile(directory, "--null=")).endsWith("1|5|\\N");
    }

    @Test
    void keepsAPartitionWhoseNameOnlyResemblesAColumn() throws IOException {
        Files.writeString(
                Files.createDirectory(directory.resolve("store=berlin")).resolve("part.csv"), "id,Store #\n1,5\n");

        assertThat(readFile(directory, null)).endsWith("1|5|berlin");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "3,1,250,\n",
                "1,12,50,\n2,7,25,\n",
                "1,Baker, Sons,\n2,Doe,Jane,\n",
                "1,12,50,\n2,,,\n",
                "1,,5,\n2,7,25,\n"
            })
    void refusesAnExtraFieldThatMayShiftEveryRow(String rows) {
        assertThatThrownBy(() -> readFile(writeFile("id,amount,discount\n" + rows), null))
                .hasMessageContainingAll("line 2 has 4 fields", "in quotes", "--pad-rows");
    }

    @Test
    void acceptsFinalDelimitersThatCannotShiftARow() throws IOException {
        assertThat(readFile(writeFile("id,name,n\n1,\"a\",5,\n"), null)).endsWith("1|a|5");
        assertThat(readFile(writeFile("id,name,n,\n1,a,5,\n"), null)).endsWith("1|a|5");
        assertThat(readFile(writeFile("id,name,n\n1,\"a,b\",5,\n2,b,6,\n"), null))
                .endsWith("2|b|6");
    }

    @Test
    void refusesAnExtraFieldThatASimilarFileLacks() throws IOException {
        Files.writeString(directory.resolve("a.csv"), "id,amount,discount\n3,1,250,\n");
        Files.writeString(directory.resolve("b.csv"), "id,amount,discount\n1,950,\n");

        assertThatThrownBy(() -> readFile(directory, null)).hasMessageContainingAll("a.csv, line 2 has 4", "b.csv");
    }

    @Test
    void refusesNullForATextColumnThatIsNotNull() throws IOException {
        SourceFile file = openFile(writeFile("id,name\n1,a\n2,\n"), null);
        List<CopyColumn> targets =
                List.of(new CopyColumn("id", DataType.BIGINT, true), new CopyColumn("name", DataType.TEXT, false));

        assertThatThrownBy(() -> formatRows(file, targets)).hasMessageContainingAll("line 3", "NOT NULL");
        assertThat(formatRows(openFile(writeFile("id,name\n1,a\n2,\n"), "--keep-empty-strings"), targets))
                .endsWith("1|a / 2|");
    }

    @Test
    void acceptsAnExtraEmptyFieldOnlyInAllRows() throws IOException {
        assertThat(readFile(writeFile("id,amount,discount\n1,950,,\n2,80,5,\n"), "--pad-rows"))
                .isEqualTo("id bigint, amount bigint, discount bigint / 1|950|\\N / 2|80|5");
        for (String rows : List.of("1,950,\n2,1,250,\n3,80,5\n", "2,1,250,\n1,950,\n3,80,5\n")) {
            assertThatThrownBy(() -> readFile(writeFile("id,amount,discount\n" + rows), null))
                    .hasMessageContainingAll("line 3 has", "line 2 has", "in quotes");
        }
    }

    @Test
    void refusesPartitionValueThatIsNotUtf8() throws IOException {
        Files.writeString(Files.createDirectory(directory.resolve("rate=10%AB")).resolve("part.csv"), "id,n\n1,5\n");

        assertThatThrownBy(() -> readFile(directory, null)).hasMessageContainingAll("10%AB", "UTF-8");
    }

    /** PyArrow wrote 36 hours in seconds, milliseconds, microseconds and nanoseconds. */
    @Test
    void readsArrowDurationsAsIntervals() throws IOException {
        assertThat(readFile(getResource("durations.parquet"), null))
                .isEqualTo("s interval, ms interval, us interval, ns interval / 36:00:00|36:00:00|36:00:00|36:00:00");
    }

    @Test
    void mergesTimeAndIntervalIntoText() throws IOException, SQLException {
        Files.move(writeParquet("SELECT TIME '01:02' AS v", "snappy"), directory.resolve("a.parquet"));
        writeParquet("SELECT INTERVAL 30 HOURS AS v", "snappy");

        assertThat(ColumnMatching.mergeColumns(openFiles(directory, null))
                        .getFirst()
                        .type())
                .hasToString("text");
    }

    @Test
    void appliesNullOptionToParquetTextOnly() throws IOException, SQLException {
        Path path = writeParquet("SELECT '-1' AS a, '-10' AS b, '' AS c, ['-1', 'x'] AS d, -1 AS e", "snappy");

        assertThat(readFile(path, "--null=-1")).endsWith(" / \\N|-10||{NULL,x}|-1");
        assertThat(readFile(path, "--null=")).endsWith(" / -1|-10|\\N|{-1,x}|-1");
        assertThat(readFile(path, null)).endsWith(" / -1|-10||{-1,x}|-1");
    }

    @Test
    void mergesBigintAndDoubleIntoAnExactType() throws IOException, SQLException {
        Files.move(writeParquet("SELECT 340123450000000018 AS v", "snappy"), directory.resolve("a.parquet"));
        writeParquet("SELECT NULL::double AS v", "snappy");
        List<SourceFile> files = openFiles(directory, null);

        assertThat(formatRows(files.getFirst(), ColumnMatching.mergeColumns(files)))
                .isEqualTo("v numeric / 340123450000000018");
    }

    @Test
    void readsInt96AsUtcAndRefusesToRoundIt() throws IOException {
        SourceFile file = openFile(getResource("int96.parquet"), "--time-zone=Europe/Berlin");
        DataType wholeSeconds = new DataType(TypeKind.TIMESTAMP, 0, DataType.UNSPECIFIED, null);

        assertThat(formatRows(file, List.of(new CopyColumn("at", DataType.TIMESTAMPTZ, true))))
                .contains("1969-12-31 23:59:59.999999+00");
        assertThatThrownBy(() -> formatRows(file, List.of(new CopyColumn("at", wholeSeconds, true))))
                .hasMessageContainingAll("row 2", "cannot hold the fraction of a second");
    }

    /** PyArrow wrote the file with {@code use_deprecated_int96_timestamps}. */
    @Test
    void readsExtremeInt96Timestamps() throws IOException {
        assertThat(readFile(getResource("int96.parquet"), null))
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
            date | infinity | date | brotli
            timestamp | -infinity | timestamp without time zone | snappy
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
            float | 1073741824 | BIGINT | | 1073741824
            float | 1073741824 | DOUBLE | | 1073741824
            double | 1152921504606846976 | BIGINT | | 1152921504606846976
            double | 1234567890123456 | TEXT | | 1234567890123456
            double | 0.25 | TEXT | --decimal-mark=COMMA | 0.25
            float | NaN | TEXT | | NaN
            double | 1e23 | REAL | | 1e+23
            double | 1152921504606846976 | REAL | | 1.1529215e+18
            float | 0.1 | NUMERIC | --decimal-mark=COMMA | 0.10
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
            bigint | 16777217 | REAL | cannot hold 8 significant digits
            double | 16777217 | REAL | cannot hold 8 significant digits
            bigint | 36 | INTERVAL | needs a unit
            varchar | 24.000 | INTEGER | needs --decimal-mark
            varchar | 0.005 | NUMERIC | cannot hold 3 fractional digits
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
    void keepsANullFloatForATextColumnThatIsNotNull() throws IOException, SQLException {
        SourceFile file = openFile(writeParquet("FROM (VALUES (NULL), (1e0)) t(v)", "snappy"), null);

        assertThat(formatRows(file, List.of(new CopyColumn("v", DataType.TEXT, false))))
                .isEqualTo("v text / \\N / 1");
    }

    @Test
    void readsListsAsArrays() throws IOException, SQLException {
        assertThat(readFile(writeParquet("FROM (VALUES (['a b', NULL]), (NULL), ([])) t(v)", "snappy"), null))
                .isEqualTo("v text[] / {\"a b\",NULL} / \\N / {}");
    }

    @Test
    void refusesToRoundTheElementsOfAList() throws IOException, SQLException {
        SourceFile file = openFile(writeParquet("SELECT [1.25::double, NULL] AS v", "snappy"), null);

        assertThat(formatRows(file, List.of(new CopyColumn("v", DataType.ofArray(DataType.ofNumeric(4, 2)), true))))
                .endsWith("{1.25,NULL}");
        assertThatThrownBy(() -> formatRows(
                        file, List.of(new CopyColumn("v", DataType.ofArray(DataType.ofNumeric(4, 1)), true))))
                .hasMessageContaining("cannot hold 2 fractional digits");
    }

    @Test
    void appliesTextOptionsOnlyToListsOfText() throws IOException, SQLException {
        SourceFile file = openFile(
                writeParquet("SELECT [1.234::double] AS a, ['1,234'] AS b, [1073741824::float] AS c", "snappy"),
                "--decimal-mark=COMMA");
        DataType type = DataType.ofArray(DataType.ofNumeric(14, 3));

        assertThat(formatRows(
                        file,
                        Stream.of("a", "b", "c")
                                .map(name -> new CopyColumn(name, type, true))
                                .toList()))
                .endsWith("{1.234}|{1.234}|{1073741824.000}");
    }

    /** PyArrow wrote a list with noon of 2024-01-01. */
    @Test
    void readsInt96ListAsUtc() throws IOException {
        SourceFile file = openFile(getResource("int96_list.parquet"), "--time-zone=Asia/Tokyo");

        assertThat(formatRows(file, List.of(new CopyColumn("at", DataType.ofArray(DataType.TIMESTAMPTZ), true))))
                .contains("2024-01-01 12:00:00+00");
    }

    /** pandas 3 wrote the files with PyArrow. */
    @Test
    void refusesValuesThatOnlyPandasMetadataHas() throws IOException {
        assertThatThrownBy(() -> readFile(getResource("range_index.parquet"), null))
                .hasMessageContainingAll("range_index.parquet", "index \"id\"", "reset_index");
        assertThatThrownBy(() -> readFile(getResource("periods.parquet"), null))
                .hasMessageContainingAll("periods.parquet", "column \"month\"", "period");
        assertThat(readFile(getResource("default_index.parquet"), null)).isEqualTo("weight bigint / 5 / 6");
    }

    @Test
    void readsParquetThatFastparquetWrote() throws IOException {
        assertThat(readFile(getResource("fastparquet.parquet"), null)).isEqualTo("id bigint, name text / 1|a / 2|b");
        assertThat(readFile(getResource("fastparquet_empty.parquet"), null)).isEqualTo("id bigint");
        assertThat(readFile(getResource("fastparquet_page_v2.parquet"), null))
                .isEqualTo("flag boolean" + " / t".repeat(8));
    }

    /** The first row has the earliest timestamp of pandas, which is one nanosecond after the encoding of NaT. */
    @ParameterizedTest
    @ValueSource(strings = {"fastparquet_nat.parquet", "fastparquet_nat_int96.parquet"})
    void refusesMissingTimestampInRequiredColumn(String fileName) {
        assertThatThrownBy(() -> readFile(getResource(fileName), null))
                .hasMessageContainingAll("row 2, column \"paid_at\"", "NaT");
    }

    @Test
    void readsPyArrowFileThatFastparquetAppendedTo() throws IOException {
        assertThat(readFile(getResource("fastparquet_appended.parquet"), null)).isEqualTo("id bigint / 1 / 2");
        assertThat(readFile(getResource("fastparquet_appended_zeros.parquet"), null))
                .isEqualTo("n bigint, name text / 0|a / 0|a");
    }

    @ParameterizedTest
    @ValueSource(strings = {"no_group", "empty_group", "duckdb"})
    void readsEmptyPyArrowFileThatFastparquetAppendedTo(String suffix) throws IOException {
        assertThat(readFile(getResource("fastparquet_appended_" + suffix + ".parquet"), null))
                .isEqualTo("n bigint, flag boolean / 0|t");
    }

    /** Both writers were given 1.50, and PyArrow reads the second row as 125.90. */
    @Test
    void refusesDecimalsThatFastparquetAppendedToAPyArrowFile() {
        assertThatThrownBy(() -> readFile(getResource("fastparquet_appended_decimal.parquet"), null))
                .hasMessageContainingAll("column \"amount\"", "fastparquet has appended");
    }

    /** The file has gzip pages in row groups of 8 rows and 1, and {@code lane} is categorical. */
    @Test
    void readsFastparquetZerosBooleansAndDurations() throws IOException {
        assertThat(readFile(getResource("fastparquet_types.parquet"), null))
                .isEqualTo("n bigint, flag boolean, lane text, wait interval" + " / 0|f|a|36:00:00".repeat(8)
                        + " / \\N|\\N|\\N|\\N");
        assertThatThrownBy(() -> readFile(getResource("fastparquet_seconds.parquet"), null))
                .hasMessageContainingAll("column \"wait\"", "timedelta64[s]");
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "0, 2", "5, 1", "12, 1"})
    void refusesFastparquetPageWithDamagedLengthOrPadding(int offset, byte value) throws IOException {
        byte[] bytes = Files.readAllBytes(getResource("fastparquet_uncompressed.parquet"));
        int lastValueOffset = Bytes.indexOf(bytes, new byte[] {1, 0, 0, 0, 'b'});
        Path path = Files.write(directory.resolve("data.parquet"), bytes);
        assertThat(readFile(path, null)).isEqualTo("name text / a / b");

        bytes[lastValueOffset + offset] = value;
        Files.write(path, bytes);
        assertThatThrownBy(() -> readFile(path, null))
                .hasMessageContainingAll("cannot read Parquet file", "data.parquet");
    }

    @Test
    void refusesParquetSchemaThatOmitsAStoredColumn() throws IOException {
        byte[] bytes = Files.readAllBytes(getResource("retained_index.parquet"));
        // The last byte is the Thrift header of the last column's type. Readers skip a field with another header.
        byte[] pattern = "\002id\000\025".getBytes(StandardCharsets.US_ASCII);
        bytes[Bytes.indexOf(bytes, pattern) + pattern.length - 1] ^= 1;

        assertThatThrownBy(() -> readFile(Files.write(directory.resolve("data.parquet"), bytes), null))
                .hasMessageContaining("a row group has 2 columns, but the schema has 1");
    }

    @Test
    void refusesGzipFileThatIsDamagedAtAnyOffset() throws IOException {
        byte[] firstMember = compressText("id,name\n1,a\n");
        byte[] bytes = Bytes.concat(firstMember, compressText("2,b\n"));
        Path path = Files.write(directory.resolve("data.csv.gz"), bytes);
        assertThat(readFile(path, null)).isEqualTo("id bigint, name text / 1|a / 2|b");

        for (int length = 0; length < bytes.length; length++) {
            // The first member alone is a valid file.
            if (length != firstMember.length) {
                Files.write(path, Arrays.copyOf(bytes, length));
                assertThatThrownBy(() -> readFile(path, null), "cut after %s bytes", length)
                        .hasMessageContainingAll("data.csv.gz", "gzip data is damaged or incomplete");
            }
        }
        bytes[firstMember.length] ^= 1;
        Files.write(path, bytes);
        assertThatThrownBy(() -> readFile(path, null)).hasMessageContaining("gzip data is damaged or incomplete");
    }

    private static byte[] compressText(String text) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (GZIPOutputStream output = new GZIPOutputStream(bytes)) {
            output.write(text.getBytes(StandardCharsets.UTF_8));
        }
        return bytes.toByteArray();
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            a.csv => id,code~1,1.1 => b.csv => id,code~2,1.10 => id bigint, code text
            a.csv => id,code~1,1.1 => b.csv => id,code~2,1.10~3,2.00 => id bigint, code numeric(38,2)
            code=1.1/a.csv => id,n~1,1 => code=1.10/a.csv => id,n~2,2 => id bigint, n bigint, code text
            a.csv => id,Ship Date~1,2024-01-31 => b.csv => id,ShipDate~2,2024-02-29 => id bigint, ship_date date
            a.csv => Item 1.1,q1_1~1,2 => b.csv => Item 11,q11~3,4 => item_1_1 bigint, q1_1 bigint, item_11 bigint, q11 bigint
            a.csv => Item 1.1,Line 2~1,2 => b.csv => Item1-1,Line2~3,4 => item_1_1 bigint, line_2 bigint
            a.csv => id,ship_date~1,x => b.csv => ship_date,shipdate~y,2 => id bigint, ship_date text, shipdate bigint
            a.csv => Margin $,Margin %~1,2 => b.csv => id,Margin %~3,4.5 => Margin $ bigint, Margin % numeric(38,1), id bigint
            """)
    void infersColumnsFromAllFiles(
            String firstName, String firstLines, String secondName, String secondLines, String expected)
            throws IOException {
        for (Map.Entry<String, String> file :
                Map.of(firstName, firstLines, secondName, secondLines).entrySet()) {
            Files.createDirectories(directory.resolve(file.getKey()).getParent());
            Files.writeString(directory.resolve(file.getKey()), file.getValue().replace('~', '\n'));
        }

        assertThat(ColumnMatching.mergeColumns(openFiles(directory, null)).stream()
                        .map(column -> column.name() + " " + column.type())
                        .collect(Collectors.joining(", ")))
                .isEqualTo(expected);
    }

    @Test
    void readsNestedParquetAsJsonbAndRefusesATruncatedFile() throws IOException, SQLException {
        Path path = writeParquet("SELECT {'b': 1} AS a", "snappy");
        assertThat(readFile(path, null)).contains("a jsonb", "{\"b\":1}");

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
}
