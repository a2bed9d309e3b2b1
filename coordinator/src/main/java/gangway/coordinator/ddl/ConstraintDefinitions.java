package gangway.coordinator.ddl;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.SessionState;
import gangway.expression.SessionValues;
import gangway.expression.text.SortKeys;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.ColumnSequence;
import gangway.plan.catalog.TableConstraint;
import gangway.plan.catalog.TableDefinition;
import gangway.sql.analysis.CheckConstraints;
import gangway.sql.syntax.SchemaStatement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds constraints and sequences to a table's definition, and keeps them valid when its columns change. It reads no rows. */
record ConstraintDefinitions(SessionState session, SessionValues sessionValues) {
    private static final int MAX_KEY_COLUMN_COUNT = 32;
    private static final ImmutableSet<TypeKind> SEQUENCE_KINDS =
            Sets.immutableEnumSet(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT);

    /** Gives a layout without a distribution the columns that all enforced keys contain or, if there are none, the first key. */
    static SchemaStatement.TableLayout deriveLayout(SchemaStatement.TableLayout layout, TableDefinition table) {
        List<TableConstraint.Key> keys = table.listEnforcedKeys();
        if (keys.isEmpty()
                || layout.isReplicated()
                || !layout.distributionColumns().isEmpty()) {
            return layout;
        }
        TableConstraint.Key firstKey = Collections.min(keys, Comparator.comparing(TableConstraint.Key::kind));
        List<Integer> commonIds = new ArrayList<>(firstKey.columnIds());
        keys.forEach(key -> commonIds.retainAll(key.columnIds()));
        return new SchemaStatement.TableLayout(
                layout.options(),
                layout.dropsOnCommit(),
                getColumnNames(table, commonIds.isEmpty() ? firstKey.columnIds() : commonIds),
                /* isReplicated= */ false,
                layout.clusterItems());
    }

    /** Returns the same version of {@code table} with the constraint. An enforced primary key makes its columns {@code NOT NULL}. */
    TableDefinition addConstraint(TableDefinition table, SchemaStatement.Constraint syntax) {
        TableConstraint constraint = switch (syntax.kind()) {
            case CHECK -> bindCheck(table, requireNonNull(syntax.checkText()), syntax.isEnforced());
            case FOREIGN_KEY -> bindForeignKey(table, syntax);
            case PRIMARY_KEY, UNIQUE, UNIQUE_INDEX ->
                new TableConstraint.Key(
                        "",
                        resolveColumns(table, syntax.columnNames()),
                        TableConstraint.KeyKind.valueOf(syntax.kind().name()),
                        syntax.isEnforced());
        };
        return constraint == null ? table : addConstraint(table, constraint, syntax.name());
    }

    /** Like the other overload. Without {@code name}, the constraint gets the name that PostgreSQL would choose. */
    static TableDefinition addConstraint(TableDefinition table, TableConstraint constraint, @Nullable String name) {
        if (name != null) {
            requireFreeName(table, name);
        }
        List<ColumnDefinition> columns = table.columns();
        if (isPrimaryKey(constraint)) {
            if (Iterables.any(table.constraints(), ConstraintDefinitions::isPrimaryKey)) {
                throw new SqlException(
                        SqlState.INVALID_TABLE_DEFINITION,
                        "multiple primary keys for table \"%s\" are not allowed"
                                .formatted(table.name().name()));
            }
            columns = columns.stream()
                    .map(column ->
                            constraint.isEnforced() && constraint.columnIds().contains(column.id())
                                    ? column.withNullable(false)
                                    : column)
                    .toList();
        }
        List<TableConstraint> constraints = new ArrayList<>(table.constraints());
        constraints.add(
                constraint.copyWith(name == null ? chooseName(table, constraint) : name, constraint.columnIds()));
        return validateTable(new TableDefinition(
                table.id(),
                table.name(),
                columns,
                table.distribution(),
                table.schemaVersion(),
                table.nextColumnId(),
                table.clusterKeys(),
                List.copyOf(constraints),
                table.sequences()));
    }

    TableDefinition addSequence(
            TableDefinition table,
            ColumnDefinition column,
            SchemaStatement.SequenceSpecification specification,
            int sequenceId) {
        if (specification.increment() == 0) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "INCREMENT must not be zero");
        }
        List<ColumnSequence> sequences = new ArrayList<>(table.sequences());
        sequences.add(new ColumnSequence(
                sequenceId,
                column.id(),
                chooseSequenceName(table, column, specification.name()),
                specification.kind(),
                requireNonNullElse(specification.start(), (long) Long.signum(specification.increment())),
                specification.increment()));
        return table.withConstraints(table.constraints(), sequences);
    }

    /** Returns a name that no sequence of the schema has. A renamed table keeps the names that its successor would otherwise get. */
    private String chooseSequenceName(TableDefinition table, ColumnDefinition column, @Nullable String requestedName) {
        Set<String> usedNames = Stream.concat(
                        Stream.of(table),
                        session.getCatalogView().listTables(table.name().schema()))
                .flatMap(other -> other.sequences().stream())
                .map(ColumnSequence::name)
                .collect(Collectors.toSet());
        if (requestedName != null && usedNames.contains(requestedName)) {
            throw new SqlException(
                    SqlState.DUPLICATE_TABLE,
                    "sequence \"%s\" already exists".formatted(requestedName),
                    "A sequence belongs to one column. Declare this one as serial or as an identity column.");
        }
        return chooseFreeName(
                requireNonNullElse(
                        requestedName, "%s_%s_seq".formatted(table.name().name(), column.name())),
                usedNames::contains);
    }

    /** Returns {@code table} with what {@code LIKE} includes of {@code source}, whose columns it has under the same names. */
    TableDefinition copyConstraints(TableDefinition table, TableDefinition source, Set<String> includedProperties) {
        TableDefinition result = table;
        for (TableConstraint constraint : source.constraints()) {
            boolean isKey = constraint instanceof TableConstraint.Key;
            if ((isKey || constraint instanceof TableConstraint.Check)
                    && includedProperties.contains(isKey ? "indexes" : "constraints")) {
                result = addConstraint(
                        result,
                        constraint.copyWith("", resolveColumns(table, getColumnNames(source, constraint.columnIds()))),
                        isKey ? null : constraint.name());
            }
        }
        for (ColumnSequence sequence : source.sequences()) {
            if (includedProperties.contains(sequence.kind() == ColumnSequence.Kind.SERIAL ? "defaults" : "identity")) {
                ColumnDefinition column = table.columns()
                        .get(table.findColumnIndex(
                                source.getColumn(sequence.columnId()).name()));
                result = addSequence(
                        result,
                        column,
                        new SchemaStatement.SequenceSpecification(
                                sequence.kind(), null, sequence.start(), sequence.increment()),
                        column.id());
            }
        }
        return result;
    }

    /**
     * Returns {@code newTable} with the constraints and sequences of {@code table}, its previous version. A converted column has a
     * new id and its old name. What involves a dropped column is dropped with it.
     */
    static TableDefinition carryConstraints(TableDefinition table, TableDefinition newTable) {
        Map<Integer, Integer> newIds = new HashMap<>();
        for (ColumnDefinition column : table.columns()) {
            int index = newTable.getColumnIndex(column.id()) >= 0
                    ? newTable.getColumnIndex(column.id())
                    : newTable.findColumnIndex(column.name());
            if (index >= 0) {
                newIds.put(column.id(), newTable.columns().get(index).id());
            }
        }
        List<TableConstraint> constraints = new ArrayList<>();
        for (TableConstraint constraint : table.constraints()) {
            if (newIds.keySet().containsAll(constraint.columnIds())) {
                constraints.add(renameColumns(constraint, table, newTable)
                        .copyWith(
                                constraint.name(),
                                constraint.columnIds().stream().map(newIds::get).toList()));
            }
        }
        List<ColumnSequence> sequences = table.sequences().stream()
                .filter(sequence -> newIds.containsKey(sequence.columnId()))
                .map(sequence -> sequence.withColumn(requireNonNull(newIds.get(sequence.columnId())), sequence.kind()))
                .toList();
        return validateTable(newTable.withConstraints(constraints, sequences));
    }

    /** One statement renames at most one column. */
    private static TableConstraint renameColumns(
            TableConstraint constraint, TableDefinition table, TableDefinition newTable) {
        for (int columnId : constraint.columnIds()) {
            String oldName = table.getColumn(columnId).name();
            if (constraint instanceof TableConstraint.Check check
                    && newTable.getColumnIndex(columnId) >= 0
                    && !newTable.getColumn(columnId).name().equals(oldName)) {
                return CheckConstraints.renameColumn(
                        table, check, oldName, newTable.getColumn(columnId).name());
            }
        }
        return constraint;
    }

    /** Returns {@code table}, or throws if a column does not suit its constraints. The catalog checks the layout. */
    static TableDefinition validateTable(TableDefinition table) {
        for (TableConstraint.Key key : table.listEnforcedKeys()) {
            for (ColumnDefinition column : Lists.transform(key.columnIds(), table::getColumn)) {
                if (isPrimaryKey(key) && column.isNullable()) {
                    throw new SqlException(
                            SqlState.INVALID_TABLE_DEFINITION,
                            "column \"%s\" is in a primary key".formatted(column.name()));
                }
                if (SortKeys.isRequiredFor(column.type())
                        || requireNonNullElse(column.type().elementType(), column.type())
                                        .kind()
                                == TypeKind.JSON) {
                    throw new SqlException(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "constraint \"%s\" cannot be enforced, because column \"%s\" has type %s"
                                    .formatted(key.name(), column.name(), column.type()),
                            "Store the key as text, or declare the constraint NOT ENFORCED.");
                }
            }
        }
        for (ColumnSequence sequence : table.sequences()) {
            ColumnDefinition column = table.getColumn(sequence.columnId());
            if (!SEQUENCE_KINDS.contains(column.type().kind())) {
                throw new SqlException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "column \"%s\" has a sequence, so its type must be smallint, integer or bigint"
                                .formatted(column.name()));
            }
            if (column.defaultSql() != null) {
                throw new SqlException(
                        SqlState.SYNTAX_ERROR,
                        "column \"%s\" of relation \"%s\" is an identity column, and cannot have a default"
                                .formatted(column.name(), table.name().name()));
            }
        }
        return table;
    }

    static void requireFreeName(TableDefinition table, String name) {
        if (findConstraint(table, name) != null) {
            throw new SqlException(
                    SqlState.DUPLICATE_OBJECT,
                    "constraint \"%s\" for relation \"%s\" already exists"
                            .formatted(name, table.name().name()));
        }
    }

    static @Nullable TableConstraint findConstraint(TableDefinition table, String name) {
        return Iterables.find(
                table.constraints(), constraint -> constraint.name().equals(name), null);
    }

    static List<String> getColumnNames(TableDefinition table, List<Integer> columnIds) {
        return columnIds.stream().map(id -> table.getColumn(id).name()).toList();
    }

    /** An error has no position, since that would refer to the text of the condition alone. */
    TableConstraint.Check bindCheck(TableDefinition table, String sql, boolean isEnforced) {
        try {
            return CheckConstraints.bindCheck(table, "", sql, isEnforced, sessionValues);
        } catch (SqlException exception) {
            throw new SqlException(exception.getError().withPosition(0), exception);
        }
    }

    /** Returns null if the referenced key does not exist, as in a script that creates its tables in any order. */
    private @Nullable TableConstraint bindForeignKey(TableDefinition table, SchemaStatement.Constraint syntax) {
        if (syntax.isEnforced()) {
            throw new SqlException(
                    new SqlError(SqlState.FEATURE_NOT_SUPPORTED, "enforcing a FOREIGN KEY constraint is not supported")
                            .withHint("Remove the constraint, or declare it NOT ENFORCED.")
                            .withPosition(syntax.position()));
        }
        List<Integer> columnIds = resolveColumns(table, syntax.columnNames());
        SchemaStatement.KeyReference reference = requireNonNull(syntax.reference());
        boolean isOwnName = reference.table().getName().equals(table.name().name())
                && table.name()
                        .schema()
                        .equals(requireNonNullElse(
                                CatalogView.getSchemaQualifier(reference.table()),
                                table.name().schema()));
        if ((isOwnName ? table : session.getCatalogView().searchRelation(reference.table()))
                instanceof TableDefinition referenced) {
            List<Integer> referencedIds = reference.columnNames().isEmpty()
                    ? referenced.constraints().stream()
                            .filter(ConstraintDefinitions::isPrimaryKey)
                            .flatMap(key -> key.columnIds().stream())
                            .toList()
                    : resolveColumns(referenced, reference.columnNames());
            if (referencedIds.size() == columnIds.size()) {
                return new TableConstraint.ForeignKey("", columnIds, referenced.id(), referencedIds);
            }
        }
        session.sendWarning(
                SqlState.WARNING,
                "the foreign key is not stored, because there is no table \"%s\" with a matching key"
                        .formatted(reference.table()));
        return null;
    }

    private static List<Integer> resolveColumns(TableDefinition table, List<String> names) {
        if (names.size() > MAX_KEY_COLUMN_COUNT) {
            throw new SqlException(
                    SqlState.TOO_MANY_COLUMNS, "a key can have at most %s columns".formatted(MAX_KEY_COLUMN_COUNT));
        }
        if (Set.copyOf(names).size() < names.size()) {
            throw new SqlException(
                    SqlState.DUPLICATE_COLUMN,
                    "a column appears twice in the key (%s)".formatted(String.join(", ", names)));
        }
        return names.stream()
                .map(name -> table.columns()
                        .get(CatalogView.requireColumnIndex(table, name))
                        .id())
                .toList();
    }

    private static String chooseName(TableDefinition table, TableConstraint constraint) {
        String columns = String.join("_", getColumnNames(table, constraint.columnIds()));
        String name = table.name().name() + "_"
                + switch (constraint) {
                    case TableConstraint.Key key ->
                        isPrimaryKey(key)
                                ? "pkey"
                                : columns + (key.kind() == TableConstraint.KeyKind.UNIQUE ? "_key" : "_idx");
                    case TableConstraint.Check check -> check.columnIds().size() == 1 ? columns + "_check" : "check";
                    case TableConstraint.ForeignKey _ -> columns + "_fkey";
                    case TableConstraint.Index _ -> columns + "_idx";
                };
        return chooseFreeName(name, candidate -> findConstraint(table, candidate) != null);
    }

    private static String chooseFreeName(String name, Predicate<String> isUsed) {
        return IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> number == 0 ? name : name + number)
                .filter(isUsed.negate())
                .findFirst()
                .orElseThrow();
    }

    private static boolean isPrimaryKey(TableConstraint constraint) {
        return constraint instanceof TableConstraint.Key key && key.kind() == TableConstraint.KeyKind.PRIMARY_KEY;
    }
}
