package gangway.planner.scan;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import gangway.columnar.ValueDomain;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import gangway.expression.Expression.And;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expressions;
import gangway.expression.value.DateTimes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns conditions on functions of a date or timestamp column, and disjunctions of its ranges, into domains that prune. */
public final class DateDomains {
    /** Storage tests each range of a domain for each block. */
    private static final int MAX_RANGE_COUNT = 32;

    private final ColumnReference column;
    private final PreimageFinder finder;
    private final Map<Integer, ValueDomain> domains;
    private final List<Expression> residual;
    private ImmutableRangeSet<Long> values = ImmutableRangeSet.of(Range.all());

    private DateDomains(ColumnReference column, EvaluationContext context, SplitPredicate result) {
        this.column = column;
        finder = new PreimageFinder(column, context);
        domains = result.domains();
        residual = result.residual();
    }

    /** Returns an equivalent predicate. A conjunct stays in the residual unless its domain is exact. */
    public static SplitPredicate deriveDomains(SplitPredicate split, EvaluationContext context) {
        Set<ColumnReference> columns = new LinkedHashSet<>();
        Expressions.visitNodes(new And(split.residual()), node -> {
            if (node instanceof ColumnReference column
                    && DateTimes.hasInfinity(column.type().kind())) {
                columns.add(column);
            }
        });
        SplitPredicate result =
                new SplitPredicate(new LinkedHashMap<>(split.domains()), new ArrayList<>(split.residual()));
        columns.forEach(column -> new DateDomains(column, context, result).restrictColumn());
        return result;
    }

    private void restrictColumn() {
        if (!(domains.getOrDefault(column.index(), ValueDomain.Range.NOT_NULL) instanceof ValueDomain.Range range)
                || Stream.of(range.lower(), range.upper())
                        .anyMatch(bound -> bound instanceof Long value && DateTimes.isInfinite(value))) {
            return;
        }
        if (range.lower() instanceof Long lower) {
            values = values.subRangeSet(Range.atLeast(range.includesLower() ? lower : lower + 1));
        }
        if (range.upper() instanceof Long upper) {
            values = values.intersection(
                    ImmutableRangeSet.of(Range.lessThan(range.includesUpper() ? upper + 1 : upper)));
        }
        residual.removeIf(conjunct -> applyPreimage(finder.findPreimage(conjunct)));
        residual.removeIf(conjunct -> applyPreimage(finder.testDays(conjunct, values)));
    }

    /** Narrows the column's domain, and returns whether the domain now implies the condition of {@code preimage}. */
    private boolean applyPreimage(@Nullable Preimage preimage) {
        if (preimage == null
                || values.intersection(preimage.values()).asRanges().size() > MAX_RANGE_COUNT) {
            return false;
        }
        values = values.intersection(preimage.values());
        List<ValueDomain.Range> ranges = values.asRanges().stream()
                .map(range -> new ValueDomain.Range(
                        range.hasLowerBound() ? range.lowerEndpoint() : null,
                        true,
                        range.hasUpperBound() ? range.upperEndpoint() : null,
                        false))
                .toList();
        domains.put(
                column.index(),
                switch (ranges.size()) {
                    case 0 -> new ValueDomain.AnyOf(List.of());
                    case 1 -> ranges.getFirst();
                    default -> new ValueDomain.AnyRange(ranges);
                });
        return preimage.isExact();
    }
}
