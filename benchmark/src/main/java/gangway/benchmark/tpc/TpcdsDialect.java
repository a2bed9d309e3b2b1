package gangway.benchmark.tpc;

/** Translates the constructs of the TPC-DS templates that PostgreSQL or DuckDB does not accept. */
final class TpcdsDialect {
    private TpcdsDialect() {}

    static String translateQuery(String sql) {
        return sql
                // Labelled durations.
                .replaceAll("([+-]\\s*\\d+)\\s+days\\b", "$1")
                // An output name inside a sort expression.
                .replaceFirst("(?s)(.*)(order\\s+by\\s+lochierarchy.*)", "select * from ($1) ranked $2")
                // Below scale factor 1 this divisor is 0, for which PostgreSQL raises an error and DuckDB does not.
                .replace("cast(pmc as", "cast(nullif(pmc, 0) as")
                // Aliases that are keywords.
                .replaceAll("\\b(at|returns|year)\\b", "\"$1\"")
                // The data generator has the name of a later version of the specification.
                .replaceAll("\\bc_last_review_date\\b", "c_last_review_date_sk");
    }
}
