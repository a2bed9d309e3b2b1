package gangway.objectstore;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.plan.external.Bucket;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A node's clients, one for each profile that has been used. Thread-safe. */
public final class ObjectStores {
    private final Map<String, String> settings;
    private final Map<String, ProfileClient> clientsByProfile = new ConcurrentHashMap<>();

    /** {@code settings} has the names of environment variables, such as {@code GANGWAY_S3_LAKE_ENDPOINT}, as its keys. */
    public ObjectStores(Map<String, String> settings) {
        this.settings = settings;
    }

    /** Sends no request. Throws 55000 if this node lacks a setting of the bucket's profile. */
    public ObjectStore openBucket(Bucket bucket) {
        return new ObjectStore(clientsByProfile.computeIfAbsent(bucket.profile(), this::createClient), bucket);
    }

    private ProfileClient createClient(String profile) {
        return new ProfileClient(
                profile,
                requireSetting(profile, "ENDPOINT"),
                requireSetting(profile, "REGION"),
                requireSetting(profile, "ACCESS_KEY"),
                requireSetting(profile, "SECRET_KEY"));
    }

    private String requireSetting(String profile, String suffix) {
        String variable = "GANGWAY_S3_" + profile.toUpperCase(Locale.ROOT) + "_" + suffix;
        String value = settings.getOrDefault(variable, "");
        if (value.isEmpty()) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "a node lacks the setting %s of profile \"%s\"".formatted(variable, profile),
                    "An administrator must configure the profile on every coordinator and worker.");
        }
        return value;
    }
}
