package gangway.sql.syntax;

import gangway.plan.catalog.ColumnSequence;
import gangway.plan.catalog.FunctionHeader;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A statement that defines schemas, tables or views. */
public sealed interface SchemaStatement extends Statement {
    /** {@code CREATE TABLE}. {@code constraints} includes those written on a column, other than {@code NOT NULL}. */
    record CreateTable(
            ObjectName name,
            boolean isTemporary,
            boolean ifNotExists,
            List<ColumnSource> columns,
            List<Constraint> constraints,
            TableLayout layout)
            implements SchemaStatement {}

    record CreateTableAs(
            ObjectName name,
            boolean isTemporary,
            boolean ifNotExists,
            List<String> columnNames,
            TableLayout layout,
            NestedStatement query,
            boolean withData)
            implements SchemaStatement {}

    record CreateView(
            ObjectName name, boolean isTemporary, boolean orReplace, List<String> columnNames, NestedStatement query)
            implements SchemaStatement {}

    record CreateSchema(
            String name, boolean ifNotExists, @Nullable String owner) implements SchemaStatement {}

    record CreateIndex(
            @Nullable String name,
            boolean isUnique,
            boolean ifNotExists,
            ObjectName table,
            List<String> columnNames,
            String method,
            boolean hasOnlyColumns)
            implements SchemaStatement {}

    record Drop(ObjectKind kind, List<ObjectName> names, boolean ifExists, boolean isCascade, boolean isPurge)
            implements SchemaStatement {}

    /** {@code ALTER TABLE}, {@code ALTER VIEW} or {@code ALTER SCHEMA}. */
    record Alter(ObjectKind kind, ObjectName name, boolean ifExists, List<AlterAction> actions)
            implements SchemaStatement {}

    record Truncate(List<ObjectName> tables, boolean restartsSequences) implements SchemaStatement {}

    /** {@code COMMENT ON}. For a column, {@code name} is its table. A null {@code text} removes the comment. */
    record Comment(
            ObjectKind kind,
            ObjectName name,
            @Nullable String columnName,
            @Nullable String text) implements SchemaStatement {}

    /** {@code ANALYZE} or {@code VACUUM}, as {@code commandTag} says. The options include {@code analyze} and {@code full}. */
    record Maintain(String commandTag, Set<String> options, List<Target> tables) implements SchemaStatement {
        /** {@code columnNames} is empty if the statement has no column list. */
        public record Target(ObjectName name, List<String> columnNames) {}
    }

    /** A statement about snapshots or the past of a table. */
    sealed interface HistoryStatement extends SchemaStatement {}

    /** Without {@code schemas} and {@code tables}, the snapshot has all tables. */
    record CreateSnapshot(String name, boolean ifNotExists, List<String> schemas, List<ObjectName> tables)
            implements HistoryStatement {}

    record DropSnapshot(List<String> names, boolean ifExists) implements HistoryStatement {}

    record RestoreTable(ObjectName name, FromItem.Version version, String versionText) implements HistoryStatement {}

    record UndropTable(ObjectName name) implements HistoryStatement {}

    record CreateMaterializedView(CreateTableAs definition) implements SchemaStatement {}

    record RefreshMaterializedView(ObjectName name, boolean withData) implements SchemaStatement {}

    /** A statement about SQL functions. */
    sealed interface FunctionStatement extends SchemaStatement {}

    /**
     * {@code CREATE FUNCTION}.
     *
     * @param columns the result, unless {@code resultRelation} gives it
     * @param searchPath null without {@code SET search_path}
     */
    record CreateFunction(
            ObjectName name,
            boolean orReplace,
            List<FunctionParameter> parameters,
            FunctionHeader.Result result,
            List<FunctionParameter> columns,
            @Nullable ObjectName resultRelation,
            String querySql,
            boolean hasStringBody,
            @Nullable List<String> searchPath,
            boolean isStrict,
            FunctionHeader.Volatility volatility)
            implements FunctionStatement {}

    record DropFunction(List<FunctionName> names, boolean ifExists, boolean isCascade) implements FunctionStatement {}

    record AlterFunction(FunctionName name, AlterAction action) implements FunctionStatement {}

    record CommentOnFunction(FunctionName name, @Nullable String text) implements FunctionStatement {}

    /** {@code parameters} is null if the statement lists none, and so means the only function of that name. */
    record FunctionName(ObjectName name, @Nullable List<FunctionParameter> parameters) {}

    /** {@code name} is empty if the parameter has none. */
    record FunctionParameter(
            String name, TypeName type, @Nullable String defaultText) {}

    enum ObjectKind {
        TABLE,
        VIEW,
        MATERIALIZED_VIEW,
        SCHEMA,
        INDEX;

        /** Returns the keywords. */
        @Override
        public String toString() {
            return name().replace('_', ' ');
        }
    }

    /** An element of {@code CREATE TABLE} that adds columns. */
    sealed interface ColumnSource {}

    /** {@code LIKE relation}. {@code includedProperties} has keywords such as {@code defaults}. */
    record LikeClause(ObjectName relation, Set<String> includedProperties) implements ColumnSource {}

    /** A column definition. {@code defaultText} is the source text of its default expression. */
    record ColumnSpecification(
            String name,
            TypeName type,
            boolean isNotNull,
            @Nullable String defaultText,
            @Nullable SequenceSpecification sequence)
            implements ColumnSource {}

    /** The generator of a {@code serial} or identity column. {@code name} and {@code start} are null for their defaults. */
    record SequenceSpecification(
            ColumnSequence.Kind kind,
            @Nullable String name,
            @Nullable Long start,
            long increment) {}

    /** Only a {@code CHECK} has {@code checkText}, and only a foreign key has {@code reference}. */
    record Constraint(
            ConstraintKind kind,
            @Nullable String name,
            List<String> columnNames,
            @Nullable String checkText,
            @Nullable KeyReference reference,
            boolean isEnforced,
            int position) {}

    /** Without {@code columnNames}, it means the primary key of {@code table}. */
    record KeyReference(ObjectName table, List<String> columnNames) {}

    enum ConstraintKind {
        PRIMARY_KEY,
        UNIQUE,
        UNIQUE_INDEX,
        FOREIGN_KEY,
        CHECK
    }

    /** The {@code WITH (...)}, {@code ON COMMIT}, {@code DISTRIBUTED} and {@code CLUSTER BY} clauses. Each is optional. */
    record TableLayout(
            List<Option> options,
            boolean dropsOnCommit,
            List<String> distributionColumns,
            boolean isReplicated,
            List<ClusterItem> clusterItems) {
        static final TableLayout DEFAULT = new TableLayout(List.of(), false, List.of(), false, List.of());

        /** Returns this layout with the key {@code columnNames}, unless it has a key or is replicated. */
        public TableLayout withDefaultKey(List<String> columnNames) {
            return isReplicated || !distributionColumns.isEmpty()
                    ? this
                    : new TableLayout(options, dropsOnCommit, columnNames, false, clusterItems);
        }

        public TableLayout withoutOption(String name) {
            return new TableLayout(
                    options.stream()
                            .filter(option -> !option.name().equals(name))
                            .toList(),
                    dropsOnCommit,
                    distributionColumns,
                    isReplicated,
                    clusterItems);
        }
    }

    /** A column, or {@code date_trunc(truncationUnit, column)}. */
    record ClusterItem(String columnName, @Nullable String truncationUnit) {}
}
