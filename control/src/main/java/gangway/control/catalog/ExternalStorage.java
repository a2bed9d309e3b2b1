package gangway.control.catalog;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.util.Map;

/**
 * What the catalog knows about storage outside the cluster.
 *
 * @param lastBackupMicros the time of the version that the latest complete backup has saved, or 0
 */
public record ExternalStorage(Map<String, Location> locations, long lastBackupMicros) {
    public static final ExternalStorage EMPTY = new ExternalStorage(Map.of(), 0);

    public ExternalStorage {
        locations = PersistentMaps.toSortedMap(locations);
    }

    public Location requireLocation(String name) {
        Location location = locations.get(name);
        if (location == null) {
            throw new SqlException(SqlState.UNDEFINED_OBJECT, "location \"%s\" does not exist".formatted(name));
        }
        return location;
    }

    ExternalStorage applyChange(CatalogChange.ExternalChange change, long commitVersion) {
        return switch (change) {
            case CatalogChange.CreateLocation(String name, String url, String profile, boolean setsCreationVersion) -> {
                if (locations.containsKey(name)) {
                    throw new SqlException(SqlState.DUPLICATE_OBJECT, "location \"%s\" already exists".formatted(name));
                }
                yield putLocation(new Location(
                        name,
                        url,
                        profile,
                        new ObjectAttributes(User.ADMINISTRATOR_NAME)
                                .withCreationVersion(setsCreationVersion ? commitVersion : 0)));
            }
            case CatalogChange.DropLocation(String name) ->
                new ExternalStorage(
                        PersistentMaps.toSortedMap(locations)
                                .minus(requireLocation(name).name()),
                        lastBackupMicros);
            case CatalogChange.AlterLocationAttributes(
                    String name,
                    String url,
                    String profile,
                    AttributeChange edit) -> {
                Location location = locations.get(name);
                if (location == null
                        || !location.url().equals(url)
                        || !location.profile().equals(profile)) {
                    throw WriteValidator.createConflict("drop of location " + name);
                }
                yield putLocation(location.withAttributes(location.attributes().applyChange(edit)));
            }
            case CatalogChange.RecordBackup(long timeMicros) ->
                new ExternalStorage(locations, Math.max(lastBackupMicros, timeMicros));
        };
    }

    private ExternalStorage putLocation(Location location) {
        return new ExternalStorage(
                PersistentMaps.toSortedMap(locations).plus(location.name(), location), lastBackupMicros);
    }
}
