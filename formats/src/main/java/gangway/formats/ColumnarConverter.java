package gangway.formats;

import com.google.common.collect.Lists;
import gangway.columnar.Batch;
import gangway.columnar.BatchBuilder;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.expression.SessionValues;
import gangway.expression.text.OutputBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Converts and validates batches as the server does for a client that sends them in the columnar format, so that both accept the
 * same values. Not thread-safe.
 */
public final class ColumnarConverter {
    /** The start of the context of an error in a {@code COPY}. Its line number counts the rows. */
    public static final Pattern ERROR_CONTEXT = Pattern.compile("COPY .+?, line (\\d{1,18})");

    private final ColumnarWriter writer;
    private final CopyReader reader;
    private final OutputBuffer page = new OutputBuffer();
    private final List<DataType> types;
    private final List<Batch> parsedBatches = new ArrayList<>();

    public ColumnarConverter(
            String tableName, List<DataType> batchTypes, List<CopyColumn> columns, SessionValues session) {
        types = List.copyOf(Lists.transform(columns, CopyColumn::type));
        writer = new ColumnarWriter(batchTypes, types);
        reader = new CopyReader(
                tableName,
                columns,
                CopyOptions.parse(Map.of("format", List.of("columnar")), true),
                session,
                parsedBatches::add);
        reader.emitOwnedBatches();
        writer.writeHeader(page);
    }

    /** Returns the rows in the columns' types. {@code locator} describes a row's number among all rows, for an error's context. */
    public Batch convertBatch(Batch batch, LongFunction<String> locator) {
        parsedBatches.clear();
        try {
            for (int startRow = 0; startRow < batch.rowCount(); ) {
                startRow += writer.writePage(batch, startRow, page);
                reader.readChunk(page.getBytes(), 0, page.getLength());
                page.truncate(0);
            }
            reader.emitBatch();
        } catch (SqlException exception) {
            Matcher context =
                    ERROR_CONTEXT.matcher(String.valueOf(exception.getError().context()));
            if (!context.lookingAt()) {
                throw exception;
            }
            throw new SqlException(
                    exception
                            .getError()
                            .withContext(context.replaceFirst(
                                    Matcher.quoteReplacement(locator.apply(Long.parseLong(context.group(1)))))),
                    exception);
        }
        if (parsedBatches.size() == 1) {
            return parsedBatches.getFirst();
        }
        BatchBuilder rows = new BatchBuilder(types);
        parsedBatches.forEach(rows::appendBatch);
        return rows.build();
    }
}
