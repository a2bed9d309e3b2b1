package gangway.sql.analysis;

import static java.util.Objects.requireNonNull;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Expression;
import gangway.expression.Expression.Cast;
import gangway.expression.Expression.Constant;
import gangway.expression.Expressions;
import gangway.expression.SessionValues;
import gangway.expression.TextStyle;
import gangway.expression.evaluation.Evaluator;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.ViewDefinition;
import gangway.sql.syntax.SqlEditor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the time literals whose value would depend on the reader, such as {@code 'today'}. {@link StoredTexts} stores none,
 * but releases before 0.5.0 did, and 0.6.0 did in functions. They did not record the creator's time, time zone or {@code DateStyle}.
 */
final class StoredLiterals {
    /** Matches each string that a session may read in its own way. It saves other views a second analysis. */
    private static final Pattern POSSIBLE_TIME = Pattern.compile("(?is)\\d.*\\d|now|today|tomorrow|yesterday");

    /** Differs from {@link SessionValues#DEFAULT} in everything on which a literal can depend. */
    private static final SessionValues OTHER_SESSION = new SessionValues(
            "Asia/Tokyo", TimeUnit.DAYS.toMicros(10), 0, "admin", "admin", List.of(), 0, new TextStyle(true, false, 1));

    private StoredLiterals() {}

    /** Like {@link #unifySpellings}, but throws 55000 if a literal of {@code view} has no fixed value. */
    static ViewDefinition requireFixedValues(
            ViewDefinition view, Function<QualifiedName, @Nullable Relation> relations) {
        return unifySpellings(view, relations, literal -> {
            throw createError(
                    literal,
                    "view \"%s\"".formatted(view.name()),
                    "Set the intended TimeZone, and recreate the view with CREATE OR REPLACE VIEW.");
        });
    }

    /** Throws 55000 if a literal of the {@code RETURN} body of {@code function}, which is called in {@code caller}, has no fixed value. */
    static void requireFixedValues(ViewDefinition function, AnalysisContext caller) {
        if (new SqlEditor(function.querySql()).containsString(POSSIBLE_TIME.asPredicate())) {
            for (Cast literal : StoredTexts.findSessionLiterals(function, caller.relations, caller.functions)
                    .values()) {
                if (findFixedValue(literal).isEmpty()) {
                    throw createError(
                            literal,
                            "function " + function.name(),
                            "Set the intended TimeZone, and recreate the function with CREATE OR REPLACE FUNCTION.");
                }
            }
        }
    }

    /** Throws 55000 if a literal of {@code value}, the default of {@code column}, has no fixed value. */
    static void requireFixedValues(ColumnDefinition column, Expression value) {
        Expressions.visitNodes(value, node -> {
            if (node instanceof Cast literal
                    && literal.operand() instanceof Constant text
                    && Literals.isUnknown(text)
                    && findFixedValue(literal).isEmpty()) {
                throw createError(
                        literal,
                        "the default of column \"%s\"".formatted(column.name()),
                        "Set the intended TimeZone, and recreate the default with ALTER TABLE ... SET DEFAULT.");
            }
        });
    }

    /**
     * Returns {@code view} with one text for all time literals of the same type and value. Group keys are matched by their text,
     * and a view can have {@code '2024-02-01 09:00:00+09'} in its select list for {@code '2024-02-01T00:00Z'} in its key.
     */
    static ViewDefinition unifySpellings(ViewDefinition view, Function<QualifiedName, @Nullable Relation> relations) {
        return unifySpellings(view, relations, _ -> {});
    }

    private static ViewDefinition unifySpellings(
            ViewDefinition view,
            Function<QualifiedName, @Nullable Relation> relations,
            Consumer<Cast> unboundLiteralHandler) {
        SqlEditor editor = new SqlEditor(view.querySql());
        if (!editor.containsString(POSSIBLE_TIME.asPredicate())) {
            return view;
        }
        Map<Constant, String> textsByValue = new HashMap<>();
        new TreeMap<>(StoredTexts.findSessionLiterals(view, relations, _ -> List.of()))
                .forEach((position, literal) -> findFixedValue(literal)
                        .ifPresentOrElse(
                                value -> {
                                    String text = textsByValue.computeIfAbsent(value, _ -> getText(literal));
                                    if (!text.equals(getText(literal))) {
                                        editor.replaceString(position, text);
                                    }
                                },
                                () -> unboundLiteralHandler.accept(literal)));
        String sql = editor.buildText();
        // The analysis may have ended at the first unmatched key.
        return sql.equals(view.querySql())
                ? view
                : unifySpellings(view.withQuerySql(sql), relations, unboundLiteralHandler);
    }

    private static SqlException createError(Cast literal, String definition, String hint) {
        return new SqlException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "an earlier release stored %s without the value of its time literal '%s'"
                        .formatted(definition, getText(literal)),
                hint);
    }

    private static String getText(Cast literal) {
        return (String) requireNonNull(((Constant) literal.operand()).value());
    }

    /** Returns the value of {@code literal} if that is the same in every session. */
    private static Optional<Constant> findFixedValue(Cast literal) {
        try {
            return Optional.ofNullable(Evaluator.evaluateConstant(literal, () -> SessionValues.DEFAULT))
                    .filter(value -> value.equals(Evaluator.evaluateConstant(literal, () -> OTHER_SESSION)))
                    .map(value -> new Constant(value, literal.type()));
        } catch (SqlException _) {
            // A date such as 13/02/2024 is valid under only one DateStyle.
            return Optional.empty();
        }
    }
}
