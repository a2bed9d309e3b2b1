package gangway.benchmark.tpc;

import static java.util.stream.Collectors.joining;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** One query, in SQL that PostgreSQL and DuckDB both accept. */
public record TpcQuery(String name, String sql) {
    private static final Pattern LIMIT = Pattern.compile("(?i)(\\s+limit\\s+\\d+)?\\s*$");
    private static final Pattern ORDER_TOKEN = Pattern.compile("(?i)'[^']*'|[()]|\\border\\s+by\\b");

    /** Appends all output columns to the sort keys, so that ties leave neither the order nor a limit ambiguous. */
    TpcQuery withTotalOrder(int columnCount) {
        int limitOffset = LIMIT.matcher(sql).results().findFirst().orElseThrow().start();
        String ordinals = IntStream.rangeClosed(1, columnCount)
                .mapToObj(Integer::toString)
                .collect(joining(", "));
        return new TpcQuery(
                name,
                sql.substring(0, limitOffset)
                        + (hasOrder() ? ", " : "\nORDER BY ")
                        + ordinals
                        + sql.substring(limitOffset));
    }

    private boolean hasOrder() {
        int depth = 0;
        for (Matcher token = ORDER_TOKEN.matcher(sql); token.find(); ) {
            char first = token.group().charAt(0);
            if (first == '(' || first == ')') {
                depth += first == '(' ? 1 : -1;
            } else if (first != '\'' && depth == 0) {
                return true;
            }
        }
        return false;
    }
}
