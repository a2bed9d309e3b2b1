package gangway.columnar;

/** Numbers the entries of a dictionary that one batch uses. Not thread-safe. */
final class DictionaryCompactor {
    /** One more than the new code of each entry; all 0 between calls. */
    private int[] numberByEntry = {};

    private int[] usedEntries = {};
    private int[] codes = {};

    /** Returns the number of different codes in the first {@code rowCount} rows of {@code vector}. */
    int compactCodes(DictionaryVector vector, int rowCount) {
        numberByEntry =
                Buffers.ensureCapacity(numberByEntry, vector.dictionary().getSize());
        usedEntries = Buffers.ensureCapacity(usedEntries, rowCount);
        codes = Buffers.ensureCapacity(codes, rowCount);
        int usedCount = numberEntries(vector.codes(), rowCount, numberByEntry, usedEntries, codes);
        for (int index = 0; index < usedCount; index++) {
            numberByEntry[usedEntries[index]] = 0;
        }
        return usedCount;
    }

    /** Returns the old code of each new one. */
    int[] getUsedEntries() {
        return usedEntries;
    }

    /** Returns the new code of each row. */
    int[] getCodes() {
        return codes;
    }

    private static int numberEntries(int[] entries, int rowCount, int[] numberByEntry, int[] usedEntries, int[] codes) {
        int usedCount = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int entry = entries[rowIndex];
            int newMask = (numberByEntry[entry] - 1) >> 31;
            usedEntries[usedCount] = entry;
            usedCount -= newMask;
            numberByEntry[entry] |= usedCount & newMask;
            codes[rowIndex] = numberByEntry[entry] - 1;
        }
        return usedCount;
    }
}
