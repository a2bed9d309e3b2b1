package gangway.coordinator.cache;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import gangway.columnar.BatchDecoder;
import gangway.columnar.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares a cached result with a new evaluation of its statement. */
public final class ResultVerifier {
    private ResultVerifier() {}

    /** Ignores the order of the rows. */
    public static boolean haveEqualRows(CachedResult first, CachedResult second, List<DataType> types) {
        return decodeRows(first, types).equals(decodeRows(second, types));
    }

    private static Multiset<List<@Nullable Object>> decodeRows(CachedResult result, List<DataType> types) {
        BatchDecoder decoder = new BatchDecoder();
        Multiset<List<@Nullable Object>> rows = HashMultiset.create();
        result.pages().forEach(page -> rows.addAll(decoder.decodeBatch(page).toRows(types)));
        return rows;
    }
}
