package gangway.sql.analysis;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import gangway.expression.Expression;
import gangway.plan.catalog.BoundPastTable;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.PastTable;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.ViewDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One read of a past table, directly or as the result of a {@code SETOF table} function. It has the past or the present columns.
 *
 * @param present the relation that has {@code name} now
 * @param reader the view or function that receives the columns, or null for the statement
 */
record PastRead(
        QualifiedName name,
        BoundPastTable past,
        Relation present,
        @Nullable ViewDefinition reader) {
    PastRead withReader(@Nullable ViewDefinition newReader) {
        return new PastRead(name, past, present, newReader);
    }

    List<String> listPastNames() {
        return Lists.transform(past.definition().columns(), ColumnDefinition::name);
    }

    List<String> listPresentNames() {
        return Lists.transform(present.columns(), ColumnDefinition::name);
    }

    /** Returns the past and the present names of the past columns whose index has changed, or that were dropped. */
    Set<String> findMovedNames() {
        Set<String> names = new HashSet<>();
        List<ColumnDefinition> pastColumns = past.definition().columns();
        for (int index = 0; index < pastColumns.size(); index++) {
            ColumnDefinition column =
                    index < present.columns().size() ? present.columns().get(index) : null;
            if (column == null || !pastColumns.get(index).equals(past.findColumn(column))) {
                names.add(pastColumns.get(index).name());
                if (column != null) {
                    names.add(column.name());
                }
            }
        }
        return names;
    }

    boolean isWrittenForPast(AnalysisContext context) {
        return reader != null && requireNonNull(context.pastRelations).isWrittenFor(reader, name, past.table());
    }

    /** The result of {@code SETOF table} follows renamed and added columns, so its body needs the past ones only if some have moved. */
    boolean showsPastColumns(AnalysisContext context) {
        return reader != null
                && (StoredFunctions.findResultRelation(reader, context.relations) == null
                        || !findMovedNames().isEmpty())
                && isWrittenForPast(context);
    }

    /** Returns the fields of the asterisk, followed by hidden fields for the other names. */
    List<Field> combineFields(
            AnalysisContext context, List<Field> pastFields, List<Field> presentFields, boolean showsPresent) {
        List<Field> fields = new ArrayList<>(showsPresent ? presentFields : pastFields);
        Set<String> names = new HashSet<>(Lists.transform(fields, Field::name));
        if (!showsPresent) {
            listPresentNames().stream()
                    .filter(columnName -> !names.contains(columnName))
                    .forEach(context.laterColumnNames::add);
        }
        for (Field field : showsPresent ? pastFields : presentFields) {
            if (names.add(field.name())) {
                fields.add(new Field(field.name(), field.value(), /* isHidden= */ true));
            }
        }
        return fields;
    }

    /** Returns a stand-in for each present column that means no past one. */
    List<ColumnDefinition> listAbsentColumns() {
        return present.columns().stream()
                .filter(column -> past.findColumn(column) == null)
                .map(PastTable::createAbsentColumn)
                .toList();
    }

    /**
     * Returns the fields for the present columns, by id and in order. It omits those that {@code fields} lack.
     *
     * @param fields those of the past columns, optionally followed by those of {@link #listAbsentColumns}
     */
    Map<Integer, Field> mapPresentFields(AnalysisContext context, List<Field> fields) {
        Map<Integer, Field> fieldsById = new LinkedHashMap<>();
        int absentIndex = past.definition().columns().size();
        for (ColumnDefinition column : present.columns()) {
            Integer pastIndex = past.columnIndexesByPresentId().get(column.id());
            int index = pastIndex != null ? pastIndex : absentIndex++;
            if (index < fields.size()) {
                Expression value = fields.get(index).value();
                fieldsById.put(column.id(), new Field(column.name(), value));
                if (value.type().getOid() != column.type().getOid()) {
                    context.convertedColumnCount++;
                }
            }
        }
        return fieldsById;
    }

    /**
     * Converts the result of {@code SETOF table} to the columns that {@link #reader} gets from the table itself.
     *
     * @param hasPastColumns whether {@code fields} are the past and the absent columns, and not the present ones
     */
    List<Field> convertFields(AnalysisContext context, List<Field> fields, boolean hasPastColumns) {
        boolean showsPast = reader == null ? hasPastColumns : showsPastColumns(context);
        if (hasPastColumns) {
            List<Field> pastFields =
                    fields.subList(0, past.definition().columns().size());
            List<Field> presentFields = List.copyOf(
                    mapPresentFields(context, showsPast ? pastFields : fields).values());
            return combineFields(context, pastFields, presentFields, !showsPast);
        }
        if (!showsPast) {
            return fields;
        }
        Map<ColumnDefinition, Field> fieldsByPastColumn = new HashMap<>();
        for (int index = 0; index < fields.size(); index++) {
            ColumnDefinition column = past.findColumn(present.columns().get(index));
            if (column != null) {
                fieldsByPastColumn.put(
                        column, new Field(column.name(), fields.get(index).value()));
            }
        }
        return combineFields(
                context,
                Lists.transform(
                        past.definition().columns(), column -> requireField(column, fieldsByPastColumn.get(column))),
                fields,
                /* showsPresent= */ false);
    }

    private Field requireField(ColumnDefinition column, @Nullable Field field) {
        if (field == null) {
            throw PastColumnOrder.createError(this, column.name());
        }
        return field;
    }
}
