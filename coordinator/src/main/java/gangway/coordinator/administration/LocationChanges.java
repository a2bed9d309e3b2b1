package gangway.coordinator.administration;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.CatalogChange;
import gangway.sql.syntax.AdministrationStatement;
import java.util.regex.Pattern;

/** Validates {@code CREATE LOCATION}. */
final class LocationChanges {
    /** The prefix has no empty, {@code .} or {@code ..} segment, which some stores and proxies would resolve. */
    private static final Pattern URL =
            Pattern.compile("s3://[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]/((?!\\.\\.?/)[^/*?\\\\\\p{Cc}]++/)*+");

    private static final int MAX_URL_LENGTH = 512;

    /** Each profile has one spelling as a part of an environment variable's name. */
    private static final Pattern PROFILE = Pattern.compile("[a-z][a-z0-9_]{0,62}");

    private LocationChanges() {}

    static CatalogChange createLocation(AdministrationStatement.CreateLocation statement) {
        String url = statement.url().endsWith("/") ? statement.url() : statement.url() + "/";
        if (url.length() > MAX_URL_LENGTH || !URL.matcher(url).matches()) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "the URL of a location must have the form s3://bucket/prefix/, without wildcards, and at most %s characters"
                            .formatted(MAX_URL_LENGTH),
                    "The endpoint and the credentials belong in the profile.");
        }
        if (!PROFILE.matcher(statement.profile()).matches()) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "the PROFILE of a location must be a name of lower-case letters, digits and underscores");
        }
        return new CatalogChange.CreateLocation(statement.name(), url, statement.profile());
    }
}
