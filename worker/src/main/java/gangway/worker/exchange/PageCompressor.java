package gangway.worker.exchange;

import gangway.columnar.BatchEncoder.TextRange;
import gangway.columnar.Buffers;
import gangway.columnar.PageEncoder;
import gangway.columnar.symbol.SymbolEncoder;
import gangway.columnar.symbol.SymbolTrainer;
import gangway.worker.exchange.OutputSymbolTables.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Compresses the text in the pages that a driver sends to other hosts, while that shrinks it. {@link PageDecompressor} has the
 * format. Not thread-safe. See journal/page-compression.md.
 */
final class PageCompressor {
    /** Shorter text is mostly a small dictionary, and would not repay the bytes of a table. */
    private static final int MIN_TEXT_BYTES = 1 << 10;

    private static final int RANGE_HEADER_BYTES = 2 * Integer.BYTES + 1;
    private static final double MAX_SIZE_RATIO = 0.7;
    private static final int MAX_SKIPPED_PAGE_COUNT = 64;

    private static final class ColumnState {
        byte[] sample = {};
        int skippedPageCount;
        int remainingSkipCount;
    }

    private final OutputSymbolTables tables;
    private final Map<Integer, ColumnState> statesByColumn = new HashMap<>();
    private final List<Table> usedTables = new ArrayList<>();
    private byte[] buffer = {};

    PageCompressor(OutputSymbolTables tables) {
        this.tables = tables;
    }

    /** Returns {@code page}, or a compressed copy. After each page in which a column shrinks little, it tries that twice as rarely. */
    byte[] compressPage(byte[] page, List<TextRange> textRanges) {
        usedTables.clear();
        if (page.length > PageEncoder.MAX_PAGE_BYTES) {
            return page;
        }
        ByteBuffer output = null;
        int copiedLength = 0;
        for (TextRange range : textRanges) {
            if (range.end() - range.start() < MIN_TEXT_BYTES) {
                continue;
            }
            ColumnState column = statesByColumn.computeIfAbsent(range.columnIndex(), _ -> new ColumnState());
            Table table = findOrSampleTable(column, page, range);
            if (table == null || --column.remainingSkipCount >= 0) {
                continue;
            }
            output = output == null ? startPage(page) : output;
            boolean isSmaller = tryAppendText(output, page, copiedLength, range, table);
            column.skippedPageCount = isSmaller ? 0 : Math.min(MAX_SKIPPED_PAGE_COUNT, 2 * column.skippedPageCount + 1);
            column.remainingSkipCount = column.skippedPageCount;
            if (isSmaller) {
                usedTables.add(table);
                copiedLength = range.end();
            }
        }
        if (output == null || usedTables.isEmpty()) {
            return page;
        }
        output.putInt(page.length - copiedLength).put(page, copiedLength, page.length - copiedLength);
        return Arrays.copyOf(buffer, output.position());
    }

    /** Returns the tables that the latest page needs. */
    List<Table> getUsedTables() {
        return usedTables;
    }

    private ByteBuffer startPage(byte[] page) {
        buffer = Buffers.ensureCapacity(buffer, SymbolEncoder.getMaxEncodedBytes(page.length + RANGE_HEADER_BYTES));
        return PageDecompressor.wrapPage(buffer)
                .putInt(PageDecompressor.COMPRESSED_MARKER)
                .putInt(page.length);
    }

    /** Appends the page from {@code start} to the end of {@code range}, or returns false if the text shrinks too little. */
    private boolean tryAppendText(ByteBuffer output, byte[] page, int start, TextRange range, Table table) {
        int plainByteCount = range.start() - start;
        int codesStart = output.position() + plainByteCount + RANGE_HEADER_BYTES;
        int codesEnd = table.encoder().encodeText(page, range.start(), range.end(), buffer, codesStart);
        if (codesEnd - codesStart > MAX_SIZE_RATIO * (range.end() - range.start())) {
            return false;
        }
        output.putInt(plainByteCount).put(page, start, plainByteCount);
        output.put((byte) table.index()).putInt(codesEnd - codesStart).position(codesEnd);
        return true;
    }

    /** Returns the column's table. While there is none, it adds half of the text to the sample, and trains one when that is full. Less text would not repay the training. */
    private @Nullable Table findOrSampleTable(ColumnState column, byte[] page, TextRange range) {
        Table table = tables.findTable(range.columnIndex());
        if (table != null || tables.isFull()) {
            return table;
        }
        int sampleLength = column.sample.length;
        int byteCount = Math.clamp((range.end() - range.start()) / 2, MIN_TEXT_BYTES, SymbolTrainer.SAMPLE_BYTES);
        column.sample = Arrays.copyOf(column.sample, sampleLength + byteCount);
        System.arraycopy(page, range.start(), column.sample, sampleLength, byteCount);
        if (column.sample.length >= SymbolTrainer.SAMPLE_BYTES) {
            tables.trainTable(range.columnIndex(), column.sample);
        }
        return tables.findTable(range.columnIndex());
    }
}
