package gangway.expression.library;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import gangway.columnar.ClusterVersion;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.expression.FailureRisk;
import gangway.expression.Volatility;
import gangway.expression.kernel.BoxedKernel;
import gangway.expression.kernel.Kernel;
import gangway.expression.kernel.LongKernels;
import gangway.expression.kernel.Row;
import gangway.expression.kernel.RowFunction;
import gangway.expression.value.DateTimes;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One overload with its implementation. By default it is strict and immutable, and ordinary values can make it fail. It changes only while it is defined. */
public final class FunctionDefinition {
    /** Chooses a specialized kernel for one call site. */
    @FunctionalInterface
    interface KernelFactory {
        /** Returns a kernel that is equivalent to {@code boxed}, which it may use or return. */
        Kernel createKernel(Call call, EvaluationContext context, Kernel boxed);
    }

    public static final String ORDINALITY_SUFFIX = "_ordinality";

    private final FunctionSignature signature;
    private final @Nullable RowFunction function;

    /** The date and timestamp parameters. {@link #function} and the kernel see only finite values of them. */
    private final int[] dateIndexes;

    private @Nullable KernelFactory kernelFactory;
    private @Nullable Function<Row, Kernel> unboxedKernelFactory;
    private @Nullable Function<Call, Expression> rewriter;
    private @Nullable RowFunction infinityRule;
    private Volatility volatility = Volatility.IMMUTABLE;
    private FailureRisk failureRisk = FailureRisk.ORDINARY_VALUES;
    private int totalArgumentIndex = -1;
    private int clusterVersion = ClusterVersion.FIRST;
    private boolean isStrict = true;
    private boolean returnsSet;
    private boolean readsCatalog;
    private boolean isCacheable;
    private boolean callsServer;
    private boolean hasSideEffect;

    /** {@code function} is null if the function is unboxed, or if every call is rewritten to other functions. */
    FunctionDefinition(FunctionSignature signature, @Nullable RowFunction function) {
        this.signature = signature;
        this.function = function;
        dateIndexes = IntStream.range(0, signature.minArgumentCount())
                .filter(index -> signature.getParameter(index) instanceof DeclaredType.Concrete(DataType type)
                        && DateTimes.hasInfinity(type.kind()))
                .toArray();
    }

    public FunctionSignature getSignature() {
        return signature;
    }

    public Volatility getVolatility() {
        return volatility;
    }

    /** {@code GUARDED_VALUES} refers to the last argument. {@code EXTREME_VALUES} has no risk if each argument is a numeric with a precision. */
    public FailureRisk getFailureRisk() {
        return failureRisk;
    }

    /** Returns the index of the argument for whose every value the function has a result if the others are valid, or -1. */
    public int getTotalArgumentIndex() {
        return totalArgumentIndex;
    }

    /** Returns the cluster version from which a statement can name this overload. */
    public int getClusterVersion() {
        return clusterVersion;
    }

    /** Hides a new overload until every worker has it. */
    @CanIgnoreReturnValue
    FunctionDefinition sinceVersion(int version) {
        clusterVersion = version;
        return this;
    }

    public boolean isStrict() {
        return isStrict;
    }

    public boolean returnsSet() {
        return returnsSet;
    }

    public boolean hasSideEffect() {
        return hasSideEffect;
    }

    /** Returns whether the result may depend on the statement's time, its session or the server, so that it must not be cached. */
    public boolean readsStatementState() {
        return volatility != Volatility.IMMUTABLE && !isCacheable;
    }

    /** Returns whether only a coordinator can evaluate the function, through {@link EvaluationContext#callServerFunction}. */
    public boolean callsServer() {
        return callsServer;
    }

    public boolean readsCatalog() {
        return readsCatalog;
    }

    /** Returns the expression for a call with coerced {@code arguments} and the declared result {@code type}. */
    public Expression createCall(List<Expression> arguments, DataType type) {
        Call call = new Call(signature.id(), List.copyOf(arguments), type);
        return rewriter == null ? call : rewriter.apply(call);
    }

    public Kernel createKernel(Call call, EvaluationContext context) {
        if (returnsSet) {
            throw SqlException.createUnsupported(
                    "set-returning function %s in this context".formatted(signature.name()));
        }
        if (unboxedKernelFactory != null) {
            Kernel general = unboxedKernelFactory.apply(new Row(call.arguments(), context));
            return kernelFactory == null ? general : kernelFactory.createKernel(call, context, general);
        }
        RowFunction finite = requireNonNull(function, signature.id());
        Kernel boxed = new BoxedKernel(
                dateIndexes.length == 0 ? finite : row -> applyToDates(finite, row, call.type()),
                call.arguments(),
                call.type(),
                context);
        return kernelFactory == null
                ? boxed
                : LongKernels.guardInfinity(dateIndexes, kernelFactory.createKernel(call, context, boxed), boxed);
    }

    /** Without a rule, a date or timestamp that is computed from an infinite first one has the same value. */
    private @Nullable Object applyToDates(RowFunction finite, Row row, DataType resultType) {
        for (int index : dateIndexes) {
            if (row.getValue(index) instanceof Long value && DateTimes.isInfinite(value)) {
                if (infinityRule != null) {
                    return infinityRule.apply(row);
                }
                if (index == dateIndexes[0] && DateTimes.hasInfinity(resultType.kind())) {
                    return value;
                }
                throw SqlException.createUnsupported(
                        "applying %s to an infinite date or timestamp".formatted(signature.name()));
            }
        }
        return finite.apply(row);
    }

    /** Returns the function that numbers the rows of this set-returning function. */
    FunctionDefinition createOrdinality() {
        RowFunction generator = requireNonNull(function);
        FunctionDefinition ordinality = new FunctionDefinition(
                signature.deriveSignature(
                        signature.name() + ORDINALITY_SUFFIX, new DeclaredType.Concrete(DataType.BIGINT)),
                row -> {
                    AtomicLong rowCount = new AtomicLong();
                    return Iterators.transform(
                            (Iterator<?>) requireNonNull(generator.apply(row)), _ -> rowCount.incrementAndGet());
                });
        ordinality.isStrict = isStrict;
        ordinality.isCacheable = isCacheable;
        return ordinality.setVolatility(volatility).markSetReturning();
    }

    @SuppressWarnings("unchecked") // RowFunction defines the result of a set-returning function.
    public Iterator<@Nullable Object> generateRows(Row row) {
        for (int index = 0; isStrict && index < row.getCount(); index++) {
            if (row.isNull(index)) {
                return Collections.<@Nullable Object>emptyIterator();
            }
        }
        return (Iterator<@Nullable Object>)
                requireNonNull(requireNonNull(function).apply(row));
    }

    @CanIgnoreReturnValue
    FunctionDefinition setKernel(KernelFactory factory) {
        kernelFactory = factory;
        return this;
    }

    @CanIgnoreReturnValue
    FunctionDefinition setUnboxedKernel(Function<Row, Kernel> factory) {
        unboxedKernelFactory = factory;
        return this;
    }

    /** Sets a step that runs at resolution, to refine the result type or to express the call by other functions. */
    @CanIgnoreReturnValue
    FunctionDefinition setRewriter(Function<Call, Expression> callRewriter) {
        rewriter = callRewriter;
        return this;
    }

    /** Sets the function for the rows in which a date or timestamp argument is infinite. */
    @CanIgnoreReturnValue
    FunctionDefinition setInfinityRule(RowFunction rule) {
        infinityRule = rule;
        return this;
    }

    @CanIgnoreReturnValue
    FunctionDefinition setVolatility(Volatility newVolatility) {
        volatility = newVolatility;
        return this;
    }

    @CanIgnoreReturnValue
    FunctionDefinition setFailureRisk(FailureRisk risk) {
        failureRisk = risk;
        return this;
    }

    /** States that the function has a result for all arguments. The planner may then call it for rows that a query or view excludes. */
    @CanIgnoreReturnValue
    FunctionDefinition markTotal() {
        return setFailureRisk(FailureRisk.NONE);
    }

    /** Like {@link #markTotal}, for the calls in which only the argument at {@code argumentIndex} varies and the others are valid. */
    @CanIgnoreReturnValue
    FunctionDefinition markTotalIn(int argumentIndex) {
        totalArgumentIndex = argumentIndex;
        return this;
    }

    void setHasSideEffect() {
        hasSideEffect = true;
    }

    /** Like {@link #setVolatility}, for a function that reads only the time zone and text styles, which are in the result cache's key. */
    @CanIgnoreReturnValue
    FunctionDefinition setCacheableVolatility(Volatility newVolatility) {
        isCacheable = newVolatility != Volatility.VOLATILE;
        return setVolatility(newVolatility);
    }

    @CanIgnoreReturnValue
    FunctionDefinition setCallsServer() {
        callsServer = true;
        return this;
    }

    void setReadsCatalog() {
        readsCatalog = true;
    }

    @CanIgnoreReturnValue
    FunctionDefinition acceptNulls() {
        isStrict = false;
        return this;
    }

    @CanIgnoreReturnValue
    FunctionDefinition markSetReturning() {
        returnsSet = true;
        return this;
    }
}
