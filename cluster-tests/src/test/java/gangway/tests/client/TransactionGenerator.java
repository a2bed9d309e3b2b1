package gangway.tests.client;

import gangway.tests.client.ModelDatabase.Row;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Draws statements on tables with the columns {@code k} and {@code v}, each with its effect on the model. With {@code hasKeys}, {@code k} is the primary key. */
record TransactionGenerator(Random random, boolean hasKeys) {
    static final List<String> TABLE_NAMES = List.of("a", "b", "c");
    static final int KEY_COUNT = 16;

    /**
     * A statement.
     *
     * @param copyData the input of a {@code COPY}, or null
     * @param model applies it, and returns its command tag or, for a query, its value
     */
    record ModelStatement(String sql, String copyData, Function<ModelTransaction, String> model) {
        ModelStatement(String sql, Function<ModelTransaction, String> model) {
            this(sql, null, model);
        }

        boolean isQuery() {
            return sql.startsWith("SELECT");
        }
    }

    static ModelStatement createCommand(String sql, String tag, Consumer<ModelTransaction> effect) {
        return new ModelStatement(sql, model -> {
            effect.accept(model);
            return tag;
        });
    }

    /** Returns statements that leave the same table names as they found. {@code spareName} is unique to the connection. */
    List<ModelStatement> drawSequence(String spareName) {
        List<String> names = new ArrayList<>(TABLE_NAMES);
        Collections.shuffle(names, random);
        String name = names.getFirst();
        String otherName = names.getLast();
        // A copy of a table would lack the key.
        return switch (hasKeys ? 4 + random.nextInt(26) : random.nextInt(30)) {
            case 0 -> List.of(createRename(name, spareName), createCopy(name, spareName), createDrop(spareName));
            case 1 -> List.of(createCopy(spareName, name), createDrop(name), createRename(spareName, name));
            case 2 ->
                List.of(
                        createRename(name, spareName),
                        createRename(otherName, name),
                        createRename(spareName, otherName));
            case 3 -> List.of(createAppend(otherName, name), createTruncation(name));
            case 4, 5 ->
                List.of(
                        createCommand("SAVEPOINT s", "SAVEPOINT", ModelTransaction::createSavepoint),
                        drawStatement(),
                        createCommand("ROLLBACK TO s", "ROLLBACK", ModelTransaction::rollbackToSavepoint));
            default -> List.of(drawStatement());
        };
    }

    ModelStatement drawStatement() {
        String name = TABLE_NAMES.get(random.nextInt(TABLE_NAMES.size()));
        int key = random.nextInt(KEY_COUNT);
        int otherKey = random.nextInt(KEY_COUNT);
        // These keys are few and absent at first, so that concurrent statements insert the same one.
        int mergedKey = random.nextInt(KEY_COUNT - 3, KEY_COUNT);
        int value = random.nextInt(1, 1000);
        Predicate<Row> hasKey = row -> row.key == key;
        UnaryOperator<Row> increment = row -> new Row(row.key, row.value + value, false);
        Consumer<ModelTransaction> insertion = model -> model.insertRows(name, List.of(new Row(key, value, true)));
        int kind = random.nextInt(20);
        if (hasKeys && (kind <= 3 || kind == 8 || (kind >= 10 && kind <= 12))) {
            return drawKeyedStatement(name, key, mergedKey, value);
        }
        return switch (kind) {
            case 0, 1, 2 ->
                createCommand(
                        "INSERT INTO %s (k, v) VALUES (%s, %s)".formatted(name, key, value), "INSERT 0 1", insertion);
            case 3 ->
                new ModelStatement("COPY %s (k, v) FROM STDIN".formatted(name), key + "\t" + value + "\n", model -> {
                    insertion.accept(model);
                    return "COPY 1";
                });
            case 4, 5, 6, 7 ->
                new ModelStatement(
                        "UPDATE %s SET v = v + %s WHERE k = %s".formatted(name, value, key),
                        model -> "UPDATE " + model.changeRows(name, hasKey, increment));
            case 8 ->
                new ModelStatement(
                        "UPDATE %s SET k = %s WHERE k = %s".formatted(name, otherKey, key),
                        model ->
                                "UPDATE " + model.changeRows(name, hasKey, row -> new Row(otherKey, row.value, false)));
            case 9 ->
                new ModelStatement(
                        "DELETE FROM %s WHERE k IN (%s, %s)".formatted(name, key, otherKey),
                        model -> "DELETE " + model.changeRows(name, hasKey.or(row -> row.key == otherKey), _ -> null));
            case 10, 11, 12 ->
                new ModelStatement(
                        "MERGE INTO %s t USING (VALUES (%s, %s)) s (k, v) ON t.k = s.k WHEN MATCHED THEN UPDATE SET v = t.v + s.v WHEN NOT MATCHED THEN INSERT (k, v) VALUES (s.k, s.v)"
                                .formatted(name, mergedKey, value),
                        model -> {
                            int matchCount = model.changeRows(name, row -> row.key == mergedKey, increment);
                            if (matchCount == 0) {
                                model.insertUnmatchedRow(name, new Row(mergedKey, value, true));
                            }
                            return "MERGE " + Math.max(1, matchCount);
                        });
            case 13 -> createTruncation(name);
            case 14 ->
                createCommand(
                        "ALTER TABLE %s ALTER v TYPE bigint USING v + %s".formatted(name, value),
                        "ALTER TABLE",
                        model -> {
                            model.changeExclusively(name, database -> database.alterTable(name, name));
                            model.changeRows(name, _ -> true, increment);
                        });
            case 15 ->
                createCommand(
                        "ALTER TABLE %s ADD c%s text DEFAULT 'x'".formatted(name, random.nextLong(Long.MAX_VALUE)),
                        "ALTER TABLE",
                        model -> model.changeExclusively(name, database -> database.alterTable(name, name)));
            default ->
                new ModelStatement(
                        ModelDatabase.formatQuery(name),
                        model -> model.readTable(name).formatRows(name));
        };
    }

    /** Draws a statement that may add {@code newKey}, and cannot fail with 23505. */
    private ModelStatement drawKeyedStatement(String name, int oldKey, int newKey, int value) {
        String insert = "INSERT INTO %s AS t (k, v) VALUES (%s, %s) ON CONFLICT (k) DO ".formatted(name, newKey, value);
        String absence = "NOT EXISTS (SELECT 1 FROM %s WHERE k = %s)".formatted(name, newKey);
        Function<ModelTransaction, String> insertIfAbsent =
                model -> "INSERT 0 " + model.insertIfAbsent(name, new Row(newKey, value, true));
        return switch (random.nextInt(5)) {
            case 0 ->
                createCommand(
                        insert + "UPDATE SET v = excluded.v",
                        "INSERT 0 1",
                        model -> model.replaceRow(name, new Row(newKey, value, true)));
            case 1 ->
                createCommand(insert + "UPDATE SET v = t.v + excluded.v", "INSERT 0 1", model -> {
                    if (model.changeRows(
                                    name, row -> row.key == newKey, row -> new Row(newKey, row.value + value, false))
                            == 0) {
                        var _ = insertIfAbsent.apply(model);
                    }
                });
            case 2 -> new ModelStatement(insert + "NOTHING", insertIfAbsent);
            case 3 ->
                new ModelStatement(
                        "INSERT INTO %s (k, v) SELECT %s, %s WHERE %s".formatted(name, newKey, value, absence),
                        insertIfAbsent);
            default ->
                new ModelStatement(
                        "UPDATE %s SET k = %s, v = %s WHERE k = %s AND %s"
                                .formatted(name, newKey, value, oldKey, absence),
                        model -> {
                            boolean isMoved = !model.hasKey(name, newKey)
                                    && model.changeRows(name, row -> row.key == oldKey, _ -> null) > 0;
                            return "UPDATE " + (isMoved ? model.insertIfAbsent(name, new Row(newKey, value, true)) : 0);
                        });
        };
    }

    private static ModelStatement createTruncation(String name) {
        return createCommand(
                "TRUNCATE " + name,
                "TRUNCATE TABLE",
                model -> model.changeExclusively(
                        name, database -> database.changeRows(database.getId(name), _ -> true, List.of())));
    }

    private static ModelStatement createRename(String name, String newName) {
        return createCommand(
                "ALTER TABLE %s RENAME TO %s".formatted(name, newName),
                "ALTER TABLE",
                model -> model.changeExclusively(name, database -> database.alterTable(name, newName)));
    }

    private static ModelStatement createDrop(String name) {
        return createCommand(
                "DROP TABLE " + name,
                "DROP TABLE",
                model -> model.changeExclusively(name, database -> database.dropTable(name)));
    }

    private static ModelStatement createCopy(String name, String sourceName) {
        return new ModelStatement("CREATE TABLE %s AS SELECT k, v FROM %s".formatted(name, sourceName), model -> {
            List<Row> rows = copyRows(model, sourceName);
            model.createTable(name, rows);
            return "SELECT " + rows.size();
        });
    }

    private static ModelStatement createAppend(String name, String sourceName) {
        return new ModelStatement("INSERT INTO %s (k, v) SELECT k, v FROM %s".formatted(name, sourceName), model -> {
            List<Row> rows = copyRows(model, sourceName);
            model.insertRows(name, rows);
            return "INSERT 0 " + rows.size();
        });
    }

    private static List<Row> copyRows(ModelTransaction model, String name) {
        return model.readTable(name).getRows(name).stream()
                .map(row -> new Row(row.key, row.value, true))
                .toList();
    }
}
