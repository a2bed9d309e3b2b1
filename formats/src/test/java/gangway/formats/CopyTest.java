package gangway.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.TypeKind;
import gangway.columnar.VectorBuilder;
import gangway.expression.SessionValues;
import gangway.expression.text.OutputBuffer;
import gangway.expression.text.TextCodec;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CopyTest {
    private static final ImmutableList<CopyColumn> ID_AND_NOTE = ImmutableList.of(
            new CopyColumn("id", DataType.INTEGER, false), new CopyColumn("note", DataType.TEXT, true));
    private static final ImmutableMap<DataType, List<String>> SAMPLES = ImmutableMap.<DataType, List<String>>builder()
            .put(DataType.TEXT, List.of("", "\\N", "\\.", "a,\"b\"\r\nc\t\\", "añ😀", "\"", "\r"))
            .put(DataType.BIGINT, List.of("0", "-9223372036854775808", "123456789"))
            .put(DataType.ofNumeric(30, 2), List.of("0", "-0.05", "1234567890123456789012345.67", "10000"))
            .put(DataType.NUMERIC, List.of("0.000", "1e20", "-0.00001230"))
            .put(DataType.DOUBLE, List.of("0.1", "-0", "1e300", "NaN"))
            .put(DataType.BOOLEAN, List.of("t", "f"))
            .put(DataType.DATE, List.of("2024-02-29", "0044-03-15 BC"))
            .put(DataType.TIME, List.of("24:00", "01:02:03.5"))
            .put(DataType.TIMESTAMPTZ, List.of("1969-12-31 23:59:59.999999", "9999-12-31"))
            .put(DataType.INTERVAL, List.of("0", "-1 year 2 days -3 seconds"))
            .put(DataType.UUID, List.of("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"))
            .put(DataType.of(TypeKind.BYTEA), List.of("\\x00ff"))
            .put(DataType.of(TypeKind.JSON), List.of("{\"a\": [1, \"\\u00e9\"]}"))
            .put(DataType.ofArray(DataType.TEXT), List.of("{}", "{NULL,\"a\\\"b\"}"))
            .buildOrThrow();
    private static final List<CopyColumn> ALL_TYPES = SAMPLES.keySet().stream()
            .map(type -> new CopyColumn(type.toString(), type, true))
            .toList();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "format=text",
                "format=binary",
                "format=columnar",
                "format=csv header=true",
                "format=csv escape=\\ delimiter=; null=NA"
            })
    void readsWhatItWroteForEveryChunkSize(String options) {
        List<List<Object>> rows = createRows(2100, new Random(1));
        byte[] bytes = writeRows(rows, options);
        for (int chunkSize : new int[] {1, 7, 5000, bytes.length}) {
            assertThat(readRows(ALL_TYPES, options, bytes, chunkSize)).isEqualTo(rows);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"format=text", "format=binary", "format=columnar", "format=csv", "format=csv escape=\\"})
    void givesSameRowsOrSqlErrorForCorruptInputInAnyChunks(String options) {
        Random random = new Random(2);
        byte[] specialBytes = "\0\r\n\t\",\\.-9x{\377".getBytes(ISO_8859_1);
        for (int iteration = 0; iteration < Integer.getInteger("gangway.fuzz.iterations", 3000); iteration++) {
            byte[] valid = writeRows(createRows(6, random), options);
            byte[] bytes =
                    Arrays.copyOf(valid, random.nextInt(4) == 0 ? random.nextInt(valid.length) + 1 : valid.length);
            for (int count = random.nextInt(3); count >= 0; count--) {
                bytes[random.nextInt(bytes.length)] = random.nextBoolean()
                        ? specialBytes[random.nextInt(specialBytes.length)]
                        : (byte) random.nextInt();
            }
            assertThat(readOutcome(options, bytes, random.nextInt(1, 5)))
                    .as("iteration %s", iteration)
                    .isEqualTo(readOutcome(options, bytes, bytes.length));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1,a\n2,\"\"\n3,\n",
                "\uFEFF1,a\r\n2,\"\"\r\n3,",
                "1,a\r2,\"\"\r3,\r",
                "\"1\",\"a\"\n\n 2 ,\"\"\r\n3,\n\\.\n"
            })
    void readsEquivalentCsvSpellings(String csv) {
        assertThat(readRows(ID_AND_NOTE, "format=csv", csv.getBytes(UTF_8), 1))
                .hasToString("[[1, a], [2, ], [3, null]]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            format=text delimiter=, | 1,\\101\\x42\\xz\\,\\q/2,\\N | [[1, ABxz,q], [2, null]]
            format=csv force_not_null=note | 1,/ | [[1, ]]
            format=csv force_null=note | 1,""/ | [[1, null]]
            format=csv header=match | id,note/1,a"b,c"d | [[1, ab,cd]]
            format=csv on_error=ignore | 1,a/x,b/3,c | [[1, a], [3, c]]
            format=csv on_error=ignore | 1,a/Total/3,c | [[1, a], [3, c]]
            format=csv encoding=latin1 | 1,é | [[1, é]]
            """)
    void appliesOptions(String options, String lines, String expectedRows) {
        assertThat(readRows(ID_AND_NOTE, options, lines.replace('/', '\n').getBytes(ISO_8859_1), 3))
                .hasToString(expectedRows);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            format=csv | 1,"a/b"/x,c | 22P02 | COPY t, line 3, column id: "x"
            format=csv | 1,a/2,"cut off | 22P04 | COPY t, line 2
            format=csv | 1,a,b | 22P04 | COPY t, line 1
            format=csv | 1,a/2 | 22P04 | COPY t, line 2
            format=csv on_error=ignore | 1,a/2 | 22P04 | COPY t, line 2
            format=csv | ,a | 23502 | COPY t, line 1, column id
            format=csv | 1,é | 22021 | COPY t, line 1
            format=csv | 1,a/\\./2,b | 22P04 | COPY t, line 3
            format=csv header=match | note,id | 22P04 | COPY t, line 1
            format=csv on_error=ignore reject_limit=1 | x,a/y,b | 22P02 | COPY t, line 2, column id: "y"
            format=binary | 1,a | 22P04 | COPY t, line 1
            """)
    void reportsLineAndColumnOfBadInput(String options, String lines, String expectedState, String expectedContext) {
        SqlException exception = catchThrowableOfType(
                SqlException.class,
                () -> readRows(ID_AND_NOTE, options, lines.replace('/', '\n').getBytes(ISO_8859_1), 3));

        assertThat(exception.getState().getCode()).isEqualTo(expectedState);
        assertThat(exception.getError().context()).isEqualTo(expectedContext);
    }

    @ParameterizedTest
    @CsvSource({
        "format=xml,22023",
        "color=red,42601",
        "delimiter=ab,0A000",
        "quote=#,0A000",
        "format=binary null=x,42601",
        "delimiter=n,22023"
    })
    void refusesInvalidOptions(String options, String expectedState) {
        assertThat(catchThrowableOfType(SqlException.class, () -> parseOptions(options, true))
                        .getState()
                        .getCode())
                .isEqualTo(expectedState);
    }

    @Test
    void readsQuotedLinesThatResembleRecordsAcrossBlocks() {
        String note = "7,x\n".repeat(100);
        String csv = ("1,a\n".repeat(100) + "2,\"" + note + "\"\n").repeat(3);

        assertThat(readRows(ID_AND_NOTE, "format=csv", csv.getBytes(UTF_8), 1))
                .hasSize(303)
                .containsOnly(List.of(1L, "a"), List.of(2L, note));
        SqlException exception = catchThrowableOfType(
                SqlException.class,
                () -> readRows(ID_AND_NOTE, "format=csv", (csv + "y,b\n" + csv).getBytes(UTF_8), 1));
        assertThat(exception.getError().context()).isEqualTo("COPY t, line 604, column id: \"y\"");
    }

    @Test
    void refusesRowBeyondMaximumLength() {
        byte[] bytes = ("1,\"" + "a".repeat(RecordScanner.MAX_RECORD_LENGTH)).getBytes(UTF_8);

        assertThatThrownBy(() -> readRows(ID_AND_NOTE, "format=csv", bytes, 8192))
                .hasMessageContaining("row exceeds the maximum");
    }

    /** The expected bytes are the output of PostgreSQL's send functions. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            NUMERIC | 0.00 | 0000000000000002
            NUMERIC | -12345.678 | 0003000140000003000109291a7c
            NUMERIC | 100000000 | 00010002000000000001
            NUMERIC | 0.00001230 | 0001fffe0000000804ce
            DATE | 1999-12-31 | ffffffff
            TIMESTAMP | 2024-02-29 10:11:12.5 | 0002b5813f665120
            INTERVAL | 1 year 2 days 3 seconds | 00000000002dc6c0000000020000000c
            REAL | 0.1 | 3dcccccd
            ARRAY | {1,NULL} | 0000000100000001000000150000000200000001000000020001ffffffff
            ARRAY | {} | 000000000000000000000015
            """)
    void encodesBinaryValuesAsPostgresqlDoes(TypeKind kind, String text, String expectedHex) {
        DataType type = kind == TypeKind.ARRAY ? DataType.ofArray(DataType.SMALLINT) : DataType.of(kind);
        VectorBuilder builder = new VectorBuilder(type);
        builder.appendValue(TextCodec.forType(type, SessionValues.DEFAULT).parseValue(text));
        OutputBuffer output = new OutputBuffer();

        BinaryCodec.encodeRow(type, builder.build(), 0, output);

        assertThat(HexFormat.of().formatHex(output.toByteArray())).isEqualTo(expectedHex);
    }

    @Test
    void unboxedNumericsAgreeWithBoxedNumerics() {
        Random random = new Random(7);
        for (int trial = 0; trial < 20_000; trial++) {
            DataType type = DataType.ofNumeric(38, random.nextInt(20));
            long roundingUnit = LongMath.pow(10, random.nextInt(10));
            BigDecimal expected = BigDecimal.valueOf(
                    (random.nextLong() >> random.nextInt(64)) / roundingUnit * roundingUnit, type.scale());
            OutputBuffer expectedOutput = new OutputBuffer();
            BinaryNumerics.writeNumeric(expected, expectedOutput);
            OutputBuffer output = new OutputBuffer();
            BinaryNumerics.writeUnscaled(expected.unscaledValue().longValueExact(), type.scale(), output);
            assertThat(output.toByteArray()).as("%s", expected).isEqualTo(expectedOutput.toByteArray());

            TextCodec codec = TextCodec.forType(type, SessionValues.DEFAULT);
            VectorBuilder builder = new VectorBuilder(type);
            BinaryCodec.decodeInto(output.toByteArray(), 0, output.getLength(), codec, builder);
            byte[] text = expected.stripTrailingZeros().toPlainString().getBytes(UTF_8);
            codec.parseInto(text, 0, text.length, builder);
            assertThat(new Batch(2, builder.build()).toRows(List.of(type))).containsOnly(List.of(expected));
        }
    }

    @Test
    void refusesEveryOtherByteAmongDigits() {
        TextCodec codec = TextCodec.forType(DataType.BIGINT, SessionValues.DEFAULT);
        for (int value = 0; value < 256; value++) {
            for (int index = 1; index < 11 && "0123456789_".indexOf(value) < 0; index++) {
                byte[] text = "123456789012".getBytes(UTF_8);
                text[index] = (byte) value;
                assertThatThrownBy(() -> codec.parseInto(text, 0, text.length, new VectorBuilder(DataType.BIGINT)))
                        .hasMessageContaining("invalid input syntax");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"format=csv null=infinity", "format=csv delimiter=y"})
    void quotesAmbiguousInfiniteDate(String options) {
        List<CopyColumn> columns = List.of(new CopyColumn("due_date", DataType.DATE, true));
        List<List<Object>> rows = readRows(columns, "format=csv", "infinity\n".getBytes(UTF_8), 3);
        OutputBuffer output = new OutputBuffer();

        new CopyWriter(columns, parseOptions(options, false), SessionValues.DEFAULT)
                .writeRow(Batch.fromRows(List.of(DataType.DATE), rows), 0, output);

        assertThat(new String(output.getBytes(), 0, output.getLength(), UTF_8)).isEqualTo("\"infinity\"\n");
    }

    private static List<List<Object>> createRows(int rowCount, Random random) {
        return Stream.generate(() -> SAMPLES.entrySet().stream()
                        .map(sample -> random.nextInt(5) == 0
                                ? null
                                : TextCodec.forType(sample.getKey(), SessionValues.DEFAULT)
                                        .parseValue(sample.getValue()
                                                .get(random.nextInt(
                                                        sample.getValue().size()))))
                        .toList())
                .limit(rowCount)
                .toList();
    }

    private static byte[] writeRows(List<List<Object>> rows, String options) {
        Batch batch = Batch.fromRows(SAMPLES.keySet().asList(), rows);
        OutputBuffer output = new OutputBuffer();
        if (options.equals("format=columnar")) {
            ColumnarWriter writer = new ColumnarWriter(
                    SAMPLES.keySet().asList(), SAMPLES.keySet().asList());
            writer.writeHeader(output);
            for (int startRow = 0; startRow < batch.rowCount(); ) {
                startRow += writer.writePage(batch, startRow, output);
            }
            return output.toByteArray();
        }
        CopyWriter writer = new CopyWriter(ALL_TYPES, parseOptions(options, false), SessionValues.DEFAULT);
        writer.writeHeader(output);
        for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
            writer.writeRow(batch, rowIndex, output);
        }
        writer.writeTrailer(output);
        return output.toByteArray();
    }

    private static Object readOutcome(String options, byte[] bytes, int chunkSize) {
        try {
            return readRows(ALL_TYPES, options, bytes, chunkSize);
        } catch (SqlException exception) {
            return exception.getError();
        }
    }

    private static List<List<Object>> readRows(List<CopyColumn> columns, String options, byte[] bytes, int chunkSize) {
        List<List<Object>> rows = new ArrayList<>();
        CopyReader sequentialReader = new CopyReader(
                "t",
                columns,
                parseOptions(options, true),
                SessionValues.DEFAULT,
                batch -> rows.addAll(batch.toRows(Lists.transform(columns, CopyColumn::type))));
        // Small chunks make small blocks. Input in one chunk fills no block, and so is read in sequence.
        ParallelCopyReader reader = new ParallelCopyReader(sequentialReader, Ints.saturatedCast(100L * chunkSize));
        for (int offset = 0; offset < bytes.length; offset += chunkSize) {
            reader.readChunk(bytes, offset, Math.min(chunkSize, bytes.length - offset));
        }
        assertThat(reader.finish()).isEqualTo(rows.size());
        return rows;
    }

    private static CopyOptions parseOptions(String options, boolean isInput) {
        return CopyOptions.parse(
                Maps.transformValues(Splitter.on(' ').withKeyValueSeparator('=').split(options), List::of), isInput);
    }
}
