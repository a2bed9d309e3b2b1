package gangway.columnar;

import org.jspecify.annotations.Nullable;

/** Strings as indexes into a dictionary. */
public record DictionaryVector(int[] codes, Dictionary dictionary, boolean @Nullable [] nulls) implements Vector {
    @Override
    public DictionaryVector withNulls(boolean @Nullable [] nulls) {
        return new DictionaryVector(codes, dictionary, nulls);
    }

    /** Returns the length of a row's string in bytes, or 0 if the row is NULL. */
    public int getValueLength(int rowIndex) {
        return isNull(rowIndex) ? 0 : dictionary.getEntries().getLength(codes[rowIndex]);
    }
}
