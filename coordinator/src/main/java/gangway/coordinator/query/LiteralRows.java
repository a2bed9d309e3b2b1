package gangway.coordinator.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import gangway.columnar.Batch;
import gangway.columnar.BatchBuilder;
import gangway.columnar.SqlException;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.coordinator.state.SessionMemory;
import gangway.expression.EvaluationContext;
import gangway.expression.text.TextCodec;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.TableDefinition;
import gangway.sql.syntax.LiteralInsert;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The converted values of a {@link LiteralInsert}. Immutable. */
record LiteralRows(TableDefinition table, List<ColumnDefinition> columns, List<Batch> batches) {
    private static final CharMatcher INTEGER_CHARACTERS =
            CharMatcher.inRange('0', '9').or(CharMatcher.is('-'));

    /** The type names whose cast does nothing that the assignment to a column of that type would not. */
    private static final ImmutableMap<String, TypeKind> KINDS_BY_TYPE_NAME = Maps.uniqueIndex(
            List.of(
                    TypeKind.DATE,
                    TypeKind.TIME,
                    TypeKind.TIMESTAMP,
                    TypeKind.TIMESTAMPTZ,
                    TypeKind.NUMERIC,
                    TypeKind.UUID,
                    TypeKind.BYTEA,
                    TypeKind.JSON,
                    TypeKind.JSONB,
                    TypeKind.TEXT),
            kind -> Ascii.toLowerCase(kind.name()));

    /**
     * Returns null unless each value is valid, and is converted by its column's input function. The analyzer then
     * applies the other conversions, and reports the errors.
     *
     * @param table the target of the analyzed first row
     */
    static @Nullable LiteralRows convertValues(LiteralInsert insert, TableDefinition table, EvaluationContext context) {
        List<ColumnDefinition> columns = insert.columnNames().isEmpty()
                ? table.columns().subList(0, insert.rowWidth())
                : insert.columnNames().stream()
                        .map(name -> table.columns().get(table.findColumnIndex(name)))
                        .toList();
        List<Batch> batches = new ArrayList<>();
        for (List<LiteralInsert.Value> values :
                Lists.partition(insert.values(), Batch.MAX_ROW_COUNT * columns.size())) {
            context.checkpoint();
            Vector[] vectors = new Vector[columns.size()];
            for (int columnIndex = 0; columnIndex < vectors.length; columnIndex++) {
                VectorBuilder builder =
                        new VectorBuilder(columns.get(columnIndex).type());
                TextCodec codec = TextCodec.forType(builder.getType(), context.getSession());
                for (int index = columnIndex; index < values.size(); index += vectors.length) {
                    if (!tryAppendValue(values.get(index), codec, builder)) {
                        return null;
                    }
                }
                vectors[columnIndex] = builder.build();
            }
            batches.add(new Batch(values.size() / vectors.length, vectors));
        }
        return new LiteralRows(table, columns, batches);
    }

    /** Returns the rows of one execution, with all columns of the table. */
    Batch completeRows(EvaluationContext context, SessionMemory memory) {
        ColumnDefaults defaults = new ColumnDefaults(table, columns, context);
        BatchBuilder rows = new BatchBuilder(table.getColumnTypes());
        try (SessionMemory.Allocation allocation = memory.openAllocation()) {
            for (Batch batch : batches) {
                rows.appendBatch(defaults.completeRows(batch));
                allocation.resize(rows.getRetainedBytes());
            }
        }
        return rows.build();
    }

    private static boolean tryAppendValue(LiteralInsert.Value value, TextCodec codec, VectorBuilder builder) {
        if (value.form() == LiteralInsert.Form.NULL) {
            builder.appendNull();
            return true;
        }
        if (!isTextInput(value, builder.getType().kind())) {
            return false;
        }
        try {
            byte[] bytes = value.text().getBytes(UTF_8);
            codec.parseInto(bytes, 0, bytes.length, builder);
            return true;
        } catch (SqlException _) {
            return false;
        }
    }

    /** Returns whether assigning the literal to a column of {@code kind} gives the same value as parsing its text. */
    private static boolean isTextInput(LiteralInsert.Value value, TypeKind kind) {
        return switch (value.form()) {
            case NULL -> false;
            case BOOLEAN -> kind == TypeKind.BOOLEAN;
            case STRING -> value.typeName() == null || KINDS_BY_TYPE_NAME.get(value.typeName()) == kind;
            case NUMBER ->
                switch (kind) {
                    case SMALLINT, INTEGER, BIGINT -> INTEGER_CHARACTERS.matchesAllOf(value.text());
                    case NUMERIC -> true;
                    // A numeric literal has no negative zero.
                    case REAL, DOUBLE -> !value.text().startsWith("-") || Double.parseDouble(value.text()) != 0;
                    default -> false;
                };
        };
    }
}
