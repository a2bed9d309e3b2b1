package gangway.control.ticket;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells the repeat of a statement from another statement that reuses its request id. Digests are stored. */
public final class StatementDigest {

    private StatementDigest() {}

    /** Hashes a statement with its boxed parameter values, and with the team and settings that decide its meaning. */
    public static long hashStatement(
            String team, List<String> settingValues, String sql, List<@Nullable Object> parameterValues) {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        putValue(hasher, List.of(team, settingValues, sql, parameterValues));
        return hasher.hash().asLong();
    }

    /** Adds the name of the snapshot that a statement reads. An empty {@code snapshotName} leaves {@code hash} unchanged. */
    public static long addSnapshot(long hash, String snapshotName) {
        return snapshotName.isEmpty()
                ? hash
                : combineHashes(hash, hashStatement("", List.of(snapshotName), "", List.of()));
    }

    /** Returns a hash of both values that depends on their order. */
    public static long combineHashes(long first, long second) {
        return Hashing.murmur3_128()
                .newHasher()
                .putLong(first)
                .putLong(second)
                .hash()
                .asLong();
    }

    private static void putValue(Hasher hasher, @Nullable Object value) {
        switch (value) {
            case null -> hasher.putInt(-1);
            case byte[] bytes -> hasher.putInt(bytes.length).putBytes(bytes);
            case List<?> elements -> {
                hasher.putInt(elements.size());
                elements.forEach(element -> putValue(hasher, element));
            }
            default -> putValue(hasher, value.toString().getBytes(UTF_8));
        }
    }
}
