package gangway.expression.kernel;

import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import gangway.columnar.simd.FlagLoops;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression.Call;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Kernels for the functions that return one of their arguments after comparing them. */
public final class ChoiceKernels {
    private ChoiceKernels() {}

    /** Creates the kernel of {@code greatest} or {@code least}, which ignore NULL arguments. */
    public static Kernel createExtreme(Call call, ComparisonOperator replacesResult, Kernel boxed) {
        DataType type = call.type();
        if (!canCompareVectors(call)
                || call.arguments().stream()
                        .anyMatch(argument -> argument.type().scale() != type.scale())) {
            return boxed;
        }
        List<Kernel> steps = call.arguments().stream()
                .skip(1)
                .map(_ -> createExtremeOfTwo(type, replacesResult))
                .toList();
        return (arguments, rowCount, excluded) -> {
            Vector result = arguments[0];
            for (int index = 1; index < arguments.length; index++) {
                result = steps.get(index - 1).apply(new Vector[] {arguments[index], result}, rowCount, excluded);
            }
            return result;
        };
    }

    public static Kernel createNullIf(Call call, Kernel boxed) {
        if (!canCompareVectors(call)
                || call.arguments().getFirst().type().scale() != call.type().scale()) {
            return boxed;
        }
        ComparisonKernel comparison = new ComparisonKernel(
                ComparisonOperator.EQUAL,
                call.arguments().getFirst().type(),
                call.arguments().getLast().type());
        KernelBuffers buffers = new KernelBuffers();
        KernelBuffers resultBuffers = new KernelBuffers();
        return (arguments, rowCount, excluded) -> {
            boolean[] nulls = resultBuffers.getFlags(rowCount);
            FlagLoops.flagEqual(testRows(comparison, arguments, rowCount, excluded, buffers), rowCount, 1, nulls);
            return arguments[0].withNulls(resultBuffers.mergeFlags(nulls, arguments[0].nulls(), rowCount));
        };
    }

    /** The arguments are a candidate and the result so far. */
    private static Kernel createExtremeOfTwo(DataType type, ComparisonOperator replacesResult) {
        ComparisonKernel comparison = new ComparisonKernel(replacesResult, type, type);
        BranchSelector selector = new BranchSelector(type, 2);
        KernelBuffers buffers = new KernelBuffers();
        return (arguments, rowCount, excluded) -> {
            long[] choices = testRows(comparison, arguments, rowCount, excluded, buffers);
            boolean[] resultNulls = arguments[1].nulls();
            if (resultNulls != null) {
                FlagLoops.replaceFlagged(choices, resultNulls, rowCount, 1, choices);
            }
            selector.setResult(0, arguments[1]);
            selector.setResult(1, arguments[0]);
            return selector.mergeResults(choices, rowCount);
        };
    }

    /** Returns 1 where the comparison is true, and 0 where it is false or NULL. */
    private static long[] testRows(
            ComparisonKernel comparison,
            Vector[] operands,
            int rowCount,
            boolean @Nullable [] excluded,
            KernelBuffers buffers) {
        boolean[] nulls = buffers.mergeFlags(
                buffers.mergeFlags(excluded, operands[0].nulls(), rowCount), operands[1].nulls(), rowCount);
        return buffers.replaceNulls(comparison.apply(operands, rowCount, nulls), 0, rowCount);
    }

    /** The other types are compared by their sort keys. */
    private static boolean canCompareVectors(Call call) {
        return call.arguments().stream()
                .map(argument -> argument.type().kind())
                .noneMatch(kind -> kind == TypeKind.JSONB || kind == TypeKind.CHAR || kind == TypeKind.ARRAY);
    }
}
