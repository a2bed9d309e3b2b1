package gangway.rpc.codec;

import org.jspecify.annotations.Nullable;

/** Converts between a record and its boxed components. Public only because it is implemented in each record's package. */
public interface RecordAccessor {
    @Nullable
    Object[] getComponents(Object value);

    /** Calls the canonical constructor. */
    Object createRecord(@Nullable Object[] components);
}
