package gangway.benchmark.comparison;

/** The systems that a measurement can compare, in the order of each round. DuckDB is first because its answers check the others. */
enum SystemName {
    DUCKDB("DuckDB"),
    GANGWAY("Gangway"),
    BASELINE("Gangway baseline"),

    CLICKHOUSE("ClickHouse"),
    POSTGRESQL("PostgreSQL"),
    TRINO("Trino");

    private final String label;

    SystemName(String label) {
        this.label = label;
    }

    String getLabel() {
        return label;
    }
}
