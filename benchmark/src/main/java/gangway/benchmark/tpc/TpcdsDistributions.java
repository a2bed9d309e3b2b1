package gangway.benchmark.tpc;

import static java.util.Objects.requireNonNull;

import gangway.benchmark.QueryResult;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The value lists that query templates draw from. They are read from the loaded data, so every value occurs there. */
final class TpcdsDistributions {
    /** Templates draw from this many of a column's most frequent values. */
    private static final int MAX_VALUE_COUNT = 30;

    /** The table and column of each distribution's field, for {@code dist}. */
    private static final Map<String, String> COLUMNS = Map.ofEntries(
            Map.entry("categories.1", "item.i_category"),
            Map.entry("cities.1", "customer_address.ca_city"),
            Map.entry("colors.1", "item.i_color"),
            Map.entry("education.1", "customer_demographics.cd_education_status"),
            Map.entry("fips_county.2", "customer_address.ca_county"),
            Map.entry("fips_county.3", "customer_address.ca_state"),
            Map.entry("fips_county.6", "customer_address.ca_gmt_offset"),
            Map.entry("gender.1", "customer_demographics.cd_gender"),
            Map.entry("i_manager_id.1", "item.i_manager_id"),
            Map.entry("marital_status.1", "customer_demographics.cd_marital_status"),
            Map.entry("return_reasons.1", "reason.r_reason_desc"),
            Map.entry("ship_mode_carrier.1", "ship_mode.sm_carrier"),
            Map.entry("sizes.1", "item.i_size"),
            Map.entry("stores.1", "store.s_store_name"),
            Map.entry("units.1", "item.i_units"));

    /** The same for {@code distmember}, with which templates select the location of a store. */
    private static final Map<String, String> MEMBER_COLUMNS = Map.of(
            "categories.1", "item.i_category",
            "categories.2", "item.i_category",
            "cities.1", "store.s_city",
            "fips_county.2", "store.s_county",
            "fips_county.3", "store.s_state",
            "fips_county.6", "store.s_gmt_offset",
            "i_manager_id.2", "item.i_manager_id",
            "i_manager_id.3", "item.i_manager_id");

    private final Connection reference;
    private final Map<String, List<String>> valuesByQuery = new HashMap<>();

    TpcdsDistributions(Connection reference) {
        this.reference = reference;
    }

    /** Returns the values of a field. A category is the name of the distribution of its classes. */
    List<String> getValues(String distribution, String field) throws SQLException {
        String column = COLUMNS.get(distribution + "." + field);
        return column == null
                ? findFrequentValues("item.i_class", "i_category = '" + distribution + "'")
                : findFrequentValues(column, "true");
    }

    String getMember(String distribution, int index, String field) throws SQLException {
        List<String> values = findFrequentValues(
                requireNonNull(MEMBER_COLUMNS.get(distribution + "." + field), distribution), "true");
        return values.get((index - 1) % values.size());
    }

    /** Returns the size of a table or distribution. Members are numbered cyclically, so a size need not be exact. */
    String getRowCount(String name) throws SQLException {
        boolean isDistribution = name.equals("categories") || name.startsWith("active_");
        return isDistribution
                ? "10"
                : queryValues("SELECT count(*) FROM " + name).getFirst();
    }

    private List<String> findFrequentValues(String column, String condition) throws SQLException {
        return queryValues(
                "SELECT %1$s FROM %2$s WHERE %1$s IS NOT NULL AND %3$s GROUP BY 1 ORDER BY count(*) DESC, 1 LIMIT %4$s"
                        .formatted(column, column.substring(0, column.indexOf('.')), condition, MAX_VALUE_COUNT));
    }

    private List<String> queryValues(String sql) throws SQLException {
        List<String> values = valuesByQuery.get(sql);
        if (values == null) {
            values = QueryResult.executeQuery(reference, sql).rows().stream()
                    .map(row -> String.valueOf(row.getFirst()))
                    .toList();
            valuesByQuery.put(sql, values);
        }
        return values;
    }
}
