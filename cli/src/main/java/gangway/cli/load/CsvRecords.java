package gangway.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteSource;
import com.google.common.io.CountingInputStream;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.formats.RecordScanner;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;

/** Iterates over the records of a CSV file that have a non-empty field. */
final class CsvRecords implements AutoCloseable {
    private final Path path;
    private final long fileSize;
    private final LoadProgress progress;
    private final CountingInputStream file;
    private final InputStream text;
    private final RecordScanner scanner;
    private final byte[] nullText;
    private final byte[] chunk = new byte[64 << 10];
    private boolean isInputEnded;

    /** {@code verb} names the pass in progress reports. */
    CsvRecords(Path path, char delimiter, FileOptions options, String verb) throws IOException {
        Charset encoding = options.encoding;
        nullText = options.nullText.getBytes(UTF_8);
        this.path = path;
        fileSize = Files.size(path);
        progress = new LoadProgress(verb, path);
        scanner = RecordScanner.createForSpreadsheet(delimiter);
        file = new CountingInputStream(Files.newInputStream(path));
        ByteSource bytes = new ByteSource() {
            @Override
            public InputStream openStream() throws IOException {
                return path.toString().endsWith(".gz") ? new GZIPInputStream(file, chunk.length) : file;
            }
        };
        text = (encoding.equals(UTF_8) ? bytes : bytes.asCharSource(encoding).asByteSource(UTF_8)).openStream();
    }

    /** Advances to the next record, and returns false at the end of the file. */
    boolean readRecord() throws IOException {
        try {
            while (true) {
                while (scanner.scanRecord()) {
                    if (hasValueFrom(0)) {
                        return true;
                    }
                }
                if (isInputEnded) {
                    return false;
                }
                readChunk();
            }
        } catch (SqlException | IOException exception) {
            boolean isEncodingError =
                    exception instanceof SqlException error && error.getState() == SqlState.CHARACTER_NOT_IN_REPERTOIRE;
            throw new LoadException(
                    "%s: %s%s"
                            .formatted(
                                    getLocation(),
                                    exception.getMessage(),
                                    isEncodingError
                                            ? "; name the file's encoding, as in --encoding windows-1252 or --encoding UTF-16"
                                            : ""),
                    exception);
        }
    }

    /** Returns the scanner, which is positioned on the current record. */
    RecordScanner getScanner() {
        return scanner;
    }

    String getLocation() {
        return path + ", line " + scanner.getLineNumber();
    }

    /** Returns whether the field is empty or is the text of {@code --null}. */
    boolean isMissing(int index) {
        int start = scanner.getStart(index);
        int end = scanner.getEnd(index);
        return scanner.isNull(index)
                || start == end
                || (end - start == nullText.length
                        && Arrays.equals(scanner.getBytes(), start, end, nullText, 0, nullText.length));
    }

    String getField(int index) {
        return scanner.isNull(index)
                ? ""
                : new String(
                        scanner.getBytes(),
                        scanner.getStart(index),
                        scanner.getEnd(index) - scanner.getStart(index),
                        UTF_8);
    }

    List<String> getFields() {
        return IntStream.range(0, scanner.getFieldCount())
                .mapToObj(this::getField)
                .toList();
    }

    /** Returns whether a field from {@code firstIndex} on has anything but spaces and control characters. */
    boolean hasValueFrom(int firstIndex) {
        for (int index = firstIndex; index < scanner.getFieldCount(); index++) {
            for (int offset = scanner.getStart(index);
                    !scanner.isNull(index) && offset < scanner.getEnd(index);
                    offset++) {
                if ((scanner.getBytes()[offset] & 0xFF) > ' ') {
                    return true;
                }
            }
        }
        return false;
    }

    @Override
    public void close() throws IOException {
        text.close();
    }

    private void readChunk() throws IOException {
        int length = text.read(chunk);
        isInputEnded = length < 0;
        if (isInputEnded) {
            scanner.endInput();
        } else {
            scanner.appendChunk(ByteBuffer.wrap(chunk, 0, length));
        }
        progress.reportProgress(file.getCount(), fileSize);
    }
}
