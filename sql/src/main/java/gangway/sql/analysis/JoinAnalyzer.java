package gangway.sql.analysis;

import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Expression;
import gangway.expression.Expressions;
import gangway.expression.function.CoercionContext;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.function.SpecialForms;
import gangway.expression.function.TypeCoercion;
import gangway.sql.bound.BoundExpression.Column;
import gangway.sql.bound.BoundItem;
import gangway.sql.syntax.FromItem.JoinKind;
import gangway.sql.syntax.FromItem.JoinedTable;
import java.util.ArrayList;
import java.util.List;

/** Binds the condition and the result columns of an explicit join. */
final class JoinAnalyzer {
    private final AnalysisContext context;
    private final Scope blockScope;

    JoinAnalyzer(AnalysisContext context, Scope blockScope) {
        this.context = context;
        this.blockScope = blockScope;
    }

    Source analyzeJoin(JoinedTable join, Source left, Source right) {

        Namespace names = left.namespace().combineWith(right.namespace());
        if (join.condition() != null) {
            Expression condition = new ExpressionAnalyzer(context, blockScope.createChild(names, Clause.JOIN_CONDITION))
                    .analyzeCondition("JOIN/ON", join.condition());
            return new Source(new BoundItem.Join(join.kind(), left.item(), right.item(), condition), names);
        }
        List<Expression> equalities = new ArrayList<>();
        List<Field> mergedFields = new ArrayList<>();
        List<String> columnNames =
                join.isNatural() ? findCommonNames(left.namespace(), right.namespace()) : join.usingColumns();
        if (join.isNatural()) {
            rejectLaterNames(names, columnNames);
        }
        for (String name : columnNames) {
            Expression leftValue = findUsingColumn(left, name, "left");
            Expression rightValue = findUsingColumn(right, name, "right");
            if (!Field.selectByName(mergedFields, name).isEmpty()) {
                throw new SqlException(
                        SqlState.DUPLICATE_COLUMN,
                        "column name \"" + name + "\" appears more than once in USING clause");
            }
            context.references.recordColumns(List.of(leftValue, rightValue));
            equalities.add(FunctionRegistry.resolveOperator("=", leftValue, rightValue));
            mergedFields.add(new Field(name, mergeColumns(join.kind(), leftValue, rightValue)));
        }
        BoundItem item =
                new BoundItem.Join(join.kind(), left.item(), right.item(), Expressions.combineConjuncts(equalities));
        // A merged column that is not a column of one input belongs to the join.
        int number = blockScope.block().createItemNumber();
        List<Expression> computedValues = new ArrayList<>();
        List<Field> fields = new ArrayList<>(Field.mapValues(mergedFields, value -> {
            if (value instanceof Column) {
                return value;
            }
            computedValues.add(value);
            return new Column(blockScope.block().level, number, computedValues.size() - 1, value.type());
        }));
        names.fields().stream()
                .filter(field -> !columnNames.contains(field.name()))
                .forEach(fields::add);
        return new Source(
                computedValues.isEmpty() ? item : new BoundItem.Extended(number, item, computedValues),
                new Namespace(names.tables(), fields));
    }

    /** Throws 42702 if the present tables might have another common column. With a session's snapshot, both inputs are of one time. */
    private void rejectLaterNames(Namespace names, List<String> commonNames) {
        for (Field field : names.fields()) {
            if (!blockScope.isStoredText()
                    && context.laterColumnNames.contains(field.name())
                    && !commonNames.contains(field.name())
                    && context.pastRelations != null
                    && context.pastRelations.findDefaultPoint() == null) {
                throw Scope.createLaterNameError(field.name());
            }
        }
    }

    private static List<String> findCommonNames(Namespace left, Namespace right) {
        return left.fields().stream()
                .map(Field::name)
                .filter(name -> !Field.selectByName(right.fields(), name).isEmpty())
                .toList();
    }

    private static Expression findUsingColumn(Source source, String name, String side) {
        List<Field> matches = Field.selectByName(source.namespace().fields(), name);
        if (matches.isEmpty()) {
            matches = source.namespace().selectHiddenFields(name);
        }
        if (matches.isEmpty()) {
            throw new SqlException(
                    SqlState.UNDEFINED_COLUMN,
                    "column \"%s\" specified in USING clause does not exist in %s table".formatted(name, side));
        }
        if (matches.size() > 1) {
            throw new SqlException(
                    SqlState.AMBIGUOUS_COLUMN,
                    "common column name \"%s\" appears more than once in %s table".formatted(name, side));
        }
        return matches.getFirst().value();
    }

    private static Expression mergeColumns(JoinKind kind, Expression left, Expression right) {
        DataType type = TypeCoercion.getCommonType("JOIN/USING", List.of(left.type(), right.type()));
        // As in PostgreSQL, an inner join prefers the column that needs no conversion, which shows in a numeric's
        // scale.
        boolean usesRight = kind == JoinKind.RIGHT
                || (kind == JoinKind.INNER
                        && !left.type().equals(type)
                        && right.type().equals(type));
        return kind == JoinKind.FULL
                ? SpecialForms.createCoalesce(List.of(left, right))
                : TypeCoercion.coerce(usesRight ? right : left, type, CoercionContext.IMPLICIT);
    }
}
