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
import gangway.plan.catalog.FunctionHeader;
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
 * Binds the SQL texts that the catalog stores, which are the queries of views, the {@code RETURN} bodies of functions and
 * the defaults of columns and parameters, so that they mean the same to every reader. Literals are bound in the text itself, and names by {@link ViewDefinition}.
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
     * A query that is ready to be stored.
     *
     * @param sql its text, with the value of each literal that depends on the session, and the schema of each {@code regclass} literal.
     *     A select list item of a view has an alias if a stored view would name it differently.
     * @param readRelations the relations and functions that it names, without those that the functions read
     * @param regclassRelations the relations that its {@code regclass} literals name
     */
    public record BoundText(String sql, List<Relation> readRelations, List<Relation> regclassRelations) {}

    /** Binds the query of a new view. */
    public static BoundText bindQuery(
            String sql, RelationResolver relations, List<String> searchPath, SessionValues session) {
        StoredTexts texts = new StoredTexts(relations::findRelation);
        texts.context.enableFunctions(relations, searchPath);
        texts.analyzeQuery(sql, Scope.createRoot(searchPath, true));
        SqlEditor editor = new SqlEditor(sql);
        texts.context
                .references
                .getRequiredAliases(null)
                .forEach(alias -> editor.insertColumnAlias(alias.lastPosition(), alias.name()));
        return texts.completeBinding(editor, session);
    }

    /** Binds the {@code RETURN} body of {@code function}, without regard to its dependencies. */
    public static BoundText bindReturnBody(ViewDefinition function, RelationResolver relations, SessionValues session) {
        return analyzeUnboundBody(function, relations).completeBinding(new SqlEditor(function.querySql()), session);
    }

    /** Returns the functions that the names in the {@code RETURN} body of {@code function} mean now. */
    public static List<Relation> listCallees(ViewDefinition function, RelationResolver relations) {
        return analyzeUnboundBody(function, relations).context.readRelations.stream()
                .filter(ViewDefinition::isFunction)
                .toList();
    }

    private static StoredTexts analyzeUnboundBody(ViewDefinition function, RelationResolver relations) {
        StoredTexts texts = new StoredTexts(relations::findRelation);
        texts.context.enableFunctions(relations, function.searchPath());
        texts.analyzeReturnBody(function, /* usesDependencies= */ false);
        return texts;
    }

    private BoundText completeBinding(SqlEditor editor, SessionValues session) {
        return new BoundText(
                replaceLiterals(context, editor, session),
                List.copyOf(context.readRelations),
                List.copyOf(context.references.getRegclassRelations(null).values()));
    }

    /** Returns the relations that the {@code regclass} literals of {@code view} name, or none if it is invalid. */
    public static List<Relation> listRegclassRelations(
            ViewDefinition view, Function<QualifiedName, @Nullable Relation> relations) {
        StoredTexts texts = new StoredTexts(relations);
        if (view.function() != null) {
            return List.of();
        }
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
        if (view.function() == null || StoredFunctions.hasReturnBody(view)) {
            texts.analyzeView(StoredLiterals.unifySpellings(view, relations));
        }
        return texts.context.references.getReferencedColumnIds(view, relation);
    }

    /** Returns, by position, the literals of the view's own text that a reader's session parses, up to the first error. */
    static Map<Integer, Expression.Cast> findSessionLiterals(
            ViewDefinition view,
            Function<QualifiedName, @Nullable Relation> relations,
            Function<QualifiedName, List<ViewDefinition>> functions) {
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
        texts.context.functions = functions;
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

    /**
     * Returns the expression of the {@code RETURN} body of {@code function}, with the current qualified names of what it reads. Returns
     * null if the body is a string, is invalid or names something that is not a dependency.
     */
    public static @Nullable String formatReturnBody(
            ViewDefinition function,
            Function<QualifiedName, @Nullable Relation> relations,
            UnaryOperator<String> identifierQuoter) {
        FunctionHeader.Binding binding = requireNonNull(function.function()).binding();
        if (binding == null || !binding.hasReturnBody()) {
            return null;
        }
        StoredTexts texts = new StoredTexts(relations);
        try {
            texts.analyzeView(function);
        } catch (SqlException _) {
            return null;
        }
        return texts.context.readRelations.stream()
                        .allMatch(relation -> function.dependencies().contains(relation.name()))
                ? new ViewFormatter(function, texts.context.references, identifierQuoter, _ -> false)
                        .formatText()
                        .substring(FunctionHeader.RETURN_PREFIX.length())
                : null;
    }

    private AnalyzedQuery analyzeView(ViewDefinition view) {
        return view.function() == null
                ? analyzeQuery(view.querySql(), Scope.createRoot(view))
                : analyzeReturnBody(view, /* usesDependencies= */ true);
    }

    private AnalyzedQuery analyzeReturnBody(ViewDefinition function, boolean usesDependencies) {
        Namespace parameters = FunctionBodyAnalyzer.createParameters(
                function, requireNonNull(function.function()).getParameterTypes(), /* depth= */ 0);
        context.functionStack.push(function.id());
        return analyzeQuery(
                function.querySql(),
                Scope.createRoot(List.of(), true)
                        .createFunctionRoot(parameters, function.searchPath(), usesDependencies ? function : null));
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
