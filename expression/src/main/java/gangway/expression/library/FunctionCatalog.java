package gangway.expression.library;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableList;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** All function definitions. Thread-safe. */
public final class FunctionCatalog {
    /**
     * In order of expected use. Each library is built on first access, because linking hundreds of lambdas would add
     * to the start-up time and memory of every worker.
     */
    private static final ImmutableList<Supplier<FunctionLibrary>> LIBRARIES = ImmutableList.of(
            createLazily(ArithmeticFunctions::defineFunctions),
            createLazily(DateTimeFieldFunctions::defineFunctions),
            createLazily(LikeFunctions::defineFunctions),
            createLazily(DateTimeFunctions::defineFunctions),
            createLazily(StringFunctions::defineFunctions),
            createLazily(SubstringFunctions::defineFunctions),
            createLazily(RoundingFunctions::defineFunctions),
            createLazily(SessionFunctions::defineFunctions),
            createLazily(ConditionalFunctions::defineFunctions),
            createLazily(SeriesFunctions::defineFunctions),
            createLazily(MathFunctions::defineFunctions),
            createLazily(FormattingFunctions::defineFunctions),
            createLazily(RegexFunctions::defineFunctions),
            createLazily(ArrayFunctions::defineFunctions),
            createLazily(EncodingFunctions::defineFunctions),
            createLazily(JsonFunctions::defineFunctions),
            createLazily(JsonbFunctions::defineFunctions),
            createLazily(JsonbPathFunctions::defineFunctions));

    private FunctionCatalog() {}

    /** Returns the definition that a {@code Call.signature} identifies. */
    public static FunctionDefinition getDefinition(String id) {
        for (Supplier<FunctionLibrary> library : LIBRARIES) {
            FunctionDefinition definition = library.get().findDefinition(id);
            if (definition != null) {
                return definition;
            }
        }
        throw new SqlException(SqlState.UNDEFINED_FUNCTION, "function %s does not exist on this node".formatted(id));
    }

    public static List<FunctionDefinition> getAllDefinitions() {
        return LIBRARIES.stream()
                .flatMap(library -> library.get().getDefinitions().stream())
                .toList();
    }

    private static Supplier<FunctionLibrary> createLazily(Consumer<FunctionLibrary> definer) {
        return Suppliers.memoize(() -> {
            FunctionLibrary library = new FunctionLibrary();
            definer.accept(library);
            library.defineOrdinalities();
            return library;
        });
    }
}
