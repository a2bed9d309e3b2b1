package gangway.planner.scan;

import gangway.columnar.TypeKind;
import gangway.columnar.ValueDomain;
import gangway.columnar.ValueDomain.AnyOf;
import gangway.columnar.ValueDomain.OnlyNull;
import gangway.columnar.ValueDomain.Range;
import gangway.columnar.Values;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expression.Constant;
import gangway.expression.Expression.InList;
import gangway.expression.Expression.IsNull;
import gangway.expression.Expression.Not;
import gangway.expression.Expression.Or;
import gangway.expression.Expressions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A predicate as the conjunction of one domain for each of some columns, and of the remaining conjuncts.
 *
 * @param domains by column index; the members of an {@link AnyOf} are distinct and ascending
 */
public record SplitPredicate(Map<Integer, ValueDomain> domains, List<Expression> residual) {
    private static final AnyOf EMPTY_DOMAIN = new AnyOf(List.of());

    /** Splits a predicate in the form that {@code ConstantFolder} returns. */
    public static SplitPredicate split(Expression predicate) {
        Map<Integer, ValueDomain> domains = new LinkedHashMap<>();
        List<Expression> residual = new ArrayList<>();
        for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
            Restriction restriction = findRestriction(conjunct);
            if (restriction == null) {
                residual.add(conjunct);
            } else {
                domains.merge(restriction.column().index(), restriction.domain(), SplitPredicate::intersectDomains);
            }
        }
        return new SplitPredicate(domains, residual);
    }

    /** Returns whether the predicate is known to accept no row. */
    public boolean isContradiction() {
        return domains.containsValue(EMPTY_DOMAIN) || residual.stream().anyMatch(Constant.class::isInstance);
    }

    private record Restriction(ColumnReference column, ValueDomain domain) {}

    private static @Nullable Restriction findRestriction(Expression conjunct) {
        return switch (conjunct) {
            case ColumnReference column -> new Restriction(column, new AnyOf(List.of(true)));
            case Not(ColumnReference column) -> new Restriction(column, new AnyOf(List.of(false)));
            case IsNull(ColumnReference column) -> new Restriction(column, new OnlyNull());
            case Not(IsNull(ColumnReference column)) -> new Restriction(column, Range.NOT_NULL);
            case Comparison(ComparisonOperator operator, ColumnReference column, Constant constant)
            when isComparable(column, constant) -> {
                ValueDomain domain = findDomain(operator, constant.value());
                yield domain == null ? null : new Restriction(column, domain);
            }
            case InList(ColumnReference column, List<Expression> members)
            when members.stream().allMatch(member -> isComparable(column, member)) ->
                new Restriction(
                        column,
                        createAnyOf(members.stream()
                                .map(member -> ((Constant) member).value())
                                .filter(Objects::nonNull)
                                .toList()));
            case Or or -> findUnion(or.operands());
            default -> null;
        };
    }

    private static boolean isComparable(ColumnReference column, Expression value) {
        TypeKind.Representation representation = column.type().getRepresentation();
        return value instanceof Constant
                && representation == value.type().getRepresentation()
                && representation != TypeKind.Representation.OBJECT;
    }

    private static @Nullable ValueDomain findDomain(ComparisonOperator operator, @Nullable Object value) {
        if (value == null) {
            return switch (operator) {
                case NOT_DISTINCT -> new OnlyNull();
                case DISTINCT -> Range.NOT_NULL;
                default -> EMPTY_DOMAIN;
            };
        }
        return switch (operator) {
            case EQUAL, NOT_DISTINCT -> new AnyOf(List.of(value));
            case LESS -> new Range(null, false, value, false);
            case LESS_OR_EQUAL -> new Range(null, false, value, true);
            case GREATER -> new Range(value, false, null, false);
            case GREATER_OR_EQUAL -> new Range(value, true, null, false);
            case NOT_EQUAL, DISTINCT -> null;
        };
    }

    /** Returns the restriction of a disjunction of equalities on one column, or null for any other disjunction. */
    private static @Nullable Restriction findUnion(List<Expression> disjuncts) {
        Set<ColumnReference> columns = new HashSet<>();
        List<Object> members = new ArrayList<>();
        for (Expression disjunct : disjuncts) {
            if (!(findRestriction(disjunct) instanceof Restriction(ColumnReference column, AnyOf anyOf))) {
                return null;
            }
            columns.add(column);
            members.addAll(anyOf.members());
        }
        return columns.size() == 1 ? new Restriction(columns.iterator().next(), createAnyOf(members)) : null;
    }

    private static AnyOf createAnyOf(List<?> members) {
        Set<Object> sortedMembers = new TreeSet<>(Values::compareValues);
        sortedMembers.addAll(members);
        return new AnyOf(List.copyOf(sortedMembers));
    }

    private static ValueDomain intersectDomains(ValueDomain left, ValueDomain right) {
        if (left instanceof AnyOf anyOf) {
            return new AnyOf(anyOf.members().stream()
                    .filter(member -> containsValue(right, member))
                    .toList());
        }
        if (right instanceof AnyOf) {
            return intersectDomains(/* left= */ right, /* right= */ left);
        }
        if (left instanceof Range first && right instanceof Range second) {
            Range lower = first.lower() != null && satisfiesLower(second, first.lower()) ? first : second;
            Range upper = first.upper() != null && satisfiesUpper(second, first.upper()) ? first : second;
            return createRange(lower, upper);
        }
        return left.equals(right) ? left : EMPTY_DOMAIN;
    }

    /** Combines the lower bound of one range with the upper bound of another. A single value becomes an equality. */
    private static ValueDomain createRange(Range lower, Range upper) {
        Range range = new Range(lower.lower(), lower.includesLower(), upper.upper(), upper.includesUpper());
        Object lowerBound = range.lower();
        if (lowerBound == null || range.upper() == null || Values.compareValues(lowerBound, range.upper()) < 0) {
            return range;
        }
        return containsValue(range, lowerBound) ? new AnyOf(List.of(lowerBound)) : EMPTY_DOMAIN;
    }

    private static boolean containsValue(ValueDomain domain, Object value) {
        return switch (domain) {
            case OnlyNull _ -> false;
            case ValueDomain.AnyRange _ -> domain.toPredicate().test(value);
            case AnyOf anyOf -> Collections.binarySearch(anyOf.members(), value, Values::compareValues) >= 0;
            case Range range -> satisfiesLower(range, value) && satisfiesUpper(range, value);
        };
    }

    private static boolean satisfiesLower(Range range, Object value) {
        int order = range.lower() == null ? 1 : Values.compareValues(value, range.lower());
        return order > 0 || (order == 0 && range.includesLower());
    }

    private static boolean satisfiesUpper(Range range, Object value) {
        int order = range.upper() == null ? -1 : Values.compareValues(value, range.upper());
        return order < 0 || (order == 0 && range.includesUpper());
    }
}
