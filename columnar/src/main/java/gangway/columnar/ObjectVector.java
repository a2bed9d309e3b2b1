package gangway.columnar;

import org.jspecify.annotations.Nullable;

/** Boxed values as {@link Values} defines them. A row is NULL if its flag is set; only then may its element be null. */
public record ObjectVector(@Nullable Object[] values, boolean @Nullable [] nulls) implements Vector {
    @Override
    public ObjectVector withNulls(boolean @Nullable [] nulls) {
        return new ObjectVector(values, nulls);
    }
}
