package gangway.sql.functions;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Constant;
import gangway.expression.Expressions;
import gangway.expression.SessionValues;
import gangway.expression.evaluation.ConstantFolder;
import gangway.expression.evaluation.Evaluator;
import gangway.expression.function.TypeCoercion;
import gangway.expression.library.FunctionCatalog;
import gangway.expression.text.OutputBuffer;
import gangway.expression.text.TextCodec;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.RelationResolver;
import gangway.sql.algebra.Definition;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNodes;
import gangway.sql.analysis.AnalyzedStatement;
import gangway.sql.analysis.Analyzer;
import gangway.sql.syntax.SqlParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks types, casts and functions against the outcomes that PostgreSQL 18 gave, with the C.UTF-8 locale. A line of a
 * case file is {@code expression => outcome}, followed by {@code != outcome} where Gangway has a documented difference.
 */
class FunctionCasesTest {
    private static final SessionValues SESSION =
            new SessionValues("Europe/Berlin", 0, 0, "admin", "admin", List.of("public"), 0);
    private static final EvaluationContext CONTEXT = () -> SESSION;
    private static final int ROW_COUNT = 3;

    private static final class EmptyCatalog implements RelationResolver {
        @Override
        public boolean hasSchema(String schema) {
            return false;
        }

        @Override
        public Relation findRelation(QualifiedName name) {
            return null;
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "arrays",
                "casts",
                "conditions",
                "dates",
                "formatting",
                "intervals",
                "json",
                "numbers",
                "patterns",
                "sets",
                "strings"
            })
    void givesExpectedOutcomeForConstantsAndForColumns(String name) throws IOException {
        List<String> failures = new ArrayList<>();
        List<String> cases = Files.readAllLines(Path.of("src/test/resources/functions", name + ".txt")).stream()
                .filter(line -> !line.isEmpty() && !line.startsWith("#"))
                .toList();
        for (String line : cases) {
            List<String> parts = Splitter.onPattern(" => | != ").splitToList(line);
            for (boolean usesColumns : new boolean[] {false, true}) {
                String outcome = computeOutcome(parts.getFirst(), usesColumns);
                if (!outcome.equals(parts.getLast())) {
                    failures.add("%s, but got %s%s".formatted(line, outcome, usesColumns ? " from columns" : ""));
                    break;
                }
            }
        }
        assertThat(cases).isNotEmpty();
        assertThat(String.join("\n", failures)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "strpos(repeat('a', 30000), repeat('a', 1000) || 'ba')",
                "replace(repeat('a', 30000), repeat('a', 1000) || 'ba', '')",
                "split_part(repeat('a', 30000), repeat('a', 1000) || 'ba', 1)",
                "string_to_array(repeat('a', 30000), repeat('a', 1000) || 'ba')",
                "gcd(factorial(3000) + 1, repeat('7', 9000)::numeric)",
                "ltrim(repeat('a', 30000), repeat('b', 1000) || 'a')",
                "rtrim(repeat('a', 30000), repeat('b', 1000) || 'a')",
                "repeat('a', 30000) LIKE '%' || repeat('a_', 500) || 'b%'",
                "repeat('a', 3000) ~ '(?=a*b)'",
                "regexp_count(repeat('a', 3000), 'a|a*b')",
                "regexp_replace(repeat('a', 3000), '', repeat('\\1', 1000), 'g')",
                "(repeat('[', 100) || repeat('1,', 40000) || '1' || repeat(']', 100))::jsonb",
                "('[' || repeat('1,', 1000) || '2]')::jsonb @> ('[' || repeat('2,', 1000) || '2]')::jsonb"
            })
    void cancelsOneCallWithSuperlinearWork(String sql) {
        SqlException cancellation = new SqlException(SqlState.QUERY_CANCELED, "canceled");
        EvaluationContext canceledContext = new EvaluationContext() {
            @Override
            public SessionValues getSession() {
                return SESSION;
            }

            @Override
            public void checkpoint() {
                throw cancellation;
            }
        };

        assertThatThrownBy(() -> Evaluator.evaluateConstant(analyzeExpression(sql), canceledContext))
                .isSameAs(cancellation);
    }

    @Test
    void truncatesLongValueInErrorMessage() {
        assertThatThrownBy(() -> Evaluator.evaluateConstant(analyzeExpression("repeat('x', 100000)::integer"), CONTEXT))
                .message()
                .startsWith("invalid input syntax")
                .hasSize(8192);
    }

    private static String computeOutcome(String sql, boolean usesColumns) {
        try {
            Expression expression = analyzeExpression(sql);
            if (expression instanceof Call call
                    && FunctionCatalog.getDefinition(call.signature()).returnsSet()) {
                List<Object> arguments = call.arguments().stream()
                        .map(argument -> Evaluator.evaluateConstant(argument, CONTEXT))
                        .toList();
                return describeValue(
                        DataType.ofArray(call.type()),
                        Lists.newArrayList(Evaluator.generateRows(call, arguments, CONTEXT)));
            }
            return describeValue(
                    expression.type(),
                    usesColumns
                            ? evaluateOnColumns(expression)
                            : Evaluator.evaluateConstant(
                                    ConstantFolder.foldConstants(expression, List.of(), CONTEXT), CONTEXT));
        } catch (SqlException exception) {
            return "ERROR " + exception.getState().getCode();
        }
    }

    private static Expression analyzeExpression(String sql) {
        AnalyzedStatement statement = Analyzer.analyzeStatement(
                SqlParser.parseStatement("SELECT " + sql), null, List.of(), new EmptyCatalog(), List.of());
        Map<Expression, Expression> definitions = new HashMap<>();
        for (QueryNode node : QueryNodes.listNodes(statement.tree())) {
            List<Definition<Expression>> computed = switch (node) {
                case QueryNode.Extend extend -> extend.definitions();
                case QueryNode.Generate generate -> generate.calls();
                default -> List.of();
            };
            computed.forEach(definition -> definitions.put(definition.column(), definition.value()));
        }
        return inlineDefinitions(statement.outputs().getFirst(), definitions);
    }

    private static Expression inlineDefinitions(Expression expression, Map<Expression, Expression> definitions) {
        return Expressions.rewriteBottomUp(
                expression,
                node -> node instanceof ColumnReference ? inlineDefinitions(definitions.get(node), definitions) : node);
    }

    /** Replaces each constant by a column, which selects other kernels. */
    private static Object evaluateOnColumns(Expression expression) {
        List<DataType> types = new ArrayList<>();
        List<Object> row = new ArrayList<>();
        Expression rewritten = Expressions.rewriteBottomUp(expression, node -> {
            if (!(node instanceof Constant constant)) {
                return node;
            }
            types.add(constant.type());
            row.add(constant.value());
            return new ColumnReference(row.size() - 1, constant.type());
        });
        Vector result = Evaluator.compile(rewritten, CONTEXT)
                .evaluate(Batch.fromRows(types, Collections.nCopies(ROW_COUNT, row)));
        return Values.getValue(expression.type(), result, ROW_COUNT - 1);
    }

    /** Also checks that the byte-level codec methods agree with the boxed ones. */
    private static String describeValue(DataType type, Object value) {
        if (value == null) {
            return TypeCoercion.removeModifiers(type) + " NULL";
        }
        TextCodec codec = TextCodec.forType(type, SESSION);
        String text = codec.formatValue(value);
        byte[] bytes = text.getBytes(UTF_8);
        VectorBuilder parsed = new VectorBuilder(type);
        codec.parseInto(bytes, 0, bytes.length, parsed);
        OutputBuffer output = new OutputBuffer();
        codec.formatRow(parsed.build(), 0, output);
        assertThat(output).hasToString(text);
        return TypeCoercion.removeModifiers(type) + " <" + text.replace("\n", "\\n") + ">";
    }
}
