package gangway.storage;

import gangway.columnar.ValueDomain;

/** Restricts a scan to the rows whose {@code column} is in {@code domain}. The scan need not return the column. */
public record ColumnFilter(StoredColumn column, ValueDomain domain) {}
