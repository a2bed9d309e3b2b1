package gangway.coordinator.pgwire;

import static java.util.Objects.requireNonNullElse;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.Vector;
import gangway.coordinator.query.ResultColumn;
import gangway.coordinator.query.RowStream;
import gangway.coordinator.session.ValueFormats;
import gangway.expression.SessionValues;
import gangway.expression.text.OutputBuffer;
import gangway.expression.text.TextCodec;
import gangway.formats.BinaryCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes rows as DataRow messages, straight from their vectors into the connection's buffer. */
final class RowEncoder implements RowStream.RowConsumer {
    private static final int NULL_LENGTH = -1;
    private static final boolean[] NO_NULLS = {};

    private final MessageWriter writer;
    private final boolean isUtf8;
    private final DataType[] types;
    /** Null for a column in binary format. */
    private final @Nullable TextCodec[] textCodecs;

    /** The NULL flags of the current batch, which would otherwise cost two interface calls per value. */
    private final boolean[][] nullsByColumn;

    private boolean hasBatch;

    RowEncoder(MessageWriter writer, List<ResultColumn> columns, ValueFormats formats, SessionValues session) {
        this.writer = writer;
        isUtf8 = writer.getEncoding().isUtf8();
        types = new DataType[columns.size()];
        textCodecs = new TextCodec[columns.size()];
        nullsByColumn = new boolean[columns.size()][];
        for (int columnIndex = 0; columnIndex < types.length; columnIndex++) {
            types[columnIndex] = columns.get(columnIndex).type();
            textCodecs[columnIndex] =
                    formats.isBinary(columnIndex) ? null : TextCodec.forType(types[columnIndex], session);
        }
    }

    @Override
    public void acceptRow(Batch batch, int rowIndex) {
        if (rowIndex == 0 || !hasBatch) {
            hasBatch = true;
            for (int columnIndex = 0; columnIndex < types.length; columnIndex++) {
                nullsByColumn[columnIndex] =
                        requireNonNullElse(batch.getColumn(columnIndex).nulls(), NO_NULLS);
            }
        }
        OutputBuffer output = writer.beginMessage('D');
        output.writeShort(types.length);
        for (int columnIndex = 0; columnIndex < types.length; columnIndex++) {
            Vector vector = batch.getColumn(columnIndex);
            output.writeInt(NULL_LENGTH);
            boolean[] nulls = nullsByColumn[columnIndex];
            if (rowIndex < nulls.length && nulls[rowIndex]) {
                continue;
            }
            int valueOffset = output.getLength();
            TextCodec textCodec = textCodecs[columnIndex];
            if (textCodec != null) {
                textCodec.formatRow(vector, rowIndex, output);
            } else {
                BinaryCodec.encodeRow(types[columnIndex], vector, rowIndex, output);
            }
            if (!isUtf8 && writer.getEncoding().needsConversion(types[columnIndex], textCodec == null)) {
                writer.getEncoding().convertTail(output, valueOffset);
            }
            output.setInt(valueOffset - Integer.BYTES, output.getLength() - valueOffset);
        }
        writer.endMessage();
    }
}
