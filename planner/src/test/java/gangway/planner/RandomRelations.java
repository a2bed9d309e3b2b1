package gangway.planner;

import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Generates nested relational queries. Every table and subquery has the numeric columns a, b and c. */
final class RandomRelations {
    static final int TABLE_COUNT = 5;

    private static final Pattern PLACEHOLDER = Pattern.compile("<(\\w+)>");

    /** The alternatives of each placeholder. A {@code <source>} is a table or a nested {@code <query>}. */
    private static final Map<String, List<String>> GRAMMAR = Map.ofEntries(
            Map.entry(
                    "query",
                    List.of(
                            "SELECT <value> AS a, <value> AS b, <value> AS c FROM <source> x WHERE <filter>",
                            "SELECT <joined> AS a, <joined> AS b, <joined> AS c FROM <source> x <join> <source> y ON <condition>",
                            "SELECT <joined> AS a, <joined> AS b, <joined> AS c FROM <source> x <join> <source> y ON <condition> WHERE <filter>",
                            "SELECT <joined> AS a, y.<column> AS b, z.<column> AS c FROM <source> x <join> <table> y ON <condition> <join> <table> z ON z.<column> = <joined>",
                            "SELECT y.<column> AS a, <aggregate> AS b, <aggregate> AS c FROM <source> x <join> <table> y ON <condition> GROUP BY 1",
                            "SELECT * FROM <source> x WHERE <subquery>",
                            "SELECT * FROM <table> x WHERE <filter> AND <subquery>",
                            "SELECT y.<column> AS a, <aggregate> AS b, <aggregate> AS c FROM <table> y LEFT JOIN <source> x ON <condition> GROUP BY 1",
                            "SELECT x.a, y.b, z.c FROM <source> x LEFT JOIN <table> y ON <condition> <join> <source> z ON z.<column> = y.<column> WHERE <filter>",
                            "SELECT * FROM (SELECT a, y.b, z.c FROM <source> x FULL JOIN <table> y USING (a) FULL JOIN <table> z USING (a)) x WHERE <filter>",
                            "SELECT x.a, x.b, x.c FROM <source> x LEFT JOIN <source> y ON <condition> ORDER BY 1 DESC NULLS LAST, 2, 3 LIMIT 5",
                            "SELECT a, b, (SELECT y.c FROM <source> y WHERE <lookup> ORDER BY y.b <direction>, y.c LIMIT 1) AS c FROM <table> x",
                            "SELECT a, b, (SELECT <extremum>(y.b) FROM <source> y WHERE <lookup>) AS c FROM <table> x",
                            "SELECT x.a, z.b, z.c FROM <table> x LEFT JOIN LATERAL (SELECT * FROM <table> y WHERE <lookup> ORDER BY y.b <direction>, y.c LIMIT <constant>) z ON true",
                            "SELECT a, b, CASE <subquery> WHEN true THEN 1 WHEN false THEN 0 END AS c FROM <source> x",
                            "SELECT <value> AS a, <aggregate> AS b, <aggregate> AS c FROM <source> x GROUP BY 1",
                            "SELECT x.b AS a, x.a AS b, <aggregate> AS c FROM <source> x GROUP BY <grouping>",
                            "SELECT <aggregate> AS a, <aggregate> AS b, <aggregate> AS c FROM <source> x",
                            "SELECT DISTINCT * FROM <source> x",
                            "SELECT x.* FROM <source> x LEFT JOIN (SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY <column> ORDER BY a, b, c) AS n FROM <table>) z WHERE n = 1) y ON <condition>",
                            "SELECT a, (SELECT count(*) FROM t1 y WHERE y.a = x.a) AS b, (SELECT sum(c) FROM t1 y WHERE y.<column> = x.<column>) AS c FROM <source> x WHERE <filter>",
                            "SELECT (SELECT min(a) FROM t2) AS a, (SELECT sum(c) FROM t2) AS b, p.v AS c FROM <source> x, (SELECT <constant> AS v) p WHERE x.<column> >= p.v",
                            "SELECT x.a, x.b, y.c FROM <source> x LEFT JOIN <source> y ON <condition> WHERE y.<column> IS NULL",
                            "WITH w AS (SELECT * FROM <source> x WHERE random() < 2) SELECT <joined> AS a, <joined> AS b, <joined> AS c FROM w x <join> (<reader>) y ON <condition>",
                            "SELECT a, b, (SELECT max(y.c) FROM <source> y WHERE y.<column> = x.<column>) AS c FROM <source> x WHERE <filter>",
                            "SELECT * FROM <source> x <setOperator> SELECT <column>, b, c FROM <source> y",
                            "SELECT a, b, <window> AS c FROM <source> x",
                            "SELECT * FROM <source> x ORDER BY <column> DESC NULLS LAST, a, b, c LIMIT 7 OFFSET <constant>")),
            Map.entry(
                    "table",
                    IntStream.range(0, TABLE_COUNT)
                            .mapToObj(index -> "t" + index)
                            .toList()),
            Map.entry(
                    "reader",
                    List.of(
                            "SELECT * FROM w",
                            "SELECT * FROM w x WHERE <subquery>",
                            "SELECT * FROM w UNION ALL SELECT * FROM <table>",
                            "SELECT <joined> AS a, x.b, y.c FROM w x <join> <table> y ON <condition>",
                            "SELECT <value> AS a, <aggregate> AS b, <aggregate> AS c FROM w x GROUP BY 1")),
            Map.entry("lookup", List.of("y.a = x.a AND y.b <= x.b", "y.<column> = x.a AND x.c < y.b", "y.b < x.b")),
            Map.entry("direction", List.of("ASC", "DESC")),
            Map.entry("extremum", List.of("min", "max")),
            Map.entry("column", List.of("a", "a", "b", "c")),
            Map.entry("constant", List.of("0", "1", "2", "3", "4")),
            Map.entry(
                    "value", List.of("x.<column>", "x.<column>", "x.<column> + 1", "coalesce(x.<column>, <constant>)")),
            Map.entry("joined", List.of("x.<column>", "y.<column>", "y.<column>", "coalesce(y.<column>, x.<column>)")),
            Map.entry(
                    "filter",
                    List.of(
                            "x.<column> IN (<constant>, <constant>, 1.0)",
                            "<value> >= <constant>",
                            "x.a = <constant>",
                            "x.a IS NULL",
                            "x.a IN (1, 2, 3) AND x.b IN (0, 1, 2)",
                            "(x.a = <constant> OR x.<column> = <constant>)",
                            "x.a BETWEEN <constant> AND 4",
                            "x.b <> x.c",
                            "<constant> > 0")),
            Map.entry("join", List.of("JOIN", "JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN")),
            Map.entry(
                    "condition",
                    List.of(
                            "x.<column> = y.<column>",
                            "<value> = y.<column>",
                            "x.a = y.a AND x.b = y.<column>",
                            "x.<column> IS NOT DISTINCT FROM y.<column>",
                            "x.<column> = y.<column> AND x.c < y.c",
                            "x.<column> = y.<column> AND <filter>",
                            "x.a = y.a AND y.a > <constant>",
                            "x.<column> > y.<column> + 2",
                            "(x.<column> = y.<column> OR (x.b = y.<column> AND y.c > 1))",
                            "x.a = y.a AND x.b >= y.b AND (x.b < y.c OR y.c IS NULL)",
                            "x.a = y.a AND x.b <> y.b",
                            "(x.a = y.<column> OR (x.a IS NULL AND y.a IS NULL))",
                            "(x.a > y.a OR (x.a = y.<column> AND x.b > y.b))",
                            "((x.a = y.a AND x.b = 1 AND y.c > 1) OR (x.a = y.a AND x.b > 2 AND y.c < 3))")),
            Map.entry(
                    "subquery",
                    List.of(
                            "EXISTS (SELECT 1 FROM <source> y WHERE <condition>)",
                            "NOT EXISTS (SELECT 1 FROM <source> y WHERE <condition>)",
                            "<value> IN (SELECT <column> FROM <source> y)",
                            "<value> NOT IN (SELECT <column> FROM <source> y WHERE b > <constant>)",
                            "x.a NOT IN (SELECT a FROM <source> y WHERE y.b = x.b)")),
            Map.entry(
                    "aggregate",
                    List.of(
                            "count(*)",
                            "count(<value>)",
                            "sum(<value>)",
                            "max(<value>)",
                            "floor(avg(<value>))",
                            "count(DISTINCT <value>)",
                            "sum(DISTINCT <value>) FILTER (WHERE x.c > 1)",
                            "count(*) FILTER (WHERE x.b < 3)")),
            Map.entry("grouping", List.of("x.a, x.b", "ROLLUP (x.a, x.b)", "x.a, CUBE (x.b)")),
            Map.entry("setOperator", List.of("UNION ALL", "UNION ALL", "UNION", "INTERSECT", "EXCEPT")),
            Map.entry(
                    "window",
                    List.of(
                            "rank() OVER (PARTITION BY <column> ORDER BY b)",
                            "sum(c) OVER (PARTITION BY a, b)",
                            "count(*) OVER (ORDER BY <column>)")));

    private final RandomGenerator random;

    RandomRelations(RandomGenerator random) {
        this.random = random;
    }

    String generateQuery(int maxDepth) {
        return expandText("<query>", maxDepth);
    }

    private String expandText(String text, int depth) {
        return PLACEHOLDER.matcher(text).replaceAll(placeholder -> {
            List<String> alternatives = GRAMMAR.get(placeholder.group(1));
            if (alternatives == null) {
                return expandText(depth == 0 || random.nextInt(3) == 0 ? "<table>" : "(<query>)", depth - 1);
            }
            return expandText(alternatives.get(random.nextInt(alternatives.size())), depth);
        });
    }
}
