package gangway.formats;

import static gangway.columnar.ByteWords.LANE_ONES;
import static java.nio.charset.StandardCharsets.UTF_8;

import gangway.columnar.Batch;
import gangway.columnar.ByteWords;
import gangway.columnar.TypeKind.Representation;
import gangway.columnar.Vector;
import gangway.expression.SessionValues;
import gangway.expression.text.OutputBuffer;
import gangway.expression.text.TextCodec;
import java.util.Arrays;
import java.util.List;

/** Formats rows for {@code COPY TO}. Not thread-safe. */
public final class CopyWriter {
    private static final String PLAIN_CHARACTERS = "0123456789+-.: BCtfiny";

    private final List<CopyColumn> columns;
    private final CopyOptions options;
    private final boolean isCsv;
    private final TextCodec[] codecs;
    private final boolean[] forcesQuotes;
    private final boolean[] mayNeedEscaping;
    /** The bytes that make a field need quotes or backslashes. */
    private final boolean[] isSpecial = new boolean[256];

    public CopyWriter(List<CopyColumn> columns, CopyOptions options, SessionValues session) {
        this.columns = List.copyOf(columns);
        this.options = options;
        isCsv = options.format == CopyOptions.Format.CSV;
        codecs = columns.stream()
                .map(column -> TextCodec.forType(column.type(), session))
                .toArray(TextCodec[]::new);
        forcesQuotes = options.getColumnFlags("force_quote", columns);
        isSpecial[options.delimiter] = true;
        for (byte value :
                (isCsv ? "\r\n" + (char) options.quote : DelimitedScanner.ESCAPED_CHARACTERS + '\\').getBytes(UTF_8)) {
            isSpecial[value] = true;
        }
        // Booleans, exact numbers and dates are never empty and use only PLAIN_CHARACTERS.
        boolean arePlainTypesSafe = PLAIN_CHARACTERS.chars().noneMatch(character -> isSpecial[character])
                && (options.nullText.length == 0 || PLAIN_CHARACTERS.indexOf(options.nullText[0]) < 0);
        mayNeedEscaping = new boolean[codecs.length];
        for (int index = 0; index < codecs.length; index++) {
            Representation representation = columns.get(index).type().getRepresentation();
            mayNeedEscaping[index] = forcesQuotes[index]
                    || !arePlainTypesSafe
                    || (representation != Representation.LONG && representation != Representation.NUMERIC);
        }
    }

    /** Writes what precedes the first row, which may be nothing. */
    public void writeHeader(OutputBuffer output) {
        if (options.isBinary()) {
            BinaryScanner.writeHeader(output);
        } else if (options.hasHeader) {
            int lineStart = output.getLength();
            for (int index = 0; index < codecs.length; index++) {
                int start = startField(index, output);
                output.writeUtf8(columns.get(index).name());
                escapeField(start, false, output);
            }
            endLine(lineStart, output);
        }
    }

    /** Writes one row with its terminator. */
    public void writeRow(Batch batch, int rowIndex, OutputBuffer output) {
        if (options.isBinary()) {
            writeBinaryRow(batch, rowIndex, output);
            return;
        }
        int lineStart = output.getLength();
        for (int index = 0; index < codecs.length; index++) {
            int start = startField(index, output);
            Vector column = batch.getColumn(index);
            if (column.isNull(rowIndex)) {
                output.writeBytes(options.nullText);
            } else {
                codecs[index].formatRow(column, rowIndex, output);
                if (mayNeedEscaping[index]) {
                    escapeField(start, forcesQuotes[index], output);
                }
            }
        }
        endLine(lineStart, output);
    }

    /** Writes what follows the last row, which may be nothing. */
    public void writeTrailer(OutputBuffer output) {
        if (options.isBinary()) {
            output.writeShort(-1);
        }
    }

    private void writeBinaryRow(Batch batch, int rowIndex, OutputBuffer output) {
        output.writeShort(codecs.length);
        for (int index = 0; index < codecs.length; index++) {
            Vector column = batch.getColumn(index);
            output.writeInt(-1);
            if (!column.isNull(rowIndex)) {
                int start = output.getLength();
                BinaryCodec.encodeRow(columns.get(index).type(), column, rowIndex, output);
                output.setInt(start - Integer.BYTES, output.getLength() - start);
            }
        }
    }

    private int startField(int index, OutputBuffer output) {
        if (index > 0) {
            output.writeByte(options.delimiter);
        }
        return output.getLength();
    }

    /** Rewrites the value that occupies {@code output} from {@code start} on, if a reader would mistake it. */
    private void escapeField(int start, boolean isForced, OutputBuffer output) {
        byte[] bytes = output.getBytes();
        int end = output.getLength();
        boolean needsRewrite = isForced
                || (isCsv
                        && (Arrays.equals(bytes, start, end, options.nullText, 0, options.nullText.length)
                                || (codecs.length == 1
                                        && Arrays.equals(bytes, start, end, DelimitedScanner.END_MARKER, 0, 2))));
        if (needsRewrite || hasSpecialByte(bytes, start, end)) {
            byte[] value = Arrays.copyOfRange(bytes, start, end);
            output.truncate(start);
            if (isCsv) {
                writeQuoted(value, output);
            } else {
                writeBackslashed(value, output);
            }
        }
    }

    /** Looks up only the bytes of the words that have a control character, the delimiter, or the quote or backslash. */
    private boolean hasSpecialByte(byte[] bytes, int start, int end) {
        long delimiters = options.delimiter * LANE_ONES;
        long escapes = (isCsv ? options.quote : '\\') * LANE_ONES;
        for (int offset = start; offset < end; offset += Long.BYTES) {
            long word = ByteWords.readWord(bytes, Math.max(Math.min(offset, end - Long.BYTES), 0));
            long borrows =
                    (word - ' ' * LANE_ONES) | ((word ^ delimiters) - LANE_ONES) | ((word ^ escapes) - LANE_ONES);
            if ((borrows & ~word & (LANE_ONES << 7)) != 0) {
                for (int index = offset; index < Math.min(offset + Long.BYTES, end); index++) {
                    if (isSpecial[bytes[index] & 0xFF]) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    private void writeQuoted(byte[] text, OutputBuffer output) {
        output.writeByte(options.quote);
        int start = 0;
        for (int offset = 0; offset < text.length; offset++) {
            if (text[offset] == options.quote || text[offset] == options.escape) {
                output.writeBytes(text, start, offset - start);
                output.writeByte(options.escape);
                start = offset;
            }
        }
        output.writeBytes(text, start, text.length - start);
        output.writeByte(options.quote);
    }

    private void writeBackslashed(byte[] text, OutputBuffer output) {
        for (byte value : text) {
            if (isSpecial[value & 0xFF]) {
                output.writeByte('\\');
            }
            int letterIndex = DelimitedScanner.ESCAPED_CHARACTERS.indexOf(value);
            output.writeByte(letterIndex < 0 ? value : DelimitedScanner.ESCAPE_LETTERS.charAt(letterIndex));
        }
    }

    private void endLine(int lineStart, OutputBuffer output) {
        output.writeByte('\n');
        options.encoding.convertTail(output, lineStart);
    }
}
