package gangway.sql.syntax;

import gangway.plan.catalog.ColumnSequence;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One change of an {@code ALTER} statement. */
public sealed interface AlterAction {
    record Rename(String newName) implements AlterAction {}

    record SetSchema(String schema) implements AlterAction {}

    record SetOwner(String owner) implements AlterAction {}

    record AddColumn(SchemaStatement.ColumnSpecification column, boolean ifNotExists) implements AlterAction {}

    record DropColumn(String columnName, boolean ifExists, boolean isCascade) implements AlterAction {}

    record RenameColumn(String columnName, String newName) implements AlterAction {}

    record SetColumnType(
            String columnName, TypeName type, @Nullable String usingText) implements AlterAction {}

    /** {@code SET DEFAULT} or, if {@code defaultText} is null, {@code DROP DEFAULT}. */
    record SetDefault(String columnName, @Nullable String defaultText) implements AlterAction {}

    record SetNotNull(String columnName, boolean isNotNull) implements AlterAction {}

    /** {@code CLUSTER BY} or, without items, {@code SET WITHOUT CLUSTER}. */
    record ClusterBy(List<SchemaStatement.ClusterItem> items) implements AlterAction {}

    /** {@code SET (name = value, ...)}. */
    record SetOptions(List<Option> options) implements AlterAction {}

    /** {@code SET DISTRIBUTED BY (...)} or, without columns, {@code REPLICATED} or {@code RANDOMLY}. */
    record SetDistribution(List<String> columnNames, boolean isReplicated) implements AlterAction {}

    record AddConstraint(SchemaStatement.Constraint constraint) implements AlterAction {}

    record DropConstraint(String name, boolean ifExists) implements AlterAction {}

    record RenameConstraint(String name, String newName) implements AlterAction {}

    record AddIdentity(String columnName, SchemaStatement.SequenceSpecification sequence) implements AlterAction {}

    record DropIdentity(String columnName, boolean ifExists) implements AlterAction {}

    /** {@code SET GENERATED}. */
    record SetIdentityKind(String columnName, ColumnSequence.Kind kind) implements AlterAction {}

    /** Without {@code nextValue}, the sequence returns to its start. */
    record RestartSequence(String columnName, @Nullable Long nextValue) implements AlterAction {}
}
