package gangway.sql.analysis;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import gangway.expression.Expression;
import gangway.expression.Expression.Cast;
import gangway.expression.Expressions;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.ViewDefinition;
import gangway.sql.syntax.FromItem;
import gangway.sql.syntax.ObjectName;
import gangway.sql.syntax.SqlExpression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Records what the names and literals of a text resolve to, for {@link StoredTexts}. It is idle until it is started. */
final class ReferenceRecorder {
    /** One expansion of a table reference in the text of {@code view}. {@code values} has the relation's current columns. */
    record TableRead(
            ViewDefinition view, FromItem.TableReference reference, Relation relation, List<Expression> values) {}

    /** A {@code *} or {@code t.*} of a select list in the text of {@code view}. */
    record StarExpansion(ViewDefinition view, SqlExpression.Star star, Namespace namespace) {}

    /** A {@code regclass} literal in the text of {@code view}, which is null for a text that is not stored yet. */
    record RegclassLiteral(@Nullable ViewDefinition view, int position, Relation relation) {}

    /**
     * A name in an expression of {@code view} that refers to a table without an alias.
     *
     * @param partCount the number of parts that name the table
     * @param needsSchema whether the last of those alone would be ambiguous or name another item
     */
    record TableUse(ViewDefinition view, QualifiedName table, int position, int partCount, boolean needsSchema) {}

    /** A select list item whose name differs between a statement and a stored view. {@code view} is as in {@link RegclassLiteral}. */
    record RequiredAlias(@Nullable ViewDefinition view, int lastPosition, String name) {}

    /** A call of a SQL function in the text of {@code view}. */
    record FunctionUse(ViewDefinition view, ObjectName writtenName, ViewDefinition function) {}

    private final List<FunctionUse> functionUses = new ArrayList<>();
    private final List<RequiredAlias> requiredAliases = new ArrayList<>();
    private final List<TableUse> tableUses = new ArrayList<>();
    private final List<SqlExpression.ColumnName> columnNames = new ArrayList<>();
    private final List<RegclassLiteral> regclassLiterals = new ArrayList<>();
    private final List<StarExpansion> starExpansions = new ArrayList<>();
    private final List<TableRead> tableReads = new ArrayList<>();
    // Equal columns of different blocks are told apart by identity: each item creates its columns once.
    private final List<List<Expression>> wholeRows = new ArrayList<>();
    private final Set<Expression> referencedValues = Sets.newIdentityHashSet();

    /** Equal literals can get different types, so they are told apart by identity. */
    private final IdentityHashMap<Expression, Integer> literalPositions = new IdentityHashMap<>();

    private final Map<Integer, Cast> sessionLiterals = new HashMap<>();
    private boolean isRecording;
    private @Nullable ViewDefinition literalSource;

    /** Literals are recorded from the text of {@code view}, which is null for a text that is not stored yet. */
    void startRecording(@Nullable ViewDefinition view) {
        literalSource = view;
        isRecording = true;
    }

    boolean isRecording() {
        return isRecording;
    }

    void recordExpression(Scope scope, SqlExpression syntax, Expression value) {
        if (isRecording) {
            switch (syntax) {
                case SqlExpression.ColumnName(List<String> parts, int position) -> {
                    referencedValues.add(value);
                    columnNames.add((SqlExpression.ColumnName) syntax);
                    recordTableUse(scope, parts.subList(0, parts.size() - 1), position);
                }
                case SqlExpression.Literal literal
                when Objects.equals(scope.view(), literalSource) -> literalPositions.put(value, literal.position());
                default -> recordCoercions(value);
            }
        }
    }

    /** Records columns that the text reads without naming them, as through {@code *} or {@code USING}. */
    void recordColumns(List<Expression> values) {
        if (isRecording) {
            referencedValues.addAll(values);
        }
    }

    /** Finds the literals that coercion left unparsed, because their values depend on the session. */
    void recordCoercions(Expression expression) {
        if (isRecording) {
            Expressions.visitNodes(expression, node -> {
                if (node instanceof Cast cast
                        && Literals.isUnknown(cast.operand())
                        && literalPositions.containsKey(cast.operand())) {
                    sessionLiterals.put(literalPositions.get(cast.operand()), cast);
                }
            });
        }
    }

    /** Records the table that {@code qualifier} names, unless that is empty. */
    void recordTableUse(Scope scope, List<String> qualifier, int position) {
        if (!isRecording || scope.view() == null || qualifier.isEmpty()) {
            return;
        }
        Namespace.Table table = scope.resolveTable(qualifier);
        if (table.schema() != null) {
            boolean needsSchema = !scope.findTables(List.of(table.name())).equals(List.of(table));
            tableUses.add(new TableUse(
                    scope.view(),
                    new QualifiedName(table.schema(), table.name()),
                    position,
                    qualifier.size(),
                    needsSchema));
        }
    }

    List<TableUse> getTableUses(ViewDefinition view, QualifiedName originalName) {
        return tableUses.stream()
                .filter(use -> use.view.id() == view.id() && use.table.equals(originalName))
                .toList();
    }

    void recordFunctionUse(FunctionUse use) {
        if (isRecording) {
            functionUses.add(use);
        }
    }

    List<FunctionUse> getFunctionUses(ViewDefinition view) {
        return functionUses.stream().filter(use -> use.view.id() == view.id()).toList();
    }

    void recordWholeRow(List<Expression> values) {
        if (isRecording) {
            wholeRows.add(values);
        }
    }

    void recordStar(Scope scope, SqlExpression.Star star, Namespace namespace) {
        recordTableUse(scope, star.qualifier(), star.position());
        if (isRecording && scope.view() != null) {
            starExpansions.add(new StarExpansion(scope.view(), star, namespace));
        }
    }

    /** Returns the asterisks that stand for columns of {@code read}. */
    List<StarExpansion> getStarExpansions(TableRead read) {
        return starExpansions.stream()
                .filter(expansion -> expansion.view.id() == read.view.id()
                        && countCommonColumns(Field.getValues(expansion.namespace.fields()), read.values) > 0)
                .toList();
    }

    boolean readsWholeRow(TableRead read) {
        return wholeRows.stream()
                .anyMatch(row -> row.equals(read.values) && countCommonColumns(row, read.values) == row.size());
    }

    private static long countCommonColumns(List<Expression> left, List<Expression> right) {
        Set<Expression> leftColumns = Sets.newIdentityHashSet();
        leftColumns.addAll(left);
        return right.stream().filter(leftColumns::contains).count();
    }

    void recordTableRead(TableRead read) {
        if (isRecording) {
            tableReads.add(read);
        }
    }

    void recordRegclassLiteral(RegclassLiteral literal) {
        if (isRecording) {
            regclassLiterals.add(literal);
        }
    }

    /** Returns the relations that the {@code regclass} literals of {@code view} name, by position. */
    Map<Integer, Relation> getRegclassRelations(@Nullable ViewDefinition view) {
        Map<Integer, Relation> relations = new TreeMap<>();
        regclassLiterals.stream()
                .filter(literal -> Objects.equals(literal.view, view))
                .forEach(literal -> relations.put(literal.position, literal.relation));
        return relations;
    }

    void recordRequiredAlias(RequiredAlias alias) {
        requiredAliases.add(alias);
    }

    List<RequiredAlias> getRequiredAliases(@Nullable ViewDefinition view) {
        return requiredAliases.stream()
                .filter(alias -> Objects.equals(alias.view, view))
                .toList();
    }

    List<TableRead> getTableReads(ViewDefinition view) {
        return tableReads.stream().filter(read -> read.view.id() == view.id()).toList();
    }

    /** Returns the columns of {@code relation} that {@code view} reads. As in PostgreSQL, a whole-row reference adds none. */
    Set<Integer> getReferencedColumnIds(ViewDefinition view, Relation relation) {
        Set<Integer> columnIds = new HashSet<>();
        for (TableRead read : getTableReads(view)) {
            if (read.relation.name().equals(relation.name())) {
                Streams.forEachPair(read.relation.columns().stream(), read.values.stream(), (column, value) -> {
                    if (referencedValues.contains(value)) {
                        columnIds.add(column.id());
                    }
                });
            }
        }
        return columnIds;
    }

    List<SqlExpression.ColumnName> getColumnNames() {
        return columnNames;
    }

    /** Returns the session-dependent literals by position. */
    Map<Integer, Cast> getSessionLiterals() {
        return sessionLiterals;
    }
}
