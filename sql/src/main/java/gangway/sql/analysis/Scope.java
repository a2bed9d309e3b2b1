package gangway.sql.analysis;

import com.google.common.collect.Multiset;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Expression;
import gangway.plan.catalog.ViewDefinition;
import gangway.sql.syntax.SqlExpression;
import gangway.sql.syntax.WindowSpecification;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a name can refer to at one point of a statement. Inner scopes hide outer ones.
 *
 * @param block the block to which {@code namespace} belongs
 * @param commonTable the {@code WITH} item that this scope adds
 * @param isStoredText whether the text comes from the catalog, as for a view or default, and not from the statement
 * @param view the view, or the function with a {@code RETURN} body, whose query this scope is part of
 * @param functionArguments the values of {@code $1} and so on, if this scope is part of a function's query
 */
record Scope(
        @Nullable Scope parent,
        Namespace namespace,
        Clause clause,
        QueryBlock block,
        WithClause.@Nullable Item commonTable,
        List<String> searchPath,
        boolean isStoredText,
        @Nullable ViewDefinition view,
        List<Expression> functionArguments) {
    static Scope createRoot(List<String> searchPath, boolean isStoredText) {
        return createRoot(searchPath, isStoredText, null);
    }

    static Scope createRoot(ViewDefinition view) {
        return createRoot(view.searchPath(), true, view);
    }

    private static Scope createRoot(List<String> searchPath, boolean isStoredText, @Nullable ViewDefinition view) {
        return new Scope(
                null,
                Namespace.EMPTY,
                Clause.DEFAULT,
                new QueryBlock(0, Map.of()),
                null,
                searchPath,
                isStoredText,
                view,
                List.of());
    }

    /** Returns the scope of a function that is called here. It sees only {@code parameters}, and continues this scope's levels. */
    Scope createFunctionRoot(Namespace parameters, List<String> functionPath, @Nullable ViewDefinition boundFunction) {
        return new Scope(
                null,
                parameters,
                Clause.FROM,
                new QueryBlock(block.level, Map.of()),
                null,
                functionPath,
                true,
                boundFunction,
                Field.getValues(parameters.fields()));
    }

    /** Returns whether this scope's own text is that of a view, which reads with the privileges of its owner. */
    boolean isInView() {
        return view != null && view.function() == null;
    }

    /** Returns whether {@code searchPath} was stored with this scope's text: a view, a {@code RETURN} body or a parameter's default. */
    boolean hasCreatorPath() {
        return view != null || (isStoredText && clause == Clause.DEFAULT && !searchPath.isEmpty());
    }

    Scope createChild(Namespace names, Clause childClause) {
        return new Scope(this, names, childClause, block, null, searchPath, isStoredText, view, functionArguments);
    }

    Scope createBlock(Clause blockClause) {
        return createBlock(blockClause, Map.of());
    }

    /** Returns the scope of a block that is nested in this one, and has no names yet. */
    Scope createBlock(Clause blockClause, Map<String, WindowSpecification> windows) {
        return new Scope(
                this,
                Namespace.EMPTY,
                blockClause,
                new QueryBlock(block.level + 1, windows),
                null,
                searchPath,
                isStoredText,
                view,
                functionArguments);
    }

    Scope addCommonTable(WithClause.Item table) {
        return new Scope(
                this, Namespace.EMPTY, clause, block, table, searchPath, isStoredText, view, functionArguments);
    }

    Scope withClause(Clause newClause) {
        return new Scope(
                parent, namespace, newClause, block, commonTable, searchPath, isStoredText, view, functionArguments);
    }

    /** Returns the innermost scope that satisfies {@code predicate}, or null. */
    @Nullable
    Scope findScope(Predicate<Scope> predicate) {
        Scope scope = this;
        while (scope != null && !predicate.test(scope)) {
            scope = scope.parent;
        }
        return scope;
    }

    /** See {@link AnalysisContext#laterColumnNames}. */
    Expression resolveColumn(List<String> parts, Multiset<String> laterColumnNames) {
        String name = parts.getLast();
        List<Field> fields;
        if (parts.size() > 1) {
            fields = resolveTable(parts.subList(0, parts.size() - 1)).fields();
        } else {
            Scope owner = findColumnScope(name);
            if (owner == null && !findTables(parts).isEmpty()) {
                Namespace.Table table = resolveTable(parts);
                if (table.isScalar()) {
                    return table.fields().getFirst().value();
                }
                throw SqlException.createUnsupported("the whole-row reference \"" + name + "\"");
            }
            fields = owner == null ? findHiddenFields(name) : owner.namespace.fields();
            // A hidden field accounts for one occurrence of its name.
            if (!isStoredText && !fields.isEmpty() && laterColumnNames.count(name) > (owner == null ? 1 : 0)) {
                rejectOuterReference(name, owner != null);
            }
        }
        List<Field> matches = Field.selectByName(fields, name);
        if (matches.isEmpty()) {
            throw new SqlException(
                    SqlState.UNDEFINED_COLUMN,
                    "column %s does not exist"
                            .formatted(parts.size() > 1 ? String.join(".", parts) : '"' + name + '"'));
        }
        if (matches.size() > 1) {
            throw new SqlException(SqlState.AMBIGUOUS_COLUMN, "column reference \"" + name + "\" is ambiguous");
        }
        return matches.getFirst().value();
    }

    /** Returns the table if {@code expression} is {@code table.*}, or a table name that no column hides. A scalar has no row. */
    Namespace.@Nullable Table findWholeRow(SqlExpression expression, ReferenceRecorder references) {
        List<String> qualifier = switch (expression) {
            case SqlExpression.Star star -> star.qualifier();
            case SqlExpression.ColumnName(List<String> parts, int _)
            when parts.size() == 1
                    && findColumnScope(parts.getFirst()) == null
                    && findTables(parts).stream().anyMatch(table -> !table.isScalar()) -> parts;
            default -> List.of();
        };
        references.recordTableUse(this, qualifier, expression.position());
        Namespace.Table table = qualifier.isEmpty() ? null : resolveTable(qualifier);
        return table == null || table.isScalar() ? null : table;
    }

    /** Returns the value of {@code function.*}, where the function returns a scalar. */
    Expression resolveScalarStar(SqlExpression.Star star) {
        Namespace.Table table = star.qualifier().isEmpty() ? null : resolveTable(star.qualifier());
        if (table == null || !table.isScalar()) {
            throw SqlException.createUnsupported("a row value in this context");
        }
        return table.fields().getFirst().value();
    }

    /** Throws 42702 unless the innermost scope with columns has {@code name}. Its items may pass on those of a past table. */
    private void rejectOuterReference(String name, boolean isVisible) {
        Scope innermost = findScope(scope -> !scope.namespace.fields().isEmpty());
        if (innermost == null) {
            return;
        }
        Namespace names = innermost.namespace;
        if ((isVisible ? Field.selectByName(names.fields(), name) : names.selectHiddenFields(name)).isEmpty()) {
            throw createLaterNameError(name);
        }
    }

    static SqlException createLaterNameError(String name) {
        return new SqlException(
                SqlState.AMBIGUOUS_COLUMN,
                "column reference \"%s\" is ambiguous, because a table that is read in the past got a column of that name later"
                        .formatted(name),
                "Qualify the column with the name of its table, and give a natural join an explicit condition.");
    }

    /** Returns the hidden fields called {@code name} of the innermost scope that has any. */
    private List<Field> findHiddenFields(String name) {
        Scope owner =
                findScope(scope -> !scope.namespace.selectHiddenFields(name).isEmpty());
        return owner == null ? List.of() : owner.namespace.selectHiddenFields(name);
    }

    private @Nullable Scope findColumnScope(String name) {
        return findScope(
                scope -> !Field.selectByName(scope.namespace.fields(), name).isEmpty());
    }

    Namespace.Table resolveTable(List<String> qualifier) {
        List<Namespace.Table> matches = findTables(qualifier);
        if (matches.isEmpty()) {
            throw new SqlException(
                    SqlState.UNDEFINED_TABLE, "missing FROM-clause entry for table \"" + qualifier.getLast() + "\"");
        }
        if (matches.size() > 1) {
            throw new SqlException(
                    SqlState.AMBIGUOUS_ALIAS, "table reference \"" + qualifier.getLast() + "\" is ambiguous");
        }
        return matches.getFirst();
    }

    List<Namespace.Table> findTables(List<String> qualifier) {
        Predicate<Namespace.Table> isMatch = table -> table.matchesQualifier(qualifier);
        Scope owner = findScope(scope -> scope.namespace.tables().stream().anyMatch(isMatch));
        return owner == null
                ? List.of()
                : owner.namespace.tables().stream().filter(isMatch).toList();
    }
}
