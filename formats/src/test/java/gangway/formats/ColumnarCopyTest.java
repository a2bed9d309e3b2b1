package gangway.formats;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.TypeKind;
import gangway.columnar.VectorBuilder;
import gangway.expression.SessionValues;
import gangway.expression.text.OutputBuffer;
import gangway.expression.text.TextCodec;
import gangway.expression.value.DateTimes;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the columnar format with the text input of the same values. */
class ColumnarCopyTest {
    static Stream<Arguments> generateColumns() {
        DataType code = new DataType(TypeKind.VARCHAR, 3, DataType.UNSPECIFIED, null);
        DataType wholeSeconds = new DataType(TypeKind.TIMESTAMP, 0, DataType.UNSPECIFIED, null);
        return Stream.of(
                createColumn(DataType.BIGINT, DataType.BIGINT, 1L, null, Long.MAX_VALUE),
                createColumn(DataType.BIGINT, DataType.SMALLINT, 1L, -32_768L, 32_767L),
                createColumn(DataType.BIGINT, DataType.SMALLINT, 1L, 2L, 32_768L),
                createColumn(
                        DataType.ofNumeric(9, 2),
                        DataType.ofNumeric(4, 2),
                        new BigDecimal("99.99"),
                        null,
                        new BigDecimal("-99.99")),
                createColumn(
                        DataType.ofNumeric(9, 2), DataType.ofNumeric(4, 2), BigDecimal.ONE, new BigDecimal("-100.00")),
                createColumn(DataType.DATE, DataType.DATE, 0L, DateTimes.MIN_DATE, null),
                createColumn(DataType.DATE, DataType.DATE, 0L, DateTimes.INFINITY),
                createColumn(DataType.TIMESTAMP, DataType.TIMESTAMP, 0L, -1_700_001L),
                createColumn(DataType.TIMESTAMP, wholeSeconds, 0L, 1_700_001L),
                createColumn(DataType.TEXT, code, "a", "", null, "abc"),
                createColumn(DataType.TEXT, code, "a", "äöü", "abc  "),
                createColumn(DataType.TEXT, code, "a", "abcd"),
                createColumn(DataType.TEXT, DataType.TEXT, "a", "b\0"));
    }

    @ParameterizedTest
    @MethodSource("generateColumns")
    void readsTheRowsOrTheErrorOfTheTextFormat(DataType source, DataType target, List<@Nullable Object> values) {
        VectorBuilder column = new VectorBuilder(source);
        OutputBuffer lines = new OutputBuffer();
        for (Object value : values) {
            column.appendValue(value);
            lines.writeUtf8(
                    value == null
                            ? "\\N"
                            : TextCodec.forType(source, SessionValues.DEFAULT).formatValue(value));
            lines.writeByte('\n');
        }
        OutputBuffer pages = new OutputBuffer();
        ColumnarWriter writer = new ColumnarWriter(List.of(source), List.of(target));
        writer.writeHeader(pages);
        for (int rowIndex = 0; rowIndex < values.size(); ) {
            rowIndex += writer.writePage(new Batch(values.size(), column.build()), rowIndex, pages);
        }

        for (boolean isNullable : List.of(true, false)) {
            CopyColumn definition = new CopyColumn("c", target, isNullable);
            assertThat(readOutcome("columnar", definition, pages)).isEqualTo(readOutcome("text", definition, lines));
        }
    }

    private static Object readOutcome(String format, CopyColumn column, OutputBuffer input) {
        List<Object> rows = new ArrayList<>();
        CopyReader reader = new CopyReader(
                "t",
                List.of(column),
                CopyOptions.parse(Map.of("format", List.of(format)), true),
                SessionValues.DEFAULT,
                batch -> rows.addAll(batch.toRows(List.of(column.type()))));
        try {
            reader.readChunk(input.getBytes(), 0, input.getLength());
            return List.of(reader.finish(), rows);
        } catch (SqlException exception) {
            return exception.getState();
        }
    }

    private static Arguments createColumn(DataType source, DataType target, @Nullable Object... values) {
        return Arguments.of(source, target, Arrays.asList(values));
    }
}
