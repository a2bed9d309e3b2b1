package gangway.sql.analysis;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import gangway.columnar.SqlException;
import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.expression.Expressions;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.ReadPoint;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.RelationResolver;
import gangway.plan.catalog.ViewDefinition;
import gangway.sql.bound.BoundExpression.AggregateCall;
import gangway.sql.bound.BoundExpression.SetReturningCall;
import gangway.sql.bound.BoundExpression.Sublink;
import gangway.sql.bound.BoundExpression.WindowCall;
import gangway.sql.bound.BoundTrees;
import gangway.sql.bound.SizeLimits;
import gangway.sql.syntax.QueryBody;
import gangway.sql.syntax.SqlExpression;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The mutable state of the binding of one statement. */
final class AnalysisContext {
    /** The body whose select list is the result of the statement, if that is a query. */
    final @Nullable QueryBody resultBody;

    final Function<QualifiedName, @Nullable Relation> relations;
    final ParameterCollector parameters;
    final Set<Relation> readRelations = new LinkedHashSet<>();
    final ReferenceRecorder references = new ReferenceRecorder();
    final ColumnNames columnNames = new ColumnNames();
    final SizeLimits limits = new SizeLimits();

    /** The {@code WITH} items that are being bound, by their bodies. */
    final IdentityHashMap<QueryBody, RecursionAnalyzer> recursions = new IdentityHashMap<>();

    /** The ids of the SQL functions whose queries are being bound. */
    final Deque<Long> functionStack = new ArrayDeque<>();

    /** The innermost function that is being analyzed, if it has a string body. */
    @Nullable
    ViewDefinition stringFunction;

    /** The reads of past tables that can affect the column order of the views and functions that are being bound. */
    final List<PastRead> pastReads = new ArrayList<>();

    /** Lists the overloads of a SQL function. A default or a constraint can call none. */
    Function<QualifiedName, List<ViewDefinition>> functions = _ -> List.of();

    /** Resolves the value of a function's {@code SET search_path}. */
    UnaryOperator<List<String>> pathResolver = elements -> elements;

    /** The search path of the statement. */
    List<String> searchPath = List.of();

    /** The {@code SET search_path} of the innermost function that has one and is being bound. It replaces {@link #searchPath}. */
    @Nullable
    List<String> pathSetting;

    /** The ids of the functions whose literals are known to have fixed values. */
    final Set<Long> checkedFunctionIds = new HashSet<>();

    /** Resolves past reads; null if only the stored text of a view or a default is analyzed. */
    @Nullable
    RelationResolver pastRelations;

    /** The point at which the statement reads the view that is being expanded, if it names one. */
    @Nullable
    ReadPoint viewPoint;

    /** The columns of past tables that views have read so far, and whose types differ from the present ones. */
    int convertedColumnCount;

    /** The column names that the past tables of the statement's own text have only in the present, once for each table reference. */
    final Multiset<String> laterColumnNames = HashMultiset.create();

    /** The number of views whose queries are being bound. */
    int viewDepth;

    boolean hasCompositeValue;
    boolean hasDroppedColumn;

    private final IdentityHashMap<SqlExpression.FunctionCall, Integer> idsByCall = new IdentityHashMap<>();
    private int lastId = Call.NO_ID;

    AnalysisContext(
            @Nullable QueryBody resultBody,
            Function<QualifiedName, @Nullable Relation> relations,
            ParameterCollector parameters) {
        this.resultBody = resultBody;
        this.relations = relations;
        this.parameters = parameters;
    }

    void enableFunctions(RelationResolver resolver, List<String> statementPath) {
        functions = resolver::listFunctions;
        pathResolver = resolver::resolveSearchPath;
        searchPath = statementPath;
    }

    /** Returns the point at which the current text reads its tables, or null for the present. */
    @Nullable
    ReadPoint findReadPoint() {
        return viewPoint != null || pastRelations == null ? viewPoint : pastRelations.findDefaultPoint();
    }

    /** Returns a new id for a volatile call or a subquery. */
    int createId() {
        return ++lastId;
    }

    /** Returns the id of the volatile {@code call}, which is the same if its text is bound again, as that of a named window is. */
    int getCallId(SqlExpression.FunctionCall call) {
        return idsByCall.computeIfAbsent(call, _ -> createId());
    }

    /** Returns a copy of {@code value} whose volatile calls are evaluated separately. Both read the same subqueries, aggregates and windows. */
    Expression copyValue(Expression value) {
        countRepetition(value);
        return renewCallIds(value);
    }

    /** Counts one more use of {@code value}, with its subqueries, which each traversal visits again. */
    void countRepetition(Expression value) {
        BoundTrees.visitExpression(value, _ -> limits.countExpressions(1), _ -> {});
    }

    private Expression renewCallIds(Expression value) {
        if (value instanceof Sublink
                || value instanceof AggregateCall
                || value instanceof WindowCall
                || value instanceof SetReturningCall) {
            return value;
        }
        Expression copy = Expressions.mapChildren(value, this::renewCallIds);
        return copy instanceof Call call && call.id() != Call.NO_ID ? call.withId(createId()) : copy;
    }

    /** Records the types that coercion gave to the parameters and literals of {@code value}, and returns it. */
    Expression recordCoercions(Expression value) {
        parameters.recordInferredTypes(value);
        references.recordCoercions(value);
        return value;
    }

    /** Runs {@code analysis}, and gives {@code position} to an error that has none. */
    static <T> T locateErrors(int position, Supplier<T> analysis) {
        try {
            return analysis.get();
        } catch (SqlException exception) {
            throw exception.getError().position() == 0
                    ? new SqlException(exception.getError().withPosition(position), exception)
                    : exception;
        }
    }
}
