package gangway.control.catalog;

/**
 * A prefix in object storage that teams with a privilege on it may read or write.
 *
 * @param url {@code s3://BUCKET/PREFIX}, which ends with a slash
 * @param profile names the endpoint and the credentials in the nodes' configuration
 */
public record Location(String name, String url, String profile, ObjectAttributes attributes) {
    Location withAttributes(ObjectAttributes newAttributes) {
        return new Location(name, url, profile, newAttributes);
    }
}
