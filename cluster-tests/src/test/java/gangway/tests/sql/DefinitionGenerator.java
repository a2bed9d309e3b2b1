package gangway.tests.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Generates a sequence of DDL statements, writes and setting changes. Each statement is drawn for the relations that
 * exist at that point, and some are invalid on purpose.
 */
final class DefinitionGenerator {
    record Column(String name, String type) {}

    record Relation(String name, boolean isView, List<Column> columns) {}

    /** Types that are assignable to each other, with literals and with expressions in which {@code #} is an operand. */
    private record Family(List<String> types, List<String> literals, List<String> templates) {}

    private static final List<Family> FAMILIES = List.of(
            new Family(
                    List.of(
                            "integer",
                            "smallint",
                            "bigint",
                            "numeric",
                            "numeric(12,2)",
                            "numeric(8,0)",
                            "numeric(30,4)"),
                    List.of("0", "1", "2", "7", "(-3)", "1000", "2.5", "0.125", "(-1.50)", "'4'"),
                    List.of("(# + #)", "(# * 1.5)", "(# / 100.0)", "round(#, 1)", "(- #)", "abs(#)", "(# % 3)")),
            new Family(
                    List.of("text", "character varying", "character varying(6)", "character(4)"),
                    List.of("''", "'a'", "'ab '", "'7'", "'12.50'", "'é'", "'2024-02-01'"),
                    List.of("(# || 'x')", "upper(#)", "left(#, 2)")),
            new Family(
                    List.of("date", "timestamp without time zone", "timestamp with time zone"),
                    List.of("'2024-02-01'", "'2024-01-31 20:00'", "'2024-01-31 23:30+00'", "'2024-03-10 02:30'"),
                    List.of("(# + INTERVAL '1 day')", "date_trunc('day', #)")));

    /** Few names, so that a new relation or column often takes a name that a view once used. */
    private static final List<String> RELATION_NAMES = List.of("r1", "r2", "r3", "r4", "r5", "r6", "r7");

    private static final List<String> COLUMN_NAMES = List.of("a", "b", "c", "d", "e", "f");

    private final RandomChoices choices;
    private List<Relation> relations = List.of();

    DefinitionGenerator(long seed) {
        choices = new RandomChoices(seed);
    }

    List<String> generateStep(List<Relation> currentRelations) {
        relations = currentRelations;
        List<Relation> tables =
                relations.stream().filter(relation -> !relation.isView).toList();
        if (tables.isEmpty()) {
            return generateTable();
        }
        Relation table = choices.pickOne(tables);
        Relation relation = choices.pickOne(relations);
        String kind = relation.isView ? "VIEW" : "TABLE";
        return switch (choices.drawInteger(0, 19)) {
            case 0 -> generateTable();
            case 1, 2 -> List.of("CREATE TABLE %s AS %s".formatted(drawRelationName(), generateQuery()));
            case 3 ->
                List.of("CREATE TABLE %s (LIKE %s INCLUDING DEFAULTS)".formatted(drawRelationName(), relation.name));
            case 4, 5, 6 -> List.of("CREATE VIEW %s AS %s".formatted(drawRelationName(), generateQuery()));
            case 7, 8, 9, 10 ->
                List.of("ALTER TABLE %s %s".formatted(table.name, drawList(3, () -> generateAction(table))));
            case 11 ->
                List.of("ALTER %s %s RENAME %s TO %s"
                        .formatted(kind, relation.name, pickColumn(relation).name, choices.pickOne(COLUMN_NAMES)));
            case 12 -> List.of("ALTER %s %s RENAME TO %s".formatted(kind, relation.name, drawRelationName()));
            case 13 -> List.of("DROP %s %s %s".formatted(kind, relation.name, choices.pickOne("", "CASCADE")));
            case 14 -> List.of(generateSetting());
            case 15 ->
                List.of(
                        "PREPARE report AS " + generateQuery(),
                        generateSetting(),
                        "EXECUTE report",
                        "DEALLOCATE report");
            case 16 -> {
                Column column = pickColumn(table);
                String value = choices.drawBoolean(30) ? "DEFAULT" : generateExpression(table, column, 1);
                yield List.of("UPDATE %s SET %s = %s WHERE %s"
                        .formatted(table.name, column.name, value, generateCondition(table)));
            }
            case 17 -> List.of("DELETE FROM %s WHERE %s".formatted(table.name, generateCondition(table)));
            default -> List.of(generateInsert(table));
        };
    }

    private List<String> generateTable() {
        List<Column> columns = COLUMN_NAMES.stream()
                .limit(choices.drawInteger(2, 5))
                .map(name -> new Column(name, drawType()))
                .toList();
        Relation table = new Relation(drawRelationName(), false, columns);
        String definitions =
                columns.stream().map(this::generateColumnDefinition).collect(Collectors.joining(", "));
        String sql = "CREATE TABLE %s (%s)".formatted(table.name, definitions);
        return relations.size() == RELATION_NAMES.size()
                ? List.of(sql)
                : List.of(sql, generateInsert(table), generateInsert(table));
    }

    private String generateColumnDefinition(Column column) {
        return column.name + " " + column.type + (choices.drawBoolean(50) ? " DEFAULT " + drawDefault(column) : "");
    }

    private String generateInsert(Relation table) {
        Supplier<String> row = () -> table.columns.stream()
                .map(column -> choices.drawBoolean(30) ? "DEFAULT" : drawLiteral(column))
                .collect(Collectors.joining(", ", "(", ")"));
        return "INSERT INTO %s VALUES %s".formatted(table.name, drawList(3, row));
    }

    private String generateSetting() {
        return "SET TimeZone = '%s'".formatted(choices.pickOne("UTC", "Asia/Tokyo", "America/New_York"));
    }

    private String generateAction(Relation table) {
        Column column = pickColumn(table);
        Column source = pickColumn(table);
        String alter = "ALTER " + column.name;
        return switch (choices.drawInteger(0, 7)) {
            case 0, 1 -> "ADD " + generateColumnDefinition(new Column(choices.pickOne(COLUMN_NAMES), drawType()));
            case 2 -> "DROP %s %s".formatted(column.name, choices.pickOne("", "", "CASCADE"));
            case 3 -> alter + " TYPE " + (choices.drawBoolean(80) ? drawSimilarType(column) : drawType());
            case 4, 5 ->
                alter + " TYPE %s USING %s".formatted(drawSimilarType(source), generateExpression(table, source, 1));
            case 6 -> alter + " SET DEFAULT " + drawDefault(column);
            default -> alter + choices.pickOne(" DROP DEFAULT", " SET NOT NULL", " DROP NOT NULL");
        };
    }

    private String generateQuery() {
        Relation source = choices.pickOne(relations);
        Column column = pickColumn(source);
        String from = " FROM " + source.name + (choices.drawBoolean(60) ? " WHERE " + generateCondition(source) : "");
        return switch (choices.drawInteger(0, 9)) {
            case 0 -> "SELECT *" + from;
            case 1 -> "SELECT row_to_json(%s)::text AS a%s".formatted(source.name, from);
            case 2 ->
                "SELECT %s AS a%s UNION ALL SELECT %s%s"
                        .formatted(column.name, from, generateOperand(source, column), from);
            case 3 -> "SELECT %s AS a, count(*) AS b%s GROUP BY 1 HAVING count(*) = 1".formatted(column.name, from);
            case 4 ->
                "SELECT %1$s FROM %2$s x %3$s JOIN %4$s y USING (%1$s)"
                        .formatted(
                                column.name,
                                source.name,
                                choices.pickOne("", "LEFT", "FULL"),
                                choices.pickOne(relations).name);
            case 5 -> "SELECT y AS a FROM %s t (x, y)".formatted(source.name);
            case 6 -> "SELECT %s FROM (SELECT *%s) q".formatted(column.name, from);
            default ->
                COLUMN_NAMES.stream()
                        .limit(choices.drawInteger(1, 3))
                        .map(name -> generateExpression(source, pickColumn(source), 2) + " AS " + name)
                        .collect(Collectors.joining(", ", "SELECT ", from));
        };
    }

    private String generateCondition(Relation relation) {
        Column column = pickColumn(relation);
        // The inner name refers to the outer relation if the inner one has no such column.
        return choices.drawBoolean(25)
                ? "%1$s IN (SELECT %1$s FROM %2$s i)".formatted(column.name, choices.pickOne(relations).name)
                : column.name + choices.pickOne(" < ", " >= ", " <> ") + drawLiteral(column);
    }

    private String generateExpression(Relation relation, Column column, int depth) {
        if (depth == 0 || choices.drawBoolean(25)) {
            return column.name;
        }
        String operand = generateExpression(relation, column, depth - 1);
        return switch (choices.drawInteger(0, 4)) {
            case 0 -> "CAST(%s AS %s)".formatted(operand, drawSimilarType(column));
            case 1 ->
                "%s(%s, %s)"
                        .formatted(
                                choices.pickOne("coalesce", "nullif", "greatest"),
                                operand,
                                generateOperand(relation, column));
            case 2 ->
                "CASE WHEN %s IS NULL THEN %s ELSE %s END"
                        .formatted(pickColumn(relation).name, generateOperand(relation, column), operand);
            default -> choices.pickOne(getFamily(column).templates).replace("#", operand);
        };
    }

    /** Returns a literal or a column of the family of {@code column}. */
    private String generateOperand(Relation relation, Column column) {
        List<Column> similarColumns = relation.columns.stream()
                .filter(other -> getFamily(other).equals(getFamily(column)))
                .toList();
        return choices.drawBoolean(50) ? drawLiteral(column) : choices.pickOne(similarColumns).name;
    }

    private String drawRelationName() {
        List<String> unusedNames = new ArrayList<>(RELATION_NAMES);
        relations.forEach(relation -> unusedNames.remove(relation.name));
        return choices.pickOne(unusedNames.isEmpty() ? RELATION_NAMES : unusedNames);
    }

    private Column pickColumn(Relation relation) {
        return choices.pickOne(relation.columns);
    }

    private String drawType() {
        return choices.pickOne(choices.pickOne(FAMILIES).types);
    }

    private String drawSimilarType(Column column) {
        return choices.pickOne(getFamily(column).types);
    }

    private String drawLiteral(Column column) {
        return choices.drawBoolean(10) ? "NULL" : choices.pickOne(getFamily(column).literals);
    }

    /** Never NULL: PostgreSQL refuses some type changes because of {@code DEFAULT NULL}, and Gangway does not. */
    private String drawDefault(Column column) {
        return choices.pickOne(getFamily(column).literals);
    }

    private String drawList(int maxSize, Supplier<String> generator) {
        return String.join(", ", choices.drawList(1, maxSize, generator));
    }

    private static Family getFamily(Column column) {
        String typeName = column.type.replace("bpchar", "character").replaceAll("\\(.*", "");
        return FAMILIES.stream()
                .filter(family -> family.types.stream().anyMatch(type -> type.startsWith(typeName)))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no family has the type " + column.type));
    }
}
