package gangway.sql.analysis;

import static java.util.Objects.requireNonNullElse;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.text.SqlQuoting;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.ViewDefinition;
import gangway.sql.syntax.ObjectName;
import gangway.sql.syntax.SqlEditor;
import gangway.sql.syntax.SqlExpression.Literal;
import gangway.sql.syntax.SqlExpression.LiteralKind;
import gangway.sql.syntax.SqlExpression.TypeCast;
import gangway.sql.syntax.SqlParser;
import gangway.sql.syntax.SqlText;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the {@code 'name'::regclass} literals of views and defaults, so that neither the reader's search path nor a later
 * table changes their meaning. {@link StoredTexts} stores each with its schema. Releases up to 0.5.0 did not.
 */
final class RegclassLiterals {
    private final AnalysisContext context;
    private final Scope scope;

    RegclassLiterals(AnalysisContext context, Scope scope) {
        this.context = context;
        this.scope = scope;
    }

    /** Returns {@code cast} with a qualified name if it is the {@code regclass} literal of a stored text. */
    TypeCast qualifyCast(TypeCast cast) {
        return cast.type().name().equals("regclass")
                        && !cast.type().isArray()
                        && cast.operand() instanceof Literal literal
                ? new TypeCast(qualifyLiteral(literal), cast.type(), cast.position())
                : cast;
    }

    /** Like {@link #qualifyCast}, for an argument whose parameter is a {@code regclass} in PostgreSQL. */
    Literal qualifyLiteral(Literal literal) {
        ViewDefinition view = scope.view();
        ObjectName name = scope.isStoredText() ? parseName(literal) : null;
        if (name == null) {
            return literal;
        }
        if (view == null && !context.references.isRecording()) {
            // The string body of a function resolves its names at each call.
            if (context.functionStack.isEmpty()) {
                requireSchemaInDefault(name);
            }
            return literal;
        }
        QualifiedName qualifiedName = view == null ? resolveNewName(name, literal) : resolveStoredName(view, name);
        if (qualifiedName == null) {
            return literal;
        }
        Relation relation = context.relations.apply(qualifiedName);
        if (relation != null) {
            context.references.recordRegclassLiteral(
                    new ReferenceRecorder.RegclassLiteral(view, literal.position(), relation));
        }
        return new Literal(literal.kind(), formatName(qualifiedName), literal.position());
    }

    static String formatName(QualifiedName name) {
        return SqlQuoting.quoteIdentifier(name.schema()) + "." + SqlQuoting.quoteIdentifier(name.name());
    }

    /** Returns null for an oid, and for a malformed name, which fails when it is evaluated. */
    private static @Nullable ObjectName parseName(Literal literal) {
        try {
            return literal.kind() == LiteralKind.STRING ? SqlParser.parseQualifiedName(literal.text()) : null;
        } catch (SqlException _) {
            return null;
        }
    }

    private static void requireSchemaInDefault(ObjectName name) {
        if (name.getQualifier() == null) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "an earlier release stored a column default without the schema of its regclass literal '%s'"
                            .formatted(name),
                    "Recreate the default with ALTER TABLE ... SET DEFAULT.");
        }
    }

    /** A missing table is accepted if its schema is certain. A view stores its search path, but a default does not. */
    private @Nullable QualifiedName resolveNewName(ObjectName name, Literal literal) {
        Relation relation = new TableAnalyzer(context, scope).findRelation(name, writtenName -> writtenName);
        if (relation == null
                && name.getQualifier() == null
                && (scope.clause() == Clause.DEFAULT || listUserSchemas().size() > 1)) {
            throw SqlText.createError(
                    SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist", literal.position());
        }
        return relation == null ? null : relation.name();
    }

    /** Returns the current name of the relation, which need not exist; or null if that is unknown and the view is not being read. */
    private @Nullable QualifiedName resolveStoredName(ViewDefinition view, ObjectName name) {
        QualifiedName originalName = name.getQualifier() == null
                ? findOriginalName(view, name)
                : new QualifiedName(name.getQualifier(), name.getName());
        if (originalName != null) {
            return findCurrentName(view, originalName);
        }
        if (context.references.isRecording()) {
            return null;
        }
        throw new SqlException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "an earlier release stored view \"%s\" without the schema of its regclass literal '%s'"
                        .formatted(view.name(), name),
                "Recreate the view with CREATE OR REPLACE VIEW. Its search path was %s."
                        .formatted(String.join(", ", listUserSchemas())));
    }

    /** Returns what the unqualified {@code name} meant when {@code view} was created, or null if the view does not show that. */
    private @Nullable QualifiedName findOriginalName(ViewDefinition view, ObjectName name) {
        Relation relation =
                new TableAnalyzer(context, scope).findRelation(name, writtenName -> findCurrentName(view, writtenName));
        QualifiedName systemName = new QualifiedName(TableAnalyzer.SYSTEM_SCHEMA, name.getName());
        List<QualifiedName> candidates = listUserSchemas().stream()
                .map(schema -> new QualifiedName(schema, name.getName()))
                .toList();
        if (candidates.isEmpty() || (relation != null && relation.name().equals(systemName))) {
            return systemName;
        }
        if (candidates.size() == 1 && context.relations.apply(systemName) == null) {
            return candidates.getFirst();
        }
        // A weak dependency may be younger than the view. Any other existed, but the text may have reached it by its
        // schema.
        return candidates.stream()
                .filter(candidate -> view.findStrongDependency(candidate) != null)
                .findFirst()
                .filter(candidate -> candidate.equals(candidates.getFirst()) || !mayNameWithSchema(view, candidate))
                .orElse(null);
    }

    private static QualifiedName findCurrentName(ViewDefinition view, QualifiedName originalName) {
        return requireNonNullElse(view.findDependency(originalName), originalName);
    }

    private static boolean mayNameWithSchema(ViewDefinition view, QualifiedName name) {
        SqlEditor editor = new SqlEditor(view.querySql());
        return editor.containsQualifiedName(name.schema(), name.name())
                || editor.containsString(text -> {
                    ObjectName other = parseName(new Literal(LiteralKind.STRING, text, 0));
                    return other != null && other.parts().equals(List.of(name.schema(), name.name()));
                });
    }

    private List<String> listUserSchemas() {
        return scope.searchPath().stream()
                .filter(schema -> !schema.equals(TableAnalyzer.SYSTEM_SCHEMA))
                .toList();
    }
}
