package gangway.tests.sql;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates one query over {@link RandomTables} whose result does not depend on the plan. Queries with the same
 * {@code structureSeed} differ only in their literals, which exercises the plan cache.
 */
final class QueryGenerator {
    record GeneratedQuery(String sql, boolean isOrdered) {}

    private record Source(String sql, List<TypedSql> columns) {}

    private final RandomChoices choices;
    private final ExpressionGenerator expressions;
    private List<ValueType> commonTableTypes = List.of();
    private int remainingQueryCount;
    private int aliasCount;

    QueryGenerator(long structureSeed, long literalSeed) {
        choices = new RandomChoices(structureSeed);
        expressions = new ExpressionGenerator(choices, new RandomChoices(~literalSeed), this);
        remainingQueryCount = choices.drawInteger(0, 5);
    }

    GeneratedQuery generateStatement() {
        String with = "";
        if (choices.drawBoolean(10)) {
            List<ValueType> types = drawTypes();
            with = "WITH w AS (" + generateQuery(types, List.of()) + ") ";
            commonTableTypes = types;
        }
        List<ValueType> types = drawTypes();
        boolean isOrdered = choices.drawBoolean(40);
        return new GeneratedQuery(
                with + generateBody(types, List.of()) + (isOrdered ? generateOrderAndLimit(types.size()) : ""),
                isOrdered);
    }

    /** Returns whether the statement has room for another subquery. */
    boolean reserveQuery() {
        return remainingQueryCount-- > 0;
    }

    String generateQuery(List<ValueType> types, List<TypedSql> outer) {
        return generateBody(types, outer) + (choices.drawBoolean(15) ? generateOrderAndLimit(types.size()) : "");
    }

    String generateScalarQuery(ValueType type, List<TypedSql> outer) {
        if (choices.drawBoolean(30)) {
            return generateBody(List.of(type), outer) + " ORDER BY 1" + drawDirection() + " LIMIT 1";
        }
        Source source = generateFilteredSource(outer);
        return "SELECT " + expressions.generateAggregate(type, source.columns, "") + source.sql;
    }

    private List<ValueType> drawTypes() {
        return choices.drawList(1, 4, choices::pickType);
    }

    private String drawDirection() {
        return choices.pickOne("", "", " DESC", " NULLS FIRST", " DESC NULLS LAST");
    }

    private String generateOrderAndLimit(int columnCount) {
        return IntStream.rangeClosed(1, columnCount)
                        .mapToObj(ordinal -> ordinal + drawDirection())
                        .collect(Collectors.joining(", ", " ORDER BY ", ""))
                + choices.pickOne(
                        "", " LIMIT 1", " LIMIT 5", " LIMIT 3 OFFSET 2", " OFFSET 1", " FETCH FIRST 2 ROWS WITH TIES");
    }

    private String generateBody(List<ValueType> types, List<TypedSql> outer) {
        if (choices.drawBoolean(12) && reserveQuery()) {
            return "(%s) %s %s (%s)"
                    .formatted(
                            generateQuery(types, outer),
                            choices.pickOne("UNION", "UNION", "INTERSECT", "EXCEPT"),
                            choices.pickOne("", "ALL"),
                            generateQuery(types, outer));
        }
        Source source = generateFilteredSource(outer);
        if (choices.drawBoolean(35)) {
            return generateAggregation(types, source);
        }
        if (choices.drawBoolean(5)) {
            String key = choices.pickOne(source.columns).sql();
            String items = types.stream()
                    .map(type -> expressions.generateColumn(type, source.columns))
                    .collect(Collectors.joining(", "));
            String query = "SELECT DISTINCT ON (%s) %s%s ORDER BY %s, %s"
                    .formatted(key, items, source.sql, key, TypedSql.joinSql(source.columns));
            return "SELECT * FROM " + createDerivedSource("(" + query + ")", "a" + aliasCount++, types).sql;
        }
        List<TypedSql> visible = choices.drawBoolean(20) ? concatenate(source.columns, outer) : source.columns;
        return generateSelectList(types, visible) + source.sql;
    }

    private String generateSelectList(List<ValueType> types, List<TypedSql> columns) {
        StringJoiner items = new StringJoiner(", ", choices.drawBoolean(12) ? "SELECT DISTINCT " : "SELECT ", "");
        for (int index = 0; index < types.size(); index++) {
            ValueType type = types.get(index);
            items.add((choices.drawBoolean(10)
                            ? generateWindowCall(type, columns, index == 0)
                            : expressions.generateExpression(type, columns, 2))
                    + " AS c" + index);
        }
        return items.toString();
    }

    private String generateAggregation(List<ValueType> types, Source source) {
        List<TypedSql> keys = choices.drawList(0, 3, () -> {
            TypedSql column = choices.pickOne(source.columns);
            return choices.drawBoolean(80)
                    ? column
                    : new TypedSql(
                            "coalesce(%s, %s)"
                                    .formatted(
                                            column.sql(),
                                            expressions.generateExpression(column.type(), source.columns, 0)),
                            column.type());
        });
        List<TypedSql> results = new ArrayList<>(keys);
        types.forEach(type -> results.add(new TypedSql(expressions.generateAggregate(type, source.columns, ""), type)));
        String groupBy = keys.isEmpty() ? "()" : TypedSql.joinSql(keys);
        if (!keys.isEmpty() && choices.drawBoolean(20)) {
            results.add(new TypedSql("grouping(" + groupBy + ")", ValueType.INTEGER));
            groupBy = choices.pickOne("ROLLUP", "CUBE", "GROUPING SETS") + " (" + groupBy + ")";
        }
        String having = choices.drawBoolean(25)
                ? " HAVING " + expressions.generateExpression(ValueType.BOOLEAN, results, 1)
                : "";
        return generateSelectList(types, results) + source.sql + " GROUP BY " + groupBy + having;
    }

    /** A function that depends on row positions orders by every column, and a select list has at most one. */
    private String generateWindowCall(ValueType type, List<TypedSql> columns, boolean mayUsePositions) {
        String partition = choices.drawBoolean(60)
                ? "PARTITION BY " + choices.pickOne(columns).sql()
                : "";
        boolean usesPositions = mayUsePositions && choices.drawBoolean(70);
        TypedSql key = choices.pickOne(columns);
        String order =
                " ORDER BY " + key.sql() + drawDirection() + (usesPositions ? ", " + TypedSql.joinSql(columns) : "");
        String mode = usesPositions
                ? "ROWS"
                : Set.of(ValueType.INTEGER, ValueType.NUMERIC, ValueType.FLOAT).contains(key.type())
                        ? "RANGE"
                        : "GROUPS";
        String bounds = choices.pickOne(
                "{UNBOUNDED;2;1} PRECEDING AND {1 PRECEDING;CURRENT ROW;1 FOLLOWING}",
                "{CURRENT ROW;1 FOLLOWING} AND {2;UNBOUNDED} FOLLOWING");
        String frame = choices.drawBoolean(50)
                ? ""
                : expressions.expandTemplate(
                        " " + mode + " BETWEEN " + bounds + " {;;;EXCLUDE CURRENT ROW;EXCLUDE GROUP;EXCLUDE TIES}",
                        type,
                        columns,
                        0);
        String over = " OVER (" + partition + (usesPositions || choices.drawBoolean(75) ? order + frame : "") + ")";
        if (type == ValueType.INTEGER && choices.drawBoolean(40)) {
            return (usesPositions
                            ? choices.pickOne("row_number()", "ntile(3)")
                            : choices.pickOne("rank()", "dense_rank()"))
                    + over;
        }
        if (usesPositions && choices.drawBoolean(50)) {
            if (over.contains("ROWS") && (over.contains("BETWEEN 1 FOLLOWING") || over.contains("AND 1 PRECEDING"))) {
                // The two are equivalent in a frame without the current row, where PostgreSQL 18 misplaces the
                // value functions' rows under EXCLUDE TIES. Gangway refuses that case.
                over = over.replace("EXCLUDE TIES", "EXCLUDE GROUP");
            }
            return expressions.expandTemplate(
                            choices.pickOne(
                                    "{lag;lead;first_value;last_value}(#x)",
                                    "{lag;lead}(#x, 2, #x)",
                                    "nth_value(#x, 2)"),
                            type,
                            columns,
                            0)
                    + over;
        }
        return expressions.generateAggregate(type, columns, over);
    }

    private Source generateFilteredSource(List<TypedSql> outer) {
        Source source = generateJoinTree(
                choices.pickOne(outer.isEmpty() ? List.of(1, 1, 2, 2, 2, 3, 4) : List.of(1, 1, 1, 2)),
                outer,
                List.of());
        List<String> conjuncts = new ArrayList<>();
        if (choices.drawBoolean(10)) {
            Source other = generateTable(outer, source.columns);
            conjuncts.add(generateJoinCondition(source.columns, other.columns));
            source = new Source(source.sql + ", " + other.sql, concatenate(source.columns, other.columns));
        }
        if (!outer.isEmpty() && choices.drawBoolean(60)) {
            conjuncts.add(generateJoinCondition(source.columns, outer));
        }
        if (choices.drawBoolean(55)) {
            conjuncts.add(expressions.generateExpression(
                    ValueType.BOOLEAN,
                    choices.drawBoolean(40) ? concatenate(source.columns, outer) : source.columns,
                    2));
        }
        return new Source(
                " FROM " + source.sql + (conjuncts.isEmpty() ? "" : " WHERE " + String.join(" AND ", conjuncts)),
                source.columns);
    }

    private Source generateJoinTree(int tableCount, List<TypedSql> outer, List<TypedSql> lateral) {
        if (tableCount == 1) {
            return generateTable(outer, lateral);
        }
        String kind = choices.pickOne("INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL");
        int leftCount = choices.drawInteger(1, tableCount - 1);
        Source left = generateJoinTree(leftCount, outer, List.of());
        Source right = generateJoinTree(
                tableCount - leftCount, outer, kind.equals("INNER") || kind.equals("LEFT") ? left.columns : List.of());
        List<TypedSql> columns = concatenate(left.columns, right.columns);
        String condition = kind.equals("FULL")
                ? generateComparison("=", left.columns, right.columns)
                : generateJoinCondition(left.columns, right.columns);
        if (choices.drawBoolean(25)) {
            condition += " AND " + expressions.generateExpression(ValueType.BOOLEAN, concatenate(columns, outer), 1);
        }
        return new Source("(%s %s JOIN %s ON %s)".formatted(left.sql, kind, right.sql, condition), columns);
    }

    private String generateJoinCondition(List<TypedSql> left, List<TypedSql> right) {
        return generateComparison(
                choices.drawBoolean(80) ? "=" : choices.pickOne("<", ">=", "<>", "IS NOT DISTINCT FROM"), left, right);
    }

    /** Favors the first columns, which are often the distribution keys. */
    private String generateComparison(String operator, List<TypedSql> left, List<TypedSql> right) {
        if (choices.drawBoolean(35)
                && left.getFirst().type() == right.getFirst().type()) {
            return left.getFirst().sql() + " " + operator + " "
                    + right.getFirst().sql();
        }
        TypedSql column = choices.pickOne(right);
        boolean mixesTypes =
                (column.type() == ValueType.NUMERIC || column.type() == ValueType.FLOAT) && choices.drawBoolean(40);
        return expressions.generateColumn(mixesTypes ? ValueType.INTEGER : column.type(), left) + " " + operator + " "
                + column.sql();
    }

    private Source generateTable(List<TypedSql> outer, List<TypedSql> lateral) {
        String alias = "a" + aliasCount++;
        if (!commonTableTypes.isEmpty() && choices.drawBoolean(50)) {
            return createDerivedSource("w", alias, commonTableTypes);
        }
        if (choices.drawBoolean(20) && reserveQuery()) {
            List<ValueType> types = drawTypes();
            boolean isLateral = !lateral.isEmpty() && choices.drawBoolean(50);
            return createDerivedSource(
                    (isLateral ? "LATERAL (" : "(")
                            + generateQuery(types, isLateral ? concatenate(lateral, outer) : outer) + ")",
                    alias,
                    types);
        }
        if (choices.drawBoolean(5)) {
            String template = choices.pickOne(
                    "LATERAL (VALUES (#i), (#i), (#i))", "generate_series(0, #i % 4)", "unnest(ARRAY[#i, #i])");
            return createDerivedSource(
                    expressions.expandTemplate(template, ValueType.INTEGER, concatenate(lateral, outer), 0),
                    alias,
                    List.of(ValueType.INTEGER));
        }
        if (choices.drawBoolean(4)) {
            String join = "(%s x %s JOIN %s y USING (%s))"
                    .formatted(
                            RandomTables.pickTable(choices),
                            choices.pickOne("INNER", "LEFT", "RIGHT", "FULL"),
                            RandomTables.pickTable(choices),
                            choices.pickOne("k", "k, j"));
            return createDerivedSource(join, alias, Collections.nCopies(3, ValueType.INTEGER));
        }
        return new Source(RandomTables.pickTable(choices) + " " + alias, RandomTables.listColumns(alias));
    }

    private static Source createDerivedSource(String sql, String alias, List<ValueType> types) {
        String names =
                IntStream.range(0, types.size()).mapToObj(index -> "c" + index).collect(Collectors.joining(", "));
        return new Source(
                "%s %s(%s)".formatted(sql, alias, names),
                IntStream.range(0, types.size())
                        .mapToObj(index -> new TypedSql(alias + ".c" + index, types.get(index)))
                        .toList());
    }

    private static List<TypedSql> concatenate(List<TypedSql> first, List<TypedSql> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
