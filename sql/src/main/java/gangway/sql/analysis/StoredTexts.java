package gangway.sql.analysis;

import static java.util.Objects.requireNonNull;

import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.expression.Expression;
import gangway.expression.SessionValues;
import gangway.expression.evaluation.Evaluator;
import gangway.expression.function.CoercionContext;
import gangway.expression.function.TypeCoercion;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.RelationResolver;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.ViewDefinition;
import gangway.sql.syntax.Query;
import gangway.sql.syntax.SqlEditor;
import gangway.sql.syntax.SqlExpression;
import gangway.sql.syntax.SqlParser;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Binds the SQL texts that the catalog stores, which are the queries of views and the defaults of columns, so that they
 * mean the same to every reader. Literals are bound in the text itself, and names by {@link ViewDefinition}.
 */
public final class StoredTexts {
    private final AnalysisContext context;

    private StoredTexts(Function<QualifiedName, @Nullable Relation> relations) {
        this(relations, null);
    }

    private StoredTexts(Function<QualifiedName, @Nullable Relation> relations, @Nullable ViewDefinition literalSource) {
        context = new AnalysisContext(null, relations, new ParameterCollector(List.of(), null));
        context.references.startRecording(literalSource);
    }

    /**
     * Returns {@code sql} with each literal that depends on the time or the time zone replaced by its value in {@code session}.
     * A {@code regclass} literal gets its schema, and a select list item an alias if a stored view would name it differently.
     */
    public static String bindQuery(
            String sql, RelationResolver relations, List<String> searchPath, SessionValues session) {
        StoredTexts texts = analyzeNewQuery(sql, relations, searchPath);
        SqlEditor editor = new SqlEditor(sql);
        texts.context
                .references
                .getRequiredAliases(null)
                .forEach(alias -> editor.insertColumnAlias(alias.lastPosition(), alias.name()));
        return replaceLiterals(texts.context, editor, session);
    }

    /** Returns the relations and functions that {@code sql} names, without those that the functions read. */
    public static List<Relation> listReadRelations(String sql, RelationResolver relations, List<String> searchPath) {
        return List.copyOf(analyzeNewQuery(sql, relations, searchPath).context.readRelations);
    }

    private static StoredTexts analyzeNewQuery(String sql, RelationResolver relations, List<String> searchPath) {
        StoredTexts texts = new StoredTexts(relations::findRelation);
        texts.context.enableFunctions(relations, searchPath);
        texts.analyzeQuery(sql, Scope.createRoot(searchPath, true));
        return texts;
    }

    /** Returns the relations that the {@code regclass} literals of {@code sql} name. */
    public static List<Relation> listRegclassRelations(
            String sql, RelationResolver relations, List<String> searchPath) {
        StoredTexts texts = analyzeNewQuery(sql, relations, searchPath);
        return List.copyOf(texts.context.references.getRegclassRelations(null).values());
    }

    /** Returns the relations that the {@code regclass} literals of {@code view} name, or none if it is invalid. */
    public static List<Relation> listRegclassRelations(
            ViewDefinition view, Function<QualifiedName, @Nullable Relation> relations) {
        StoredTexts texts = new StoredTexts(relations);
        try {
            ViewDefinition unified = StoredLiterals.unifySpellings(view, relations);
            texts.analyzeView(unified);
            return List.copyOf(
                    texts.context.references.getRegclassRelations(unified).values());
        } catch (SqlException _) {
            return List.of();
        }
    }

    /** Validates the default of {@code column}, and returns the column with its literals bound as by {@link #bindQuery}. */
    public static ColumnDefinition bindDefault(
            ColumnDefinition column,
            Function<QualifiedName, @Nullable Relation> relations,
            List<String> searchPath,
            SessionValues session) {
        if (column.defaultSql() == null) {
            return column;
        }
        StoredTexts texts = new StoredTexts(relations);
        texts.context.references.recordCoercions(
                WriteAnalyzer.analyzeDefaultText(texts.context, Scope.createRoot(searchPath, true), column));
        return column.withDefault(replaceLiterals(texts.context, new SqlEditor(column.defaultSql()), session));
    }

    /** Returns the default of {@code column} in a form that keeps its type when the column's type changes. */
    public static @Nullable String getTypedDefault(ColumnDefinition column) {
        String sql = column.defaultSql();
        if (sql != null
                && SqlParser.parseExpression(sql) instanceof SqlExpression.Literal literal
                && literal.kind() == SqlExpression.LiteralKind.STRING) {
            // In a cast, "character" without a length means character(1).
            return sql + "::"
                    + TypeCoercion.removeModifiers(column.type()).toString().replaceFirst("^character(?! )", "bpchar");
        }
        return sql;
    }

    /** Returns the ids of the columns of {@code relation} that the query of {@code view} reads. */
    public static Set<Integer> findReferencedColumnIds(
            ViewDefinition view, Relation relation, Function<QualifiedName, @Nullable Relation> relations) {
        StoredTexts texts = new StoredTexts(relations);
        texts.analyzeView(StoredLiterals.unifySpellings(view, relations));
        return texts.context.references.getReferencedColumnIds(view, relation);
    }

    /** Returns, by position, the literals of the view's own text that a reader's session parses, up to the first error. */
    static Map<Integer, Expression.Cast> findSessionLiterals(
            ViewDefinition view, Function<QualifiedName, @Nullable Relation> relations) {
        // Inner views count as tables, because each level would otherwise double the analysis.
        StoredTexts texts = new StoredTexts(
                name -> {
                    Relation relation = relations.apply(name);
                    return relation instanceof ViewDefinition inner && inner.function() == null
                            ? new TableDefinition(
                                    inner.id(), inner.name(), inner.columns(), new Distribution.Replicated())
                            : relation;
                },
                view);
        try {
            texts.analyzeView(view);
        } catch (SqlException _) {
            // The caller's own analysis reports an error that the literals did not cause.

        }
        return texts.context.references.getSessionLiterals();
    }

    /** Returns the result types of the view's query. They differ from its columns' if an earlier release had other type rules. */
    public static List<DataType> deriveQueryTypes(
            ViewDefinition view, Function<QualifiedName, @Nullable Relation> relations) {
        return new StoredTexts(relations)
                .analyzeView(view).fields().stream()
                        .map(field -> field.value().type())
                        .toList();
    }

    /**
     * Returns a query that means now what the view's query meant when it was created, and has the view's column names.
     *
     * @param isVisible whether the reader finds a relation without its schema
     */
    public static String formatCurrentQuery(
            ViewDefinition storedView,
            Function<QualifiedName, @Nullable Relation> relations,
            UnaryOperator<String> identifierQuoter,
            Predicate<QualifiedName> isVisible) {
        StoredTexts texts = new StoredTexts(relations);
        ViewDefinition view;
        List<Field> fields;
        try {
            view = StoredLiterals.unifySpellings(storedView, relations);
            fields = texts.analyzeView(view).fields();
        } catch (SqlException _) {
            // The owner of an invalid view needs its text to repair it.
            return storedView.querySql();
        }
        return new ViewFormatter(view, texts.context.references, identifierQuoter, isVisible).formatQuery(fields);
    }

    private AnalyzedQuery analyzeView(ViewDefinition view) {
        return analyzeQuery(view.querySql(), Scope.createRoot(view));
    }

    private AnalyzedQuery analyzeQuery(String sql, Scope scope) {
        return new QueryAnalyzer(context).analyzeTypedQuery((Query) SqlParser.parseStatement(sql), scope);
    }

    static String replaceLiterals(AnalysisContext context, SqlEditor editor, SessionValues session) {
        context.references
                .getRegclassRelations(null)
                .forEach((position, relation) ->
                        editor.replaceString(position, RegclassLiterals.formatName(relation.name())));
        context.references.getSessionLiterals().forEach((position, literal) -> {
            Expression text = TypeCoercion.coerce(literal, DataType.TEXT, CoercionContext.EXPLICIT);
            editor.replaceString(position, (String) requireNonNull(Evaluator.evaluateConstant(text, () -> session)));
        });
        return editor.buildText();
    }
}
