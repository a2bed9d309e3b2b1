package gangway.columnar.symbol;

import gangway.columnar.ByteWords;
import java.nio.ByteBuffer;

/**
 * The byte sequence of each code. Immutable once it is shared.
 *
 * <pre>
 * table        = count:u8 (length:u8 byte*)*
 * encoded text = (code:u8 | 255:u8 literal:u8)*
 * </pre>
 */
public final class SymbolTable {
    public static final int MAX_SERIALIZED_BYTES = 1 + 255 * (1 + Long.BYTES);

    /** The code that precedes a byte without a symbol. It is also the most symbols of a table. */
    static final int ESCAPE = 255;

    /** Little-endian, and padded with zeros. */
    private final long[] symbols = new long[ESCAPE + 1];

    private final byte[] lengths = new byte[ESCAPE + 1];
    private int symbolCount;

    SymbolTable() {}

    public static SymbolTable readFrom(ByteBuffer input) {
        SymbolTable table = new SymbolTable();
        for (int remainingCount = Byte.toUnsignedInt(input.get()); remainingCount > 0; remainingCount--) {
            int length = input.get();
            long symbol = 0;
            for (int index = 0; index < length; index++) {
                symbol |= Byte.toUnsignedLong(input.get()) << (Byte.SIZE * index);
            }
            table.addSymbol(symbol, length);
        }
        return table;
    }

    public void writeTo(ByteBuffer output) {
        output.put((byte) symbolCount);
        for (int code = 0; code < symbolCount; code++) {
            output.put(lengths[code]);
            for (int index = 0; index < lengths[code]; index++) {
                output.put((byte) (symbols[code] >>> (Byte.SIZE * index)));
            }
        }
    }

    /**
     * Decodes the bytes of {@code source} from {@code start} up to {@code end}, and returns the end of the text in {@code target}.
     * The seven bytes after it may change, and must exist.
     */
    public int decodeText(byte[] source, int start, int end, byte[] target, int targetStart) {
        int targetOffset = targetStart;
        for (int offset = start; offset < end; offset += 2) {
            // The JIT compiler unrolls only a loop with a constant step.
            for (int code; offset < end && (code = source[offset] & 0xFF) != ESCAPE; offset++) {
                ByteWords.writeWord(target, targetOffset, symbols[code & (symbols.length - 1)]);
                targetOffset += lengths[code & (lengths.length - 1)];
            }
            if (offset < end) {
                target[targetOffset++] = source[offset + 1];
            }
        }
        return targetOffset;
    }

    /** Returns the symbol's code. */
    int addSymbol(long symbol, int length) {
        symbols[symbolCount] = symbol;
        lengths[symbolCount] = (byte) length;
        return symbolCount++;
    }

    int getSymbolCount() {
        return symbolCount;
    }
}
