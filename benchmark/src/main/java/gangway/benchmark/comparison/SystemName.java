package gangway.benchmark.comparison;

import com.google.common.collect.ImmutableSet;

/** The systems that a measurement can compare, in the order of each round. DuckDB is first because its answers check the others. */
enum SystemName {
    DUCKDB("DuckDB"),
    GANGWAY("Gangway"),
    BASELINE("Gangway baseline"),

    CLICKHOUSE("ClickHouse"),
    POSTGRESQL("PostgreSQL"),
    TRINO("Trino");

    static final ImmutableSet<SystemName> GANGWAY_VERSIONS = ImmutableSet.of(GANGWAY, BASELINE);

    private final String label;

    SystemName(String label) {
        this.label = label;
    }

    String getLabel() {
        return label;
    }
}
