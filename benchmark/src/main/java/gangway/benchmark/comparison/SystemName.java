package gangway.benchmark.comparison;

/** The systems that a measurement can compare, in the order of each round. */
enum SystemName {
    GANGWAY("Gangway"),
    BASELINE("Gangway baseline"),
    DUCKDB("DuckDB"),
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
