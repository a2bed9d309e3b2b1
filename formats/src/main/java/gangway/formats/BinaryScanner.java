package gangway.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import gangway.columnar.ByteWords;
import gangway.expression.text.OutputBuffer;
import java.util.Arrays;

/** Scans the binary format: a header, then records of a field count and length-prefixed fields, then a count of -1. */
final class BinaryScanner extends RecordScanner {
    private static final byte[] SIGNATURE = "PGCOPY\n\377\r\n\0".getBytes(ISO_8859_1);
    private static final int HEADER_LENGTH = SIGNATURE.length + 2 * Integer.BYTES;
    private static final int TRAILER = -1;

    private boolean hasHeader;

    static void writeHeader(OutputBuffer output) {
        output.writeBytes(SIGNATURE);
        output.writeLong(0);
    }

    @Override
    boolean isPastPreamble() {
        return hasHeader;
    }

    @Override
    void skipPreamble() {
        hasHeader = true;
    }

    @Override
    void startRecord() {
        lineNumber++;
    }

    @Override
    boolean scanFields() {
        if (!hasHeader && !skipHeader()) {
            return false;
        }
        if (recordStart == limit || !hasBytes(recordStart, Short.BYTES)) {
            return false;
        }
        int expectedCount = readInteger(recordStart, Short.BYTES);
        position = Math.max(position, recordStart + Short.BYTES);
        if (expectedCount < 0) {
            if (expectedCount != TRAILER || position < limit) {
                throw createFormatError(
                        expectedCount == TRAILER
                                ? "received copy data after EOF marker"
                                : "invalid field count " + expectedCount);
            }
            return false;
        }
        while (getFieldCount() < expectedCount && hasBytes(position, Integer.BYTES)) {
            int length = readInteger(position, Integer.BYTES);
            int start = position + Integer.BYTES;
            if (length < -1) {
                throw createFormatError("invalid field size " + length);
            }
            if (!hasBytes(start, length)) {
                return false;
            }
            position = start + Math.max(length, 0);
            addField(start, position);
            if (length == -1) {
                setNull(getFieldCount() - 1);
            }
        }
        return getFieldCount() == expectedCount;
    }

    private boolean skipHeader() {
        int comparedLength = Math.min(limit, SIGNATURE.length);
        if (!Arrays.equals(buffer, 0, comparedLength, SIGNATURE, 0, comparedLength)) {
            throw createFormatError("COPY file signature not recognized");
        }
        if (!hasBytes(0, HEADER_LENGTH)) {
            return false;
        }
        int criticalFlags = readInteger(SIGNATURE.length, Short.BYTES);
        int extensionLength = readInteger(HEADER_LENGTH - Integer.BYTES, Integer.BYTES);
        if (criticalFlags != 0 || extensionLength < 0) {
            throw createFormatError("invalid COPY file header: critical flags %s, extension length %s"
                    .formatted(criticalFlags, extensionLength));
        }
        hasHeader = hasBytes(HEADER_LENGTH, extensionLength);
        if (hasHeader) {
            recordStart = HEADER_LENGTH + extensionLength;
            position = recordStart;
        }
        return hasHeader;
    }

    private int readInteger(int offset, int length) {
        return (int) ByteWords.readBigEndian(buffer, offset, length);
    }

    /** Returns whether {@code count} bytes from {@code offset} have arrived, and throws if they never will. */
    private boolean hasBytes(int offset, int count) {
        if (count <= limit - offset) {
            return true;
        }
        checkRecordLength(count);
        if (isInputEnded) {
            throw createFormatError("unexpected EOF in COPY data");
        }
        return false;
    }
}
