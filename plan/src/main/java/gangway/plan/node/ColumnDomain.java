package gangway.plan.node;

import gangway.columnar.ValueDomain;

/** A predicate that a scan applies exactly. The scan need not emit {@code column}. */
public record ColumnDomain(ScanColumn column, ValueDomain domain) {}
