package gangway.columnar.symbol;

import static gangway.columnar.symbol.SymbolTable.ESCAPE;

import gangway.columnar.ByteWords;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Finds the symbols of one {@link SymbolTable} in text. It takes about 150 KB.
 * Immutable once it is shared.
 *
 * <pre>
 * match = isEscape:1 length:4 code:8
 * entry = match:13 paddingBitCount:8
 * </pre>
 */
public final class SymbolEncoder {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle CHARS = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

    private static final int BYTE_VALUE_COUNT = 1 << Byte.SIZE;
    private static final int LENGTH_SHIFT = 8;
    private static final int ESCAPE_SHIFT = 12;
    private static final char ESCAPE_MATCH = (1 << ESCAPE_SHIFT) | (1 << LENGTH_SHIFT) | ESCAPE;

    private static final int HASHED_BYTE_COUNT = 3;
    private static final int SLOT_BIT_COUNT = 10;

    /** It matches only eight zeros, for which the escape is right too. */
    private static final long EMPTY_ENTRY = ESCAPE_MATCH << Byte.SIZE;

    private SymbolTable table = new SymbolTable();
    private final char[] matchByByte = new char[BYTE_VALUE_COUNT];

    /** By the next two bytes: the longest symbol of at most that length. */
    private final char[] shortMatches = new char[1 << Character.SIZE];

    /** By the hash of its first three bytes: one longer symbol, and its entry. */
    private final long[] slots = new long[2 << SLOT_BIT_COUNT];

    SymbolEncoder() {}

    /** Returns the space that {@link #encodeText} needs in its target for {@code byteCount} bytes. */
    public static int getMaxEncodedBytes(int byteCount) {
        return 2 * byteCount;
    }

    public SymbolTable getTable() {
        return table;
    }

    /** Encodes the bytes of {@code source} from {@code start} up to {@code end}, and returns the end of the codes in {@code target}. */
    public int encodeText(byte[] source, int start, int end, byte[] target, int targetStart) {
        // Each lookup waits for the previous one's length, so two halves take little longer than one.
        int middle = start + (end - start) / 2;
        int secondTargetStart = targetStart + getMaxEncodedBytes(middle - start);
        int first = start;
        int second = middle;
        int firstTarget = targetStart;
        int secondTarget = secondTargetStart;
        for (int count; (count = Math.min(middle - first, end - second) / Long.BYTES) > 0; ) {
            for (int index = 0; index < count; index++) {
                long word = (long) WORDS.get(source, first);
                int match = findMatch(word);
                firstTarget = writeMatch(match, word, target, firstTarget);
                first += getLength(match);
                word = (long) WORDS.get(source, second);
                match = findMatch(word);
                secondTarget = writeMatch(match, word, target, secondTarget);
                second += getLength(match);
            }
        }
        firstTarget = encodeRemainder(source, first, middle, target, firstTarget);
        int secondLength = encodeRemainder(source, second, end, target, secondTarget) - secondTargetStart;
        System.arraycopy(target, secondTargetStart, target, firstTarget, secondLength);
        return firstTarget + secondLength;
    }

    /** Returns the length of the symbol that {@code word} starts with, or 1. */
    int measureMatch(long word) {
        return getLength(findMatch(word));
    }

    /** Replaces the table by as many of the symbols as fit, of which the earlier ones are preferred. */
    void setSymbols(long[] symbols, int[] lengths, int count) {
        table = new SymbolTable();
        Arrays.fill(matchByByte, ESCAPE_MATCH);
        for (int slot = 0; slot < slots.length; slot += 2) {
            slots[slot] = 0;
            slots[slot + 1] = EMPTY_ENTRY;
        }
        char[] pairs = new char[ESCAPE];
        char[] pairMatches = new char[ESCAPE];
        int pairCount = 0;
        for (int index = 0; index < count && table.getSymbolCount() < ESCAPE; index++) {
            long symbol = symbols[index];
            int length = lengths[index];
            int slot = getSlot(symbol);
            if (length == 1) {
                matchByByte[(int) symbol] = addSymbol(symbol, length);
            } else if (length < HASHED_BYTE_COUNT) {
                pairs[pairCount] = (char) symbol;
                pairMatches[pairCount++] = addSymbol(symbol, length);
            } else if (slots[slot + 1] == EMPTY_ENTRY) {
                slots[slot] = symbol;
                slots[slot + 1] = ((long) addSymbol(symbol, length) << Byte.SIZE) | (Long.SIZE - 8L * length);
            }
        }
        for (int start = 0; start < shortMatches.length; start += BYTE_VALUE_COUNT) {
            System.arraycopy(matchByByte, 0, shortMatches, start, BYTE_VALUE_COUNT);
        }
        for (int index = 0; index < pairCount; index++) {
            shortMatches[pairs[index]] = pairMatches[index];
        }
    }

    private char addSymbol(long symbol, int length) {
        return (char) ((length << LENGTH_SHIFT) | table.addSymbol(symbol, length));
    }

    private int encodeRemainder(byte[] source, int start, int end, byte[] target, int targetStart) {
        int targetOffset = targetStart;
        for (int offset = start; offset < end; ) {
            long word = ByteWords.readWord(source, offset);
            int match = findMatch(word);
            if (getLength(match) > end - offset) {
                match = matchByByte[(int) word & 0xFF];
            }
            targetOffset = writeMatch(match, word, target, targetOffset);
            offset += getLength(match);
        }
        return targetOffset;
    }

    private int findMatch(long word) {
        int slot = getSlot(word);
        int entry = (int) slots[slot + 1];
        int shortMatch = shortMatches[(char) word];
        return (word ^ slots[slot]) << entry == 0 ? entry >>> Byte.SIZE : shortMatch;
    }

    /** Always writes the literal too, which the next code overwrites unless this one is the escape. */
    private static int writeMatch(int match, long word, byte[] target, int offset) {
        CHARS.set(target, offset, (char) ((match & 0xFF) | ((int) word << Byte.SIZE)));
        return offset + 1 + (match >>> ESCAPE_SHIFT);
    }

    private static int getLength(int match) {
        return (match >>> LENGTH_SHIFT) & 0xF;
    }

    /** The multiplier's lowest byte is 0, which removes the fourth byte of {@code word}. */
    private static int getSlot(long word) {
        return 2 * (((int) word * 0x3779B100) >>> (Integer.SIZE - SLOT_BIT_COUNT));
    }
}
