package gangway.worker.exchange;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import gangway.columnar.symbol.SymbolTable;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Reverses the {@link PageCompressor} for one stream, in which each symbol table precedes its first use. Thread-safe.
 *
 * <pre>
 * table page      = -3:i32 tableIndex:u8 table
 * compressed page = -2:i32 pageLength:i32 (byteCount:i32 byte* tableIndex:u8 byteCount:i32 encodedText)* byteCount:i32 byte*
 * </pre>
 */
final class PageDecompressor {
    /** An uncompressed page starts with its row count, which is not negative. */
    static final int COMPRESSED_MARKER = -2;

    private static final int TABLE_MARKER = -3;

    private final AtomicReferenceArray<@Nullable SymbolTable> tables =
            new AtomicReferenceArray<>(OutputSymbolTables.MAX_TABLE_COUNT);

    static byte[] createTablePage(int tableIndex, SymbolTable table) {
        byte[] bytes = new byte[Integer.BYTES + 1 + SymbolTable.MAX_SERIALIZED_BYTES];
        ByteBuffer page = wrapPage(bytes);
        table.writeTo(page.putInt(TABLE_MARKER).put((byte) tableIndex));
        return Arrays.copyOf(bytes, page.position());
    }

    static boolean isTable(byte[] page) {
        return wrapPage(page).getInt() == TABLE_MARKER;
    }

    static ByteBuffer wrapPage(byte[] page) {
        return ByteBuffer.wrap(page).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Must see each page when it arrives, because drivers finish their pages in any order. */
    void readIfTable(byte[] page) {
        if (isTable(page)) {
            ByteBuffer input = wrapPage(page).position(Integer.BYTES);
            tables.set(input.get(), SymbolTable.readFrom(input));
        }
    }

    /** Returns the original page, which may be followed by unused bytes. */
    byte[] decompressPage(byte[] received) {
        ByteBuffer input = wrapPage(received);
        if (input.getInt() != COMPRESSED_MARKER) {
            return received;
        }
        int pageLength = input.getInt();
        byte[] page = new byte[pageLength + Long.BYTES];
        int length = copyPlainBytes(input, page, 0);
        while (input.hasRemaining()) {
            SymbolTable table = requireNonNull(tables.get(input.get()));
            int byteCount = input.getInt();
            length = table.decodeText(received, input.position(), input.position() + byteCount, page, length);
            length = copyPlainBytes(input.position(input.position() + byteCount), page, length);
        }
        checkState(length == pageLength, "a compressed page of %s bytes gave %s bytes", pageLength, length);
        return page;
    }

    private static int copyPlainBytes(ByteBuffer input, byte[] page, int offset) {
        int byteCount = input.getInt();
        input.get(page, offset, byteCount);
        return offset + byteCount;
    }
}
