package gangway.coordinator.system;

import com.google.common.collect.Maps;
import gangway.columnar.DataType;
import gangway.control.catalog.Grantees;
import gangway.control.catalog.Location;
import gangway.control.catalog.Privilege;
import gangway.coordinator.local.VirtualTable;
import gangway.coordinator.security.AccessControl;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Defines {@code gangway.locations}, which has the locations on which the reader has a privilege. */
final class LocationsTable {
    private record Row(Location location, boolean canRead, boolean canWrite, boolean isAdministrator) {}

    private LocationsTable() {}

    static VirtualTable<?> createTable(ClusterReader reader) {
        return new VirtualTable<Row>(SystemTables.SCHEMA_NAME, "locations", request -> {
                    AccessControl access = request.access();
                    return reader.readCatalog().external().locations().values().stream()
                            .map(location -> new Row(
                                    location,
                                    access.hasLocationPrivilege(location, Privilege.READ),
                                    access.hasLocationPrivilege(location, Privilege.WRITE),
                                    access.identity().isAdministrator()))
                            .filter(row -> row.canRead() || row.canWrite())
                            .toList();
                })
                .withColumn("name", DataType.TEXT, row -> row.location().name())
                .withColumn("url", DataType.TEXT, row -> row.location().url())
                .withColumn("profile", DataType.TEXT, row -> row.location().profile())
                .withColumn("can_read", DataType.BOOLEAN, Row::canRead)
                .withColumn("can_write", DataType.BOOLEAN, Row::canWrite)
                .withColumn("readers", DataType.ofArray(DataType.TEXT), row -> listGrantees(row, Privilege.READ))
                .withColumn("writers", DataType.ofArray(DataType.TEXT), row -> listGrantees(row, Privilege.WRITE));
    }

    private static @Nullable List<String> listGrantees(Row row, Privilege privilege) {
        return row.isAdministrator()
                ? Maps.filterValues(
                                row.location().attributes().privilegesByGrantee(),
                                privileges -> privileges.contains(privilege))
                        .keySet()
                        .stream()
                        .map(Grantees::getName)
                        .toList()
                : null;
    }
}
