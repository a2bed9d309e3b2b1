package gangway.coordinator.local;

import gangway.columnar.ValueDomain;
import gangway.coordinator.security.Identity;
import java.util.Map;

/**
 * One scan of a virtual table.
 *
 * @param domains by column name, the values that the query can use. The engine filters the rows again, so a table uses
 *     these only to avoid work.
 */
public record ScanRequest(Identity identity, Map<String, ValueDomain> domains) {}
