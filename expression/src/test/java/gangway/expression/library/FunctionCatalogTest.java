package gangway.expression.library;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.Constant;
import gangway.expression.SessionValues;
import gangway.expression.Volatility;
import gangway.expression.evaluation.Evaluator;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.text.TextCodec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class FunctionCatalogTest {
    private static final EvaluationContext CONTEXT =
            () -> new SessionValues("America/New_York", 0, 0, "admin", "admin", List.of(), 0);
    private static final ImmutableList<String> TEXTS = ImmutableList.of(
            "",
            "0",
            "1",
            "-1",
            "2",
            "0.5",
            "1e300",
            "-1e-300",
            "NaN",
            "-Infinity",
            "32767",
            "2147483647",
            "-2147483648",
            "9223372036854775807",
            "-9223372036854775808",
            "t",
            "a😀\\",
            "(a)|%_",
            "year",
            "epoch",
            "week",
            "millennium",
            "UTC",
            "hex",
            "S9.9V",
            "FM0.0EEEE",
            "RN9th",
            "YYYY DDD US J IW TZH",
            "%1$*s%",
            "4714-11-24 BC",
            "5874897-12-31",
            "294246-12-31 12:00",
            "2024-03-10 02:30",
            "24:00",
            "2147483647 months",
            "-2147483648 days",
            "-9223372036854775808 us",
            "{}",
            "{1,NULL}",
            "[1,{\"a\":2}]");

    private final Map<DataType, List<Expression>> samplesByType = new HashMap<>();

    @Test
    void everyFunctionReturnsItsDeclaredTypeOrSqlErrorForExtremeArguments() {
        Random random = new Random(1);
        List<String> failures = new ArrayList<>();
        for (FunctionDefinition definition : FunctionCatalog.getAllDefinitions()) {
            FunctionSignature signature = definition.getSignature();
            for (int iteration = 0; iteration < 60; iteration++) {
                List<Expression> arguments = drawArguments(signature, random);
                Throwable thrown = catchThrowable(() -> evaluateCall(definition, arguments, CONTEXT));
                if (thrown != null && !(thrown instanceof SqlException)) {
                    failures.add("%s with %s: %s".formatted(signature.id(), getValues(arguments), thrown));
                    break;
                }
            }
        }
        assertThat(String.join("\n", failures)).isEmpty();
    }

    /** Workers share the results of immutable expressions among sessions. */
    @Test
    void noImmutableFunctionReadsTheSession() {
        Random random = new Random(2);
        Set<String> readers = new TreeSet<>();
        for (FunctionDefinition definition : FunctionCatalog.getAllDefinitions()) {
            for (int iteration = 0; iteration < 200; iteration++) {
                List<Expression> arguments = drawArguments(definition.getSignature(), random);
                try {
                    if (FunctionRegistry.isImmutable(createCall(definition, arguments))) {
                        evaluateCall(definition, arguments, CONTEXT);
                        // Without a session, the use of any setting throws.
                        if (catchThrowable(() -> evaluateCall(definition, arguments, () -> null)) != null) {
                            readers.add(definition.getSignature().id());
                        }
                    }
                } catch (SqlException _) {
                    // The arguments are invalid for this function.
                }
            }
        }
        assertThat(readers).isEmpty();
    }

    private List<Expression> drawArguments(FunctionSignature signature, Random random) {
        int argumentCount = random.nextInt(
                signature.minArgumentCount(), signature.parameters().size() + 1);
        List<Expression> arguments = new ArrayList<>();
        for (DeclaredType parameter : signature.parameters().subList(0, argumentCount)) {
            List<Expression> samples =
                    samplesByType.computeIfAbsent(instantiateType(parameter), FunctionCatalogTest::createSamples);
            arguments.add(samples.get(random.nextInt(samples.size())));
        }
        return arguments;
    }

    private static Expression createCall(FunctionDefinition definition, List<Expression> arguments) {
        return definition.createCall(
                arguments, instantiateType(definition.getSignature().result()));
    }

    private static void evaluateCall(
            FunctionDefinition definition, List<Expression> arguments, EvaluationContext context) {
        Expression call = createCall(definition, arguments);
        Object value = definition.returnsSet()
                ? Iterators.getNext(Evaluator.generateRows((Call) call, getValues(arguments), context), null)
                : Evaluator.evaluateConstant(call, context);
        if (value != null) {
            assertThat(TextCodec.forType(call.type(), CONTEXT.getSession()).formatValue(value))
                    .isNotNull();
        }
    }

    private static List<Object> getValues(List<Expression> constants) {
        return constants.stream().map(constant -> ((Constant) constant).value()).toList();
    }

    private static DataType instantiateType(DeclaredType declared) {
        return switch (declared) {
            case DeclaredType.Concrete concrete -> concrete.type();
            case DeclaredType.Pseudo.ANYARRAY -> DataType.ofArray(DataType.BIGINT);
            default -> DataType.BIGINT;
        };
    }

    private static List<Expression> createSamples(DataType type) {
        List<Expression> samples = new ArrayList<>(List.of(new Constant(null, type)));
        for (String text : TEXTS) {
            try {
                samples.add(new Constant(
                        TextCodec.forType(type, SessionValues.DEFAULT).parseValue(text), type));
            } catch (SqlException _) {
                // The text is a sample for other types.
            }
        }
        return samples;
    }

    @Test
    void stableFunctionIsCachedOnlyIfItDeclaresThat() {
        FunctionSignature signature = FunctionSignature.parseDeclaration("get_value() int4");

        assertThat(new FunctionDefinition(signature, _ -> 1L)
                        .setVolatility(Volatility.STABLE)
                        .readsStatementState())
                .isTrue();
        assertThat(new FunctionDefinition(signature, _ -> 1L)
                        .setCacheableVolatility(Volatility.STABLE)
                        .readsStatementState())
                .isFalse();
    }
}
