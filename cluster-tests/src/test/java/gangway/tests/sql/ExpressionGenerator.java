package gangway.tests.sql;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Generates well-typed expressions whose values do not depend on the plan. */
final class ExpressionGenerator {
    /** In a template, {@code #} and a type's letter stand for an operand, and braces enclose alternatives. */
    private static final Pattern PLACEHOLDER = Pattern.compile("#([a-z])|\\{([^}]*)}");

    private static final String COMPARISON = "{=;=;<>;<;<=;>;>=}";
    /** Templates for any type, whose letter replaces {@code x}. */
    private static final List<String> GENERIC_TEMPLATES = List.of(
            "coalesce(#x, #x)",
            "nullif(#x, #x)",
            "{greatest;least}(#x, #x)",
            "CASE WHEN #b THEN #x ELSE #x END",
            "CASE #i WHEN #i THEN #x WHEN #i THEN #x END");

    private static final List<String> PREDICATE_TEMPLATES = List.of(
            "(#x " + COMPARISON + " #x)",
            "(#x " + COMPARISON + " #x)",
            "(#x = #x)",
            "(#x IS {;NOT} NULL)",
            "(#x IS {;NOT} DISTINCT FROM #x)",
            "(#x {;NOT} IN (#x, #x, #x))",
            "(#x {;NOT} BETWEEN {;;SYMMETRIC} #x AND #x)");

    private final RandomChoices choices;
    private final RandomChoices literalChoices;
    private final QueryGenerator queries;

    ExpressionGenerator(RandomChoices choices, RandomChoices literalChoices, QueryGenerator queries) {
        this.choices = choices;
        this.literalChoices = literalChoices;
        this.queries = queries;
    }

    private static List<String> getTemplates(ValueType type) {
        return switch (type) {
            case INTEGER ->
                List.of(
                        "(#i {+;-;*} #i)",
                        "(#i {/;%} nullif(#i, 0))",
                        "abs(#i)",
                        "(- #i)",
                        "length(#t)",
                        "CAST(#n AS {integer;bigint})",
                        "CAST(#f AS integer)",
                        "CAST(#b AS integer)",
                        "((#d - #d) % 50)",
                        "position(#t IN #t)");
            case NUMERIC ->
                List.of(
                        "(#n {+;-;*} #n)",
                        "(#n {+;*} #i)",
                        "round(#n / nullif(#n, 0), 3)",
                        "{abs;ceil;floor;sign;round;trunc}(#n)",
                        "{round;trunc}(#n, 1)",
                        "CAST(#i AS numeric)",
                        "CAST(#n AS numeric(20,1))",
                        "extract({month;day;dow;quarter;week} FROM #d)",
                        "extract({hour;second;day} FROM #s)",
                        "coalesce(#n, #i)");
            case FLOAT -> List.of("(#f {+;-} #f)", "(#f * #i)", "{abs;floor;ceil;round}(#f)", "CAST(#i AS float8)");
            case TEXT ->
                List.of(
                        "(#t || #t)",
                        "{upper;lower;reverse;trim}(#t)",
                        "substring(#t FROM 2)",
                        "{left;right}(#t, 1)",
                        "replace(#t, #t, #t)",
                        "CAST(#i AS text)",
                        "concat(#t, #i, #d)",
                        "CAST(#s AS text)");
            case DATE -> List.of("(#d {+;-} CAST(#i % 40 AS integer))", "CAST(#s AS date)");
            case TIMESTAMP ->
                List.of(
                        "(#s {+;-} INTERVAL '1 {month;day;hour}')",
                        "(#d + INTERVAL '1' {year;month})",
                        "date_trunc('{month;day;week;year}', #s)",
                        "CAST(#d AS timestamp)");
            case BOOLEAN ->
                List.of(
                        "(#b AND #b)",
                        "(#b OR #b)",
                        "(#b OR #b)",
                        "(NOT #b)",
                        "(#i = {1;2;2.0})",
                        "(#i IN ('1', 2, 2.5))",
                        "(#t >= 'a')",
                        "(#d < '2024-02-01')",
                        "(#b IS {;NOT} {TRUE;FALSE})",
                        "(#t {;NOT} {LIKE;ILIKE} '{a%;%b%;_;%c}')",
                        "(#i " + COMPARISON + " #n)",
                        "(#f " + COMPARISON + " #i)",
                        "(#d " + COMPARISON + " #s)",
                        "((#i, #t) " + COMPARISON + " (#i, #t))",
                        "(#i " + COMPARISON + " {ANY;ALL} (ARRAY[#i, #i]))");
        };
    }

    /** {@code @} marks the position of the {@code FILTER} and {@code OVER} clauses. */
    private static List<String> getAggregateTemplates(ValueType type) {
        return switch (type) {
            case INTEGER ->
                List.of("count(*)@", "count(~#i)@", "count(~#t)@", "CAST(sum(~#i)@ AS bigint)", "{min;max}(#i)@");
            case NUMERIC ->
                List.of(
                        "sum(~#n)@",
                        "{min;max}(#n)@",
                        "round(avg(~#i)@, 4)",
                        "round({avg;var_pop;stddev_samp}(~#n)@, 4)");
            case FLOAT -> List.of("{sum;min;max}(~#f)@");
            case TEXT -> List.of("{min;max}(#t)@");
            case DATE -> List.of("{min;max}(#d)@");
            case TIMESTAMP -> List.of("{min;max}(#s)@");
            case BOOLEAN -> List.of("{bool_and;bool_or}(#b)@");
        };
    }

    String generateExpression(ValueType type, List<TypedSql> columns, int depth) {
        if (depth <= 0 || choices.drawBoolean(type == ValueType.BOOLEAN ? 8 : 45)) {
            return generateLeaf(type, columns);
        }
        if (choices.drawBoolean(type == ValueType.BOOLEAN ? 25 : 12) && queries.reserveQuery()) {
            return type == ValueType.BOOLEAN
                    ? generateSubqueryTest(columns)
                    : "(" + queries.generateScalarQuery(type, columns) + ")";
        }
        if (type == ValueType.BOOLEAN && choices.drawBoolean(50)) {
            return expandTemplate(choices.pickOne(PREDICATE_TEMPLATES), choices.pickType(), columns, depth - 1);
        }
        return expandTemplate(
                choices.pickOne(choices.drawBoolean(25) ? GENERIC_TEMPLATES : getTemplates(type)),
                type,
                columns,
                depth - 1);
    }

    /** Generates an aggregate. {@code over} is the empty string or an {@code OVER} clause. */
    String generateAggregate(ValueType type, List<TypedSql> columns, String over) {
        if (over.isEmpty() && choices.drawBoolean(10)) {
            String value = generateColumn(type, columns);
            return type == ValueType.TEXT
                    ? "string_agg(%s %s, ',' ORDER BY %s DESC)".formatted(choices.pickOne("", "DISTINCT"), value, value)
                    : "%s WITHIN GROUP (ORDER BY %s %s)"
                            .formatted(
                                    choices.pickOne("mode()", "percentile_disc(0.5)", "percentile_disc(0.2)"),
                                    value,
                                    choices.pickOne("", "DESC"));
        }
        String filter = choices.drawBoolean(15)
                ? " FILTER (WHERE " + generateExpression(ValueType.BOOLEAN, columns, 1) + ")"
                : "";
        String template = choices.pickOne(getAggregateTemplates(type))
                .replace("~", over.isEmpty() && choices.drawBoolean(30) ? "DISTINCT " : "");
        return expandTemplate(template, type, columns, 1).replace("@", filter + over);
    }

    /** Returns one of the columns of {@code type}, or a literal if there is none. */
    String generateColumn(ValueType type, List<TypedSql> columns) {
        List<TypedSql> candidates =
                columns.stream().filter(column -> column.type() == type).toList();
        return candidates.isEmpty()
                ? type.drawLiteral(literalChoices)
                : choices.pickOne(candidates).sql();
    }

    String expandTemplate(String template, ValueType genericType, List<TypedSql> columns, int depth) {
        return PLACEHOLDER.matcher(template).replaceAll(match -> {
            if (match.group(1) == null) {
                return choices.pickOne(Splitter.on(';').splitToList(match.group(2)));
            }
            ValueType type = match.group(1).equals("x")
                    ? genericType
                    : ValueType.fromPlaceholder(match.group(1).charAt(0));
            return Matcher.quoteReplacement(generateExpression(type, columns, depth));
        });
    }

    private String generateLeaf(ValueType type, List<TypedSql> columns) {
        if (choices.drawBoolean(70)) {
            return generateColumn(type, columns);
        }
        return choices.drawBoolean(8) ? type.formatNull() : type.drawLiteral(literalChoices);
    }

    private String generateSubqueryTest(List<TypedSql> columns) {
        ValueType type = choices.pickType();
        if (choices.drawBoolean(10)) {
            return "(%s (%s))"
                    .formatted(
                            expandTemplate("(#x, #i) {;NOT} IN", type, columns, 0),
                            queries.generateQuery(List.of(type, ValueType.INTEGER), columns));
        }
        String test = choices.pickOne(
                "{;NOT} EXISTS", "{;NOT} EXISTS", "#x {;NOT} IN", "#x {;NOT} IN", "#x " + COMPARISON + " {ANY;ALL}");
        ValueType resultType = type == ValueType.INTEGER && choices.drawBoolean(15) ? ValueType.NUMERIC : type;
        return "(%s (%s))"
                .formatted(expandTemplate(test, type, columns, 1), queries.generateQuery(List.of(resultType), columns));
    }
}
