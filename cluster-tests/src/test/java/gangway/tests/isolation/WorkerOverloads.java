package gangway.tests.isolation;

import static gangway.tests.isolation.Overload.joinItems;

/** The overloads of the workers' memory, disks and cores. */
final class WorkerOverloads {
    private WorkerOverloads() {}

    static void addOverloads(Overload.Builder overloads) {
        addLargeOperators(overloads);
        addLargeValues(overloads);
        addLongComputations(overloads);
    }

    private static void addLargeOperators(Overload.Builder overloads) {
        overloads.addSizedSql(
                "distinct aggregates",
                1,
                100,
                size -> "SELECT " + joinItems(size, ", ", "count(DISTINCT id %% (2 + 50 * %s))") + " FROM orders");
        overloads.addSizedSql(
                "top-N of wide rows", 24, 100, "SELECT * FROM wide_rows ORDER BY c77, id LIMIT %s"::formatted);
        overloads.addSizedSql(
                "sort of wide rows",
                1,
                1,
                size -> joinItems(size, " UNION ALL ", "SELECT * FROM wide_rows")
                        + " ORDER BY c77, id OFFSET 10000000");
        overloads.addSql("long texts", 24, "SELECT count(*) FROM documents WHERE lower(body) LIKE '%x%'");
        overloads.addSql("longer texts", 24, "SELECT count(*) FROM long_documents WHERE lower(body) LIKE '%x%'");
        overloads.addSizedSql(
                "long CASE",
                1,
                10_000,
                size -> "SELECT sum(CASE " + joinItems(size, " ", "WHEN id %% 50 = %1$s THEN %1$s")
                        + " END) FROM shipments");
        overloads.addSql(
                "spilling sorts",
                12,
                "SELECT a.reference, b.reference FROM shipments a, orders b ORDER BY 1, 2 OFFSET 1000000000000");
        overloads.addSql(
                "aggregates that cannot spill", 20, "SELECT length(string_agg(reference, ',')) FROM shipments");
        overloads.addSql("array aggregates", 10, "SELECT cardinality(array_agg(reference)) FROM shipments");
        overloads.addSql(
                "JSON aggregates",
                10,
                "SELECT jsonb_array_length(jsonb_agg(jsonb_build_object('id', id))) FROM shipments WHERE id % 4 = 0");
        overloads.addSql(
                "skewed joins",
                20,
                "SELECT max(a.reference || b.reference) FROM shipments a JOIN shipments b ON a.skewed_key = b.id");
        overloads.addSql(
                "grouping sets",
                3,
                "SELECT max(n) FROM (SELECT count(*) AS n FROM wide_rows GROUP BY CUBE (%s)) t"
                        .formatted(joinItems(12, ", ", "c%s")));
        overloads.addSql(
                "endless recursion",
                5,
                "WITH RECURSIVE r AS (SELECT id, reference FROM orders UNION ALL SELECT id + 1, reference FROM r) SELECT count(*) FROM r");
        overloads.addSql(
                "wide rows in many shards",
                2,
                "CREATE TEMPORARY TABLE copied WITH (shards = 4096) DISTRIBUTED BY (id) AS TABLE wide_rows");
    }

    private static void addLargeValues(Overload.Builder overloads) {
        overloads.addSizedSql(
                "large computed values",
                20,
                5000,
                "SELECT max(md5(repeat(reference, %s))) FROM orders WHERE group_id = 1"::formatted);
        overloads.addSizedSql(
                "large strings",
                10,
                200_000,
                "SELECT length(initcap(reverse(repeat(reference, %s)))) FROM orders WHERE id = 7"::formatted);
        overloads.addSizedSql(
                "large arrays",
                10,
                190_000,
                "SELECT cardinality(string_to_array(repeat(reference || ',', %s), ',')) FROM orders WHERE id = 7"
                        ::formatted);
        overloads.addSizedSql(
                "large JSON values",
                10,
                190_000,
                "SELECT jsonb_array_length(('[' || repeat('{\"a\": [1, {}]},', %s + group_id) || '0]')::jsonb) FROM orders WHERE id = 7"
                        ::formatted);
        overloads.addSizedSql(
                "large constants",
                5,
                1_000_000,
                "SELECT id, repeat('x', %s) FROM orders ORDER BY reference OFFSET 1000000"::formatted);
        overloads.addSql(
                "large value in every joined row",
                5,
                "SELECT * FROM orders, (SELECT string_agg(reference, ',') FROM orders) t ORDER BY reference OFFSET 1000000");
        overloads.addSql(
                "long texts with many matches",
                5,
                "SELECT * FROM long_documents d JOIN shipments s ON s.skewed_key = d.id - 1 ORDER BY reference OFFSET 100000000");
        overloads.addSql(
                "large value in every generated row",
                5,
                "SELECT * FROM long_documents, generate_series(1, 5000 + id) g ORDER BY g OFFSET 100000000");
        overloads.addSql(
                "large array in every row",
                5,
                "SELECT a, unnest(a) AS e FROM (SELECT array_agg(reference) AS a FROM orders) t ORDER BY e OFFSET 1000000");
        overloads.addSql(
                "growing window aggregates",
                5,
                "SELECT max(length(s)) FROM (SELECT string_agg(reference, ',') OVER (ORDER BY id) AS s FROM orders) t");
        overloads.addSql(
                "large window aggregates",
                5,
                "SELECT max(length(s)) FROM (SELECT string_agg(reference, ',') OVER () AS s FROM orders) t");
        overloads.addSql("large stored values", 24, "SELECT max(md5(body)) FROM attachments");
        overloads.addSql(
                "long keys",
                10,
                "SELECT count(*) FROM (SELECT DISTINCT body || o.id FROM long_documents, orders o WHERE o.id < 5) t");
        overloads.addSql(
                "large values in errors", 10, "SELECT repeat(reference, 300000)::integer FROM orders WHERE id = 7");
        overloads.addSql(
                "doubling recursion",
                5,
                "WITH RECURSIVE r AS (SELECT reference FROM orders WHERE id = 7 UNION ALL SELECT reference || reference FROM r) SELECT count(*) FROM r WHERE reference > ''");
    }

    private static void addLongComputations(Overload.Builder overloads) {
        overloads.addSql("sleeping queries", 300, "SELECT pg_sleep(1) FROM orders WHERE id = 7");
        overloads.addSql("computation on all cores", 50, "SELECT max(md5(md5(reference))) FROM shipments");
        overloads.addSql("cross joins", 10, "SELECT count(*) FROM shipments a, orders b WHERE a.id % b.id = -1");
        overloads.addSql(
                "regular expressions",
                10,
                "SELECT count(*) FROM documents WHERE body ~ ('(.*)(.*)(.{1,200})[g-z]{' || id % 200 + 1 || '}|[0-7].{30}[g-z]')");
        overloads.addSql(
                "large numbers", 10, "SELECT max(length(sqrt(repeat(id::text, 20000)::numeric)::text)) FROM orders");
    }
}
