package gangway.sql.analysis;

import com.google.common.collect.Iterables;
import gangway.columnar.SqlException;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import gangway.expression.Expressions;
import gangway.expression.SessionValues;
import gangway.expression.evaluation.ConstantFolder;
import gangway.expression.function.FunctionRegistry;
import gangway.plan.catalog.TableConstraint;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.RowChecker;
import gangway.sql.lowering.Lowering;
import gangway.sql.syntax.SqlEditor;
import gangway.sql.syntax.SqlExpression;
import gangway.sql.syntax.SqlParser;
import gangway.sql.syntax.SqlText;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Binds the conditions of {@code CHECK} constraints, which the catalog stores as text. */
public final class CheckConstraints {
    private final AnalysisContext context =
            new AnalysisContext(null, _ -> null, new ParameterCollector(List.of(), null));
    private final Expression condition;

    private CheckConstraints(TableDefinition table, String sql) {
        context.references.startRecording(null);
        List<Field> fields = new ArrayList<>();
        table.columns()
                .forEach(column -> fields.add(
                        new Field(column.name(), new Expression.ColumnReference(fields.size(), column.type()))));
        Namespace names =
                Namespace.ofTable(table.name().schema(), table.name().name(), fields, Expression.Constant.TRUE, null);
        condition = new ExpressionAnalyzer(
                        context,
                        Scope.createRoot(List.of(), true)
                                .createBlock(Clause.CHECK)
                                .createChild(names, Clause.CHECK))
                .analyzeCondition("CHECK", SqlParser.parseExpression(sql));
        context.references.recordCoercions(condition);
    }

    private Expression lowerCondition() {
        return RowLogicAnalyzer.applyFinalRewrites(Lowering.lowerValue(condition));
    }

    /** Returns the enforced checks of {@code table}, with the stable functions of {@code context} evaluated. */
    public static List<RowChecker.Check> compileChecks(TableDefinition table, EvaluationContext context) {
        List<RowChecker.Check> checks = new ArrayList<>();
        for (TableConstraint.Check check : Iterables.filter(table.constraints(), TableConstraint.Check.class)) {
            if (check.isEnforced()) {
                Expression condition = new CheckConstraints(table, check.sql()).lowerCondition();
                checks.add(new RowChecker.Check(
                        check.name(), ConstantFolder.foldConstants(condition, List.of(), context)));
            }
        }
        return checks;
    }

    /** Validates {@code sql}, and returns a constraint whose text has no table name, and no literal that depends on the session. */
    public static TableConstraint.Check bindCheck(
            TableDefinition table, String name, String sql, boolean isEnforced, SessionValues session) {
        CheckConstraints analysis = new CheckConstraints(table, sql);
        Expression condition = analysis.condition;
        RowLogicAnalyzer.rejectSubqueries(List.of(condition), "a check constraint", "Use only the columns of the row.");
        Expressions.visitNodes(condition, CompositeValue::rejectNode);
        if (isEnforced
                && (FunctionRegistry.isVolatile(condition)
                        || FunctionRegistry.callsServer(analysis.lowerCondition()))) {
            throw SqlException.createUnsupported(
                    "a volatile function, or one that reads the catalog or a setting, in a check constraint");
        }
        return new TableConstraint.Check(
                name,
                Expressions.getColumnIndexes(condition).stream()
                        .mapToObj(index -> table.columns().get(index).id())
                        .toList(),
                StoredTexts.replaceLiterals(
                        analysis.context,
                        analysis.editColumnNames(sql, (column, parts) -> parts == 1 ? null : column),
                        session),
                isEnforced);
    }

    /** Returns {@code check}, a constraint of {@code table}, after the renaming of a column. */
    public static TableConstraint.Check renameColumn(
            TableDefinition table, TableConstraint.Check check, String oldName, String newName) {
        String sql = new CheckConstraints(table, check.sql())
                .editColumnNames(check.sql(), (column, _) -> column.equals(oldName) ? newName : null)
                .buildText();
        return new TableConstraint.Check(check.name(), check.columnIds(), sql, check.isEnforced());
    }

    /** {@code renamer} gets the name of each column and the number of its parts, and returns null to keep its text. */
    private SqlEditor editColumnNames(String sql, BiFunction<String, Integer, @Nullable String> renamer) {
        SqlEditor editor = new SqlEditor(sql);
        for (SqlExpression.ColumnName column : context.references.getColumnNames()) {
            String name = renamer.apply(column.parts().getLast(), column.parts().size());
            if (name != null) {
                editor.replaceQualifier(column.position(), column.parts().size(), SqlText.quoteIdentifier(name));
            }
        }
        return editor;
    }
}
