package gangway.coordinator.cache;

import com.google.common.hash.Hashing;
import gangway.expression.SessionValues;
import gangway.expression.TextStyle;
import gangway.planner.PlanIdentity;
import gangway.rpc.codec.Codec;
import java.util.List;

/**
 * Identifies everything but the table versions on which a result depends. It is a digest, so it holds no literal.
 *
 * @param team owns the entry's memory
 * @param digest SHA-256, in hexadecimal digits
 */
public record ResultKey(String team, String digest) {
    private static final Codec<Input> INPUT_CODEC = Codec.of(Input.class);

    /** The codec writes every component of every plan node, so a new one is part of the key without a change here. */
    record Input(
            long userId,
            String sessionUser,
            String currentUser,
            String timeZone,
            List<String> searchPath,
            TextStyle textStyle,
            PlanIdentity plan) {}

    public static ResultKey create(String team, long userId, SessionValues session, PlanIdentity plan) {
        // The pattern does not compile once the session has another value. A plan that reads the omitted ones has no
        // identity.
        Input input = switch (session) {
            case SessionValues(
                    String timeZone,
                    long _,
                    long _,
                    String sessionUser,
                    String currentUser,
                    List<String> searchPath,
                    int _,
                    TextStyle textStyle) ->
                new Input(userId, sessionUser, currentUser, timeZone, searchPath, textStyle, plan);
        };
        return new ResultKey(
                team, Hashing.sha256().hashBytes(INPUT_CODEC.encode(input)).toString());
    }

    long getShortHash() {
        return Long.parseUnsignedLong(digest, 0, 2 * Long.BYTES, 16);
    }
}
