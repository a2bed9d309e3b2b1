package gangway.sql.analysis;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Expression;
import gangway.expression.function.CoercionContext;
import gangway.expression.function.TypeCoercion;
import gangway.plan.catalog.BoundPastTable;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.ReadPoint;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.RelationResolver;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.ViewDefinition;
import gangway.sql.algebra.QueryNodes;
import gangway.sql.bound.BoundExpression;
import gangway.sql.bound.BoundExpression.Column;
import gangway.sql.bound.BoundItem;
import gangway.sql.bound.BoundTrees;
import gangway.sql.bound.QueryTree;
import gangway.sql.syntax.FromItem;
import gangway.sql.syntax.Query;
import gangway.sql.syntax.SqlParser;
import gangway.sql.syntax.SqlText;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Resolves the names of tables, views and {@code WITH} items. */
final class TableAnalyzer {
    static final String SYSTEM_SCHEMA = "pg_catalog";

    /** A table or view as the item {@code number} of the current block, with its current columns. */
    record RelationRows(int number, BoundItem item, List<Field> fields) {}

    private final AnalysisContext context;
    private final Scope scope;

    TableAnalyzer(AnalysisContext context, Scope scope) {
        this.context = context;
        this.scope = scope;
    }

    Source analyzeReference(FromItem.TableReference reference) {
        String name = reference.name().getName();
        Scope owner = reference.name().getQualifier() != null
                ? null
                : scope.findScope(candidate -> candidate.commonTable() != null
                        && candidate.commonTable().getName().equals(name));
        if (reference.version() != null && (owner != null || scope.isStoredText())) {
            throw SqlException.createUnsupported(
                    owner != null
                            ? "a past read of a WITH query"
                            : "a past read in the definition of a view or function");
        }
        if (owner != null) {
            return requireNonNull(owner.commonTable()).createSource(scope, reference.alias());
        }
        ReadPoint outerPoint = context.viewPoint;
        if (reference.version() != null) {
            context.viewPoint = ReadPoints.analyzeVersion(context, reference.version());
        }
        try {
            ViewDefinition view = scope.view();
            Relation dependency = view == null
                    ? null
                    : scope.isInView()
                            ? resolveRelation(reference.name())
                            : findRelation(reference.name(), view::findReadDependency);
            return view == null || dependency == null
                    ? readName(reference)
                    : readDependency(view, dependency, reference);
        } finally {
            context.viewPoint = outerPoint;
        }
    }

    /** A snapshot may have a table under a name that no longer exists. */
    private Source readName(FromItem.TableReference reference) {
        for (QualifiedName name : listCandidateNames(reference.name())) {
            Relation present = context.relations.apply(name);
            BoundPastTable past = findPastTable(name, null);
            if (past != null) {
                if (present instanceof TableDefinition table && table.id() == past.tableId()) {
                    context.readRelations.add(present);
                }
                RelationRows rows = readPastTable(name, past, present);
                Source source = createSource(rows, rows.fields(), name, reference.alias());
                return new Source(source.item(), source.namespace().demoteHiddenFields());
            }
            if (present != null) {
                break;
            }
        }
        return readRelation(resolveRelation(reference.name()), reference.alias());
    }

    /** The asterisk of a statement has the past columns, and that of a function's body those for which it was written. */
    private RelationRows readPastTable(QualifiedName name, BoundPastTable past, @Nullable Relation present) {
        List<ColumnDefinition> pastColumns = past.definition().columns();
        if (present == null || ViewDefinition.isFunction(present)) {
            return createScan(past.definition(), pastColumns);
        }
        PastRead read = new PastRead(name, past, present, context.stringFunction);
        context.pastReads.add(read);
        boolean showsPresent = scope.isStoredText() && !read.showsPastColumns(context);
        RelationRows scan = showsPresent ? scanWithAbsentColumns(read) : createScan(past.definition(), pastColumns);
        return new RelationRows(
                scan.number(),
                scan.item(),
                read.combineFields(
                        context,
                        scan.fields().subList(0, pastColumns.size()),
                        List.copyOf(
                                read.mapPresentFields(context, scan.fields()).values()),
                        showsPresent));
    }

    private RelationRows scanWithAbsentColumns(PastRead read) {
        TableDefinition definition = read.past().definition();
        return createScan(definition, QueryNodes.concatenate(definition.columns(), read.listAbsentColumns()));
    }

    /** Returns a subquery for the absent {@code column} of {@code read}, which the planner rejects if the statement needs it. */
    Expression readAbsentColumn(PastRead read, ColumnDefinition column) {
        Scope blockScope = scope.createBlock(Clause.FROM);
        RelationRows scan =
                new TableAnalyzer(context, blockScope).createScan(read.past().definition(), List.of(column));
        return new BoundExpression.ScalarSublink(
                context.createId(),
                QueryTree.Select.of(
                        blockScope.block().level,
                        scan.item(),
                        Expression.Constant.TRUE,
                        Field.getValues(scan.fields())),
                0,
                column.type());
    }

    private @Nullable BoundPastTable findPastTable(QualifiedName name, @Nullable ViewDefinition reader) {
        RelationResolver resolver = context.pastRelations;
        if (resolver == null) {
            return null;
        }
        ReadPoint point = context.findReadPoint();
        BoundPastTable past = point == null ? null : resolver.findPastTable(name, point, reader);
        // A read under an earlier name needs the privileges of a read under the present one.
        if (past != null
                && !past.definition().name().equals(name)
                && context.relations.apply(past.definition().name()) instanceof TableDefinition renamed
                && renamed.id() == past.tableId()) {
            context.readRelations.add(renamed);
        }
        return past;
    }

    Source readRelation(Relation relation, FromItem.@Nullable Alias alias) {
        // A view reads its tables with the privileges of its owner.
        if (!scope.isInView()) {
            context.readRelations.add(relation);
        }
        int firstReadIndex = context.pastReads.size();
        RelationRows rows = expandRelation(relation);
        PastColumnOrder.requireAlignedAliases(context, scope, alias, rows.fields(), firstReadIndex);
        return createSource(rows, rows.fields(), relation.name(), alias);
    }

    /** A whole row has the relation's row type, whose field names no column alias changes. */
    private Source createSource(
            RelationRows rows, List<Field> fields, QualifiedName name, FromItem.@Nullable Alias alias) {
        return new Source(
                rows.item(),
                Namespace.ofTable(name.schema(), name.name(), fields, Source.readRowMarker(scope, rows.number()), alias)
                        .withRowFields(rows.fields()));
    }

    private RelationRows expandRelation(Relation relation) {
        return relation instanceof ViewDefinition view ? expandView(view) : createScan(relation, relation.columns());
    }

    /** Reads {@code relation} with the name and the columns that it had when {@code view} was created. */
    private Source readDependency(ViewDefinition view, Relation relation, FromItem.TableReference reference) {
        if (!scope.isInView()) {
            context.readRelations.add(relation);
        }
        BoundPastTable past = findPastTable(relation.name(), view);
        PastRead read = past == null ? null : new PastRead(relation.name(), past, relation, view);
        RelationRows current = read == null ? expandRelation(relation) : scanWithAbsentColumns(read);
        List<Expression> values = Field.getValues(current.fields());
        context.references.recordTableRead(new ReferenceRecorder.TableRead(view, reference, relation, values));

        Map<Integer, Field> fieldsById = new HashMap<>();
        if (read == null) {
            Streams.forEachPair(
                    relation.columns().stream().map(ColumnDefinition::id), current.fields().stream(), fieldsById::put);
        } else {
            context.pastReads.add(read);
            fieldsById.putAll(read.mapPresentFields(context, current.fields()));
        }

        return createSource(
                current,
                restoreColumns(view, relation, fieldsById),
                view.getOriginalName(relation.name()),
                reference.alias());
    }

    /** Returns the columns that {@code relation} had when {@code view} was created, given its current ones. */
    List<Field> restoreColumns(ViewDefinition view, Relation relation, Map<Integer, Field> fieldsById) {
        List<Field> fields = new ArrayList<>();
        view.getOriginalColumnNames(relation).forEach((columnId, name) -> {
            Field field = fieldsById.get(columnId);
            if (field == null) {
                context.hasDroppedColumn = true;
                field = new Field(name, new DroppedColumn(name));
            }
            fields.add(new Field(name, field.value(), field.isHidden()));
        });
        return fields;
    }

    Relation resolveRelation(gangway.sql.syntax.ObjectName name) {
        ViewDefinition view = scope.isInView() ? scope.view() : null;
        Relation relation =
                findRelation(name, writtenName -> view == null ? writtenName : view.findStrongDependency(writtenName));
        if (relation == null) {
            throw SqlText.createError(
                    SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist", name.position());
        }
        return relation;
    }

    /** Searches the path of the scope. {@code currentNames} maps each name that the text may mean, to null if it is excluded. */
    @Nullable
    Relation findRelation(
            gangway.sql.syntax.ObjectName name, Function<QualifiedName, @Nullable QualifiedName> currentNames) {
        for (QualifiedName candidate : listCandidateNames(name)) {
            QualifiedName currentName = currentNames.apply(candidate);
            Relation relation = currentName == null ? null : context.relations.apply(currentName);
            if (relation != null && !ViewDefinition.isFunction(relation)) {
                return relation;
            }
        }
        return null;
    }

    private List<QualifiedName> listCandidateNames(gangway.sql.syntax.ObjectName name) {
        List<String> schemas = scope.searchPath();
        if (name.getQualifier() != null) {
            schemas = List.of(name.getQualifier());
        } else if (!schemas.contains(SYSTEM_SCHEMA)) {
            schemas = QueryNodes.concatenate(List.of(SYSTEM_SCHEMA), schemas);
        }
        return Lists.transform(schemas, schema -> new QualifiedName(schema, name.getName()));
    }

    /** Returns the virtual table that implements a function without arguments, such as {@code pg_get_keywords}. */
    @Nullable
    Relation findFunctionTable(String functionName) {
        return context.relations.apply(new QualifiedName(SYSTEM_SCHEMA, functionName));
    }

    RelationRows createScan(Relation relation, List<ColumnDefinition> definitions) {
        int number = scope.block().createItemNumber();
        List<Field> fields = new ArrayList<>();
        for (ColumnDefinition definition : definitions) {
            fields.add(new Field(
                    definition.name(),
                    new Column(scope.block().level, number, fields.size(), definition.type()),
                    relation.isSystemColumn(definition)));
        }
        context.limits.countExpressions(fields.size());
        return new RelationRows(number, new BoundItem.Table(number, relation, definitions), fields);
    }

    private RelationRows expandView(ViewDefinition view) {
        AnalyzedQuery query = analyzeView(view);
        int number = scope.block().createItemNumber();
        return new RelationRows(
                number,
                new BoundItem.View(number, view, new QueryTree.Input(query.query(), Field.getValues(query.fields()))),
                Source.readColumns(
                        scope,
                        number,
                        AnalyzedQuery.of(query.query(), query.fields()).fields()));
    }

    /** Binds the stored query of {@code view}. The fields of the result have the names and types of the view's columns. */
    AnalyzedQuery analyzeView(ViewDefinition view) {
        int convertedColumnCount = context.convertedColumnCount;
        AnalyzedQuery result;
        context.limits.countText(view.querySql());
        context.viewDepth++;
        try {
            // DDL and pg_get_viewdef analyze a view without reading it.
            ViewDefinition unified = context.references.isRecording()
                    ? StoredLiterals.unifySpellings(view, context.relations)
                    : StoredLiterals.requireFixedValues(view, context.relations);
            result = new QueryAnalyzer(context)
                    .analyzeTypedQuery((Query) SqlParser.parseStatement(unified.querySql()), Scope.createRoot(unified));
            if (context.hasDroppedColumn) {
                BoundTrees.visitQuery(result.query(), DroppedColumn::rejectNode, _ -> {});
            }
        } catch (SqlException exception) {
            throw new SqlException(exception.getError().withPosition(0).withContext("view " + view.name()), exception);
        } finally {
            context.viewDepth--;
        }

        // A cast to the view's types could round the values that a column had before its conversion.
        boolean hasPastTypes = context.convertedColumnCount > convertedColumnCount;
        List<Field> fields = Streams.zip(
                        view.columns().stream(),
                        result.fields().stream(),
                        (column, field) -> new Field(
                                column.name(),
                                hasPastTypes ? field.value() : restoreType(field.value(), column.type())))
                .toList();
        return new AnalyzedQuery(result.query(), fields);
    }

    /** A view keeps its column types, even if the release that created it had other type rules. */
    private static Expression restoreType(Expression value, DataType type) {
        return value.type().getOid() == type.getOid()
                ? value
                : TypeCoercion.coerce(value, type, CoercionContext.EXPLICIT);
    }
}
