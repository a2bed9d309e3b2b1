package gangway.coordinator.ddl;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.ObjectAttributes;
import gangway.control.catalog.Privilege;
import gangway.control.catalog.StorageLimits;
import gangway.coordinator.pgcatalog.Identifiers;
import gangway.coordinator.pgcatalog.Oids;
import gangway.coordinator.query.AnalyzedQuery;
import gangway.coordinator.query.QueryRunner;
import gangway.coordinator.security.DefaultPrivileges;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.SessionState;
import gangway.coordinator.state.Transaction;
import gangway.expression.SessionValues;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.TableDefinition;
import gangway.planner.PreparedQuery;
import gangway.sql.syntax.Option;
import gangway.sql.syntax.SchemaStatement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** {@code CREATE TABLE}, {@code CREATE TABLE AS}, and the names and ids of new relations. One object runs one statement. */
public final class RelationCreator {
    private final SessionState session;
    private final Transaction transaction;
    private final QueryRunner queries;
    private final CatalogView view;
    private final String owner;

    public RelationCreator(SessionState session, QueryRunner queries) {
        this.session = session;
        this.queries = queries;
        transaction = session.getTransaction();
        view = session.getCatalogView();
        owner = view.getAccess().identity().team();
    }

    String createTable(SchemaStatement.CreateTable statement) {
        QualifiedName name = resolveNewName(statement.name(), statement.isTemporary());
        if (!skipIfPresent(name, statement.ifNotExists())) {
            List<ColumnDefinition> columns = new ArrayList<>();
            List<SchemaStatement.ColumnSource> sources = statement.columns().stream()
                    .map(source -> source instanceof SchemaStatement.ColumnSpecification column
                            ? SequenceDefaults.resolveSerial(column, name, view)
                            : source)
                    .toList();
            for (SchemaStatement.ColumnSource source : sources) {
                switch (source) {
                    case SchemaStatement.ColumnSpecification column ->
                        columns.add(
                                TableDefinitions.createColumn(columns.size(), column, name, view, getSessionValues()));
                    case SchemaStatement.LikeClause like -> copyColumns(like, columns);
                }
            }
            TableDefinitions.checkColumns(columns);
            TableDefinition draft = addConstraints(
                    new TableDefinition(allocateRelationId(), name, columns, new Distribution.Replicated()),
                    sources,
                    statement);
            addTable(
                    draft,
                    ConstraintDefinitions.deriveLayout(
                            statement.layout().withDefaultKey(view.getDefaultDistributionKey()), draft));
        }
        return "CREATE TABLE";
    }

    private TableDefinition addConstraints(
            TableDefinition draft, List<SchemaStatement.ColumnSource> sources, SchemaStatement.CreateTable statement) {
        ConstraintDefinitions definitions = new ConstraintDefinitions(session, getSessionValues());
        TableDefinition table = draft;
        for (SchemaStatement.ColumnSource source : sources) {
            if (source instanceof SchemaStatement.ColumnSpecification specification
                    && specification.sequence() != null) {
                ColumnDefinition column = table.columns().get(table.findColumnIndex(specification.name()));
                table = definitions.addSequence(table, column, specification.sequence(), column.id());
            } else if (source instanceof SchemaStatement.LikeClause like
                    && view.requireRelation(like.relation()) instanceof TableDefinition original) {
                table = definitions.copyConstraints(table, original, like.includedProperties());
            }
        }
        // A default may name one of the table's own sequences.
        List<ColumnDefinition> columns = new ArrayList<>(table.columns());
        for (SchemaStatement.ColumnSpecification specification :
                Iterables.filter(sources, SchemaStatement.ColumnSpecification.class)) {
            int index = table.findColumnIndex(specification.name());
            columns.set(index, SequenceDefaults.bindNames(columns.get(index), table, view));
        }
        table = new TableDefinition(table.id(), table.name(), columns, table.distribution())
                .withConstraints(table.constraints(), table.sequences());
        // A foreign key may refer to the table's own primary key.
        for (SchemaStatement.Constraint constraint : ImmutableList.sortedCopyOf(
                Comparator.comparing(SchemaStatement.Constraint::kind), statement.constraints())) {
            table = definitions.addConstraint(table, constraint);
        }
        return ConstraintDefinitions.validateTable(table);
    }

    SessionValues getSessionValues() {
        return queries.createContext(view).getSession();
    }

    private void copyColumns(SchemaStatement.LikeClause like, List<ColumnDefinition> columns) {
        Relation relation = view.requireRelation(like.relation());
        view.getAccess().requireReadable(relation);
        transaction.recordUse(view.listBaseTables(List.of(relation)));
        for (ColumnDefinition column : relation.columns()) {
            columns.add(new ColumnDefinition(
                    columns.size(),
                    column.name(),
                    TableDefinitions.toStoredType(column.type()),
                    column.isNullable(),
                    like.includedProperties().contains("defaults") ? column.defaultSql() : null,
                    null));
        }
    }

    String createTableAs(
            SchemaStatement.CreateTableAs statement, List<DataType> parameterTypes, List<@Nullable Object> parameters) {
        if (skipIfPresent(resolveNewName(statement.name(), statement.isTemporary()), statement.ifNotExists())) {
            return "CREATE TABLE AS";
        }
        AnalyzedQuery insert = createTableForQuery(statement, parameterTypes);
        return statement.withData() ? "SELECT " + queries.runWrite(insert, parameters) : "CREATE TABLE AS";
    }

    /** Adds the empty table to the transaction, and returns the {@code INSERT} statement that fills it. */
    public AnalyzedQuery createTableForQuery(SchemaStatement.CreateTableAs statement, List<DataType> parameterTypes) {
        QualifiedName name = resolveNewName(statement.name(), statement.isTemporary());
        PreparedQuery query =
                queries.analyzeQuery(statement.query().text(), parameterTypes).prepared();
        if (!statement.withData()) {
            transaction.recordUse(view.listBaseTables(query.getReadRelations()));
        }
        addTable(
                name,
                TableDefinitions.deriveColumns(
                        query.getColumns(), statement.columnNames(), TableDefinitions::toStoredType),
                statement.layout());
        PreparedQuery queryAfterCreation =
                queries.analyzeQuery(statement.query().text(), parameterTypes).prepared();
        if (queryAfterCreation.getReadRelations().stream()
                .anyMatch(relation -> relation.name().equals(name))) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "the new table \"%s\" hides a relation that its query reads".formatted(name.name()),
                    "Qualify that relation with its schema.");
        }
        String sql = statement.query().text();
        return queries.analyzeQuery(
                "INSERT INTO " + Identifiers.quoteName(name) + " " + sql,
                parameterTypes,
                new AnalyzedQuery.TableSource(sql, query.getColumns()));
    }

    TableDefinition addTable(QualifiedName name, List<ColumnDefinition> columns, SchemaStatement.TableLayout layout) {
        return addTable(
                new TableDefinition(allocateRelationId(), name, columns, new Distribution.Replicated()), layout);
    }

    /** Adds {@code draft} with {@code layout} in place of its own. */
    private TableDefinition addTable(TableDefinition draft, SchemaStatement.TableLayout layout) {
        QualifiedName name = draft.name();
        List<ColumnDefinition> columns = draft.columns();
        addTemporarySchemaIfNeeded(name);
        TableDefinition table = new TableDefinition(
                        draft.id(),
                        name,
                        List.copyOf(columns),
                        TableDefinitions.createDistribution(
                                layout.withoutOption(HistoryStatements.RETENTION_OPTION)
                                        .withDefaultKey(view.getDefaultDistributionKey()),
                                columns,
                                view.getCatalog()))
                .withConstraints(draft.constraints(), draft.sequences());
        if (!layout.clusterItems().isEmpty()) {
            table = table.applyLayout(columns, ClusterKeys.resolveKeys(table, layout.clusterItems()));
        }
        StorageLimits.checkCanOwnTables(transaction.getCatalog(), owner);
        transaction.addChange(transaction.getCatalog().planTableCreation(table, owner));
        grantDefaultPrivileges(name, table.id());
        for (Option option : layout.options()) {
            if (option.name().equals(HistoryStatements.RETENTION_OPTION)) {
                new HistoryStatements(session).setRetention(table, option);
            }
        }
        if (layout.dropsOnCommit()) {
            if (!CatalogView.isTemporarySchema(name.schema())) {
                throw new SqlException(
                        SqlState.INVALID_TABLE_DEFINITION, "ON COMMIT can only be used on temporary tables");
            }
            transaction.dropTableOnCommit(table.id());
        }
        return table;
    }

    void grantDefaultPrivileges(QualifiedName name, long relationId) {
        ObjectAttributes schema =
                requireNonNull(transaction.getCatalog().schemas().get(name.schema()));
        DefaultPrivileges.planGrants(schema, owner, relationId).forEach(transaction::addChange);
    }

    void addTemporarySchemaIfNeeded(QualifiedName name) {
        if (!view.hasSchema(name.schema())) {
            transaction.addChange(new CatalogChange.CreateSchema(view.getTemporarySchema(), owner));
        }
    }

    QualifiedName resolveNewName(gangway.sql.syntax.ObjectName name, boolean isTemporary) {
        String schema = CatalogView.getSchemaQualifier(name);
        if ((isTemporary && schema == null)
                || CatalogView.TEMPORARY_SCHEMA.equals(schema)
                || view.getTemporarySchema().equals(schema)) {
            return new QualifiedName(view.getTemporarySchema(), name.getName());
        }
        if (schema == null) {
            schema = view.getExplicitSearchPath().stream()
                    .findFirst()
                    .orElseThrow(() ->
                            new SqlException(SqlState.INVALID_SCHEMA_NAME, "no schema has been selected to create in"));
        }
        if (isTemporary || CatalogView.isTemporarySchema(schema)) {
            throw new SqlException(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "cannot create a temporary relation in schema \"%s\"".formatted(schema));
        }
        view.requireSchema(schema);
        view.getAccess().requireSchemaPrivilege(schema, Privilege.CREATE);
        return new QualifiedName(schema, name.getName());
    }

    /** Applies {@code IF NOT EXISTS}, and returns whether the statement has nothing to do. */
    boolean skipIfPresent(QualifiedName name, boolean ifNotExists) {
        if (!ifNotExists || view.findRelation(name) == null) {
            return false;
        }
        session.sendNotice("relation \"%s\" already exists, skipping".formatted(name.name()));
        return true;
    }

    /** Skips an id whose object identifier belongs to another relation. */
    long allocateRelationId() {

        return LongStream.generate(session.getServices().getControlPlane()::allocateObjectId)
                .filter(relationId -> !Oids.isRelationOidUsed(view.getCatalog(), relationId))
                .findFirst()
                .orElseThrow();
    }
}
