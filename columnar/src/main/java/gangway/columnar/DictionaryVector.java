package gangway.columnar;

import org.jspecify.annotations.Nullable;

/** Strings as indexes into a dictionary. */
public record DictionaryVector(int[] codes, Dictionary dictionary, boolean @Nullable [] nulls) implements Vector {
    @Override
    public DictionaryVector withNulls(boolean @Nullable [] nulls) {
        return new DictionaryVector(codes, dictionary, nulls);
    }
}
