package gangway.sql.analysis;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.ViewDefinition;
import gangway.sql.syntax.FromItem;
import gangway.sql.syntax.Query;
import gangway.sql.syntax.QueryBody;
import gangway.sql.syntax.SqlExpression;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks where a function's string body matches columns by position, in a past read. Positions decide unless a column of a past
 * table has moved since, and the two sides may have been written for different column orders.
 */
final class PastColumnOrder {
    private PastColumnOrder() {}

    /** Returns whether {@code fields}, the result of a {@code SETOF table} function, are the past columns of {@code resultRead}. */
    static boolean hasPastColumns(AnalysisContext context, PastRead resultRead, Query query, List<Field> fields) {
        List<String> names = Lists.transform(fields, Field::name);
        if (hasStar(query) && names.equals(resultRead.listPresentNames())) {
            return false;
        }
        return (hasStar(query) && names.equals(resultRead.listPastNames())) || resultRead.showsPastColumns(context);
    }

    /**
     * Returns {@code fields} in the order of the columns of {@code function}, or throws 55000 if that is unknown.
     *
     * @param reads the past reads of {@code query}
     */
    static List<Field> alignResult(
            AnalysisContext context, ViewDefinition function, Query query, List<Field> fields, List<PastRead> reads) {
        List<String> names = Lists.transform(fields, Field::name);
        List<String> declaredNames = Lists.transform(function.columns(), ColumnDefinition::name);
        if (names.equals(declaredNames) || !hasStar(query)) {
            return fields;
        }
        for (PastRead read : reads) {
            if (read.findMovedNames().isEmpty()) {
                continue;
            }
            boolean expectsPast = read.withReader(function).isWrittenForPast(context);
            boolean receivesPast = read.isWrittenForPast(context);
            // A view or callee that was defined after the change has an unknown earlier order, unless the names show
            // it.
            boolean hasLaterSource = expectsPast && !receivesPast;
            if (hasLaterSource && isReorderedLikeTable(read, declaredNames, names)) {
                return Lists.transform(declaredNames, name -> fields.get(names.indexOf(name)));
            }
            String movedName = findMovedName(read, names);
            if (movedName != null
                    && (hasLaterSource || requireNonNull(function.function()).binding() == null)) {
                throw createError(read, movedName);
            }
            if (expectsPast != receivesPast
                    || StoredFunctions.findResultRelation(function, context.relations) != null) {
                requireEqualIndexes(read, names, declaredNames);
            }
        }
        return fields;
    }

    /** Throws 55000 if an asterisk may have put a moved column at different indexes of two inputs of {@code operation}. */
    static void requireAlignedInputs(
            AnalysisContext context, QueryBody.SetOperation operation, List<Field> first, List<Field> other) {
        if (!context.pastReads.isEmpty() && hasStar(operation)) {
            for (PastRead read : context.pastReads) {
                requireEqualIndexes(read, Lists.transform(first, Field::name), Lists.transform(other, Field::name));
            }
        }
    }

    /**
     * Throws 55000 if the current string body gives column aliases to a view or callee whose earlier order is unknown.
     *
     * @param firstReadIndex the index of that source's first element in {@link AnalysisContext#pastReads}
     */
    static void requireAlignedAliases(
            AnalysisContext context,
            Scope scope,
            FromItem.@Nullable Alias alias,
            List<Field> fields,
            int firstReadIndex) {
        if (context.stringFunction == null
                || scope.view() != null
                || alias == null
                || alias.columnNames().isEmpty()) {
            return;
        }
        for (PastRead read : context.pastReads.subList(firstReadIndex, context.pastReads.size())) {
            String movedName = findMovedName(read, Lists.transform(fields, Field::name));
            if (movedName != null
                    && read.withReader(context.stringFunction).isWrittenForPast(context)
                    && !read.isWrittenForPast(context)) {
                throw createError(read, movedName);
            }
        }
    }

    private static @Nullable String findMovedName(PastRead read, List<String> names) {
        return names.stream()
                .filter(read.findMovedNames()::contains)
                .findFirst()
                .orElse(null);
    }

    static SqlException createError(PastRead read, String columnName) {
        return new SqlException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "the position of column \"%s\" is ambiguous, because the columns of table %s have changed since the time that is read"
                        .formatted(columnName, read.name().name()),
                "Select the columns by name in the function's query, without * or a list of column aliases.");
    }

    private static void requireEqualIndexes(PastRead read, List<String> names, List<String> otherNames) {
        Set<String> movedNames = read.findMovedNames();
        for (String name : names) {
            if (movedNames.contains(name)
                    && otherNames.contains(name)
                    && names.indexOf(name) != otherNames.indexOf(name)) {
                throw createError(read, name);
            }
        }
    }

    /** Returns whether two lists of the same distinct names have the past and the present order of the table's columns. */
    private static boolean isReorderedLikeTable(PastRead read, List<String> pastOrder, List<String> presentOrder) {
        return Set.copyOf(pastOrder).size() == presentOrder.size()
                && presentOrder.containsAll(pastOrder)
                && pastOrder.equals(read.listPastNames().stream()
                        .filter(pastOrder::contains)
                        .toList())
                && presentOrder.equals(read.listPresentNames().stream()
                        .filter(presentOrder::contains)
                        .toList());
    }

    private static boolean hasStar(QueryBody body) {
        return StoredFunctions.listItems(body).stream().anyMatch(SqlExpression.Star.class::isInstance);
    }
}
