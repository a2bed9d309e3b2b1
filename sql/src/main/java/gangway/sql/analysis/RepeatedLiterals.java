package gangway.sql.analysis;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.expression.Expression;
import gangway.expression.Expression.Cast;
import gangway.expression.Expression.Constant;
import gangway.expression.Expressions;
import gangway.expression.SessionValues;
import gangway.expression.TextStyle;
import gangway.expression.evaluation.Evaluator;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.ViewDefinition;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNodes;
import gangway.sql.analysis.ReferenceRecorder.CallPair;
import gangway.sql.syntax.SqlEditor;
import gangway.sql.syntax.SqlParser;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Repairs the views in which a release before 0.5.0 bound only one copy of a repeated time literal. */
final class RepeatedLiterals {
    /** A bound {@code timestamptz} shows the written local time, with the creator's offset. */
    private static final Pattern BOUND_TIME =
            Pattern.compile("\\d-\\d\\d-\\d\\d \\d\\d:\\d\\d:\\d\\d(\\.\\d+)?[+-]\\d\\d");

    private static final Pattern BOUND_LOCAL_TIME = Pattern.compile("\\d-\\d\\d-\\d\\d \\d\\d:\\d\\d:\\d\\d");

    /** Differs from {@link SessionValues#DEFAULT} in everything on which a literal can depend. */
    private static final SessionValues OTHER_SESSION = new SessionValues(
            "Asia/Tokyo", TimeUnit.DAYS.toMicros(10), 0, "admin", "admin", List.of(), 0, new TextStyle(true, false, 1));

    private RepeatedLiterals() {}

    /** Returns {@code view} with the bound text in every copy, or throws 55000 if the value of a key's copy is unknown. */
    static ViewDefinition repairView(ViewDefinition view, Function<QualifiedName, @Nullable Relation> relations) {
        List<Map<Integer, Integer>> keyVariants = SqlParser.findKeyVariants(view.querySql());
        if (keyVariants.isEmpty() && !BOUND_TIME.matcher(view.querySql()).find()) {
            // A series of timestamps has no offset in its bound copy.
            if (BOUND_LOCAL_TIME.matcher(view.querySql()).find()
                    && new SqlEditor(view.querySql()).countTokens("generate_series") > 1) {
                rejectUnmatchedCalls(view, StoredTexts.findSessionLiterals(view, relations));
            }
            return view;
        }
        StoredTexts.SessionLiterals analysis = StoredTexts.findSessionLiterals(view, relations);
        QueryNode query = analysis.query();
        Map<Integer, Cast> literals = new TreeMap<>(analysis.byPosition());
        Set<Integer> unboundPositions = new HashSet<>();
        Map<Object, String> textsByValue = new HashMap<>();
        SetMultimap<Object, String> textsByLocalTime = HashMultimap.create();
        SqlEditor editor = new SqlEditor(view.querySql());
        literals.forEach((position, literal) -> findFixedValue(literal)
                .ifPresentOrElse(
                        value -> {
                            String text = textsByValue.computeIfAbsent(value, _ -> getText(literal));
                            if (!text.equals(getText(literal))) {
                                editor.replaceString(position, text);
                            }
                            if (BOUND_TIME.matcher(getText(literal)).find()) {
                                findLocalTime(literal).ifPresent(localTime -> textsByLocalTime.put(localTime, text));
                            }
                        },
                        () -> unboundPositions.add(position)));
        Map<Integer, Set<String>> boundCopies = Maps.toMap(
                unboundPositions,
                position -> findLocalTime(requireNonNull(literals.get(position)))
                        .map(textsByLocalTime::get)
                        .orElse(Set.of()));
        BiPredicate<Integer, Integer> isCopy = (unbound, bound) -> !unboundPositions.contains(bound)
                && findLocalTime(requireNonNull(literals.get(unbound)))
                        .equals(findLocalTime(requireNonNull(literals.get(bound))))
                && (query == null
                        || keyVariants.stream().anyMatch(variant -> bound.equals(variant.get(unbound)))
                        || editor.areParallelElements(unbound, bound));
        // A literal without a copy may be from a release that bound none. Equal local times alone do not show a copy.
        if (boundCopies.values().stream().allMatch(texts -> texts.size() == 1)
                && unboundPositions.stream()
                        .anyMatch(
                                unbound -> literals.keySet().stream().anyMatch(bound -> isCopy.test(unbound, bound)))) {
            boundCopies.forEach((position, texts) -> editor.replaceString(position, Iterables.getOnlyElement(texts)));
        }
        String sql = editor.buildText();
        if (!sql.equals(view.querySql())) {
            // The analysis may have ended at the first unmatched key.
            return repairView(view.withQuerySql(sql), relations);
        }
        rejectUnmatchedCalls(view, analysis);
        boolean hasCallVariant =
                analysis.callPairs().stream().anyMatch(pair -> pair.keyCall().equals(pair.resultCall()));
        if (query != null
                && !hasCallVariant
                && QueryNodes.listNodes(query).stream().noneMatch(QueryNode.Expand.class::isInstance)) {
            // Without grouping sets, the other keys determine an unmatched key whose select list item is valid,
            // unless the key returns a set.
            return view;
        }
        for (Map<Integer, Integer> variant : keyVariants) {
            if (literals.keySet().containsAll(variant.keySet())
                    && !Collections.disjoint(variant.keySet(), unboundPositions)
                    && Collections.disjoint(variant.values(), unboundPositions)) {
                throw createUnboundKeyError(view);
            }
        }
        return view;
    }

    /** Throws 55000 if a set-returning key misses its copy because of an unbound argument, which would multiply the rows. */
    private static void rejectUnmatchedCalls(ViewDefinition view, StoredTexts.SessionLiterals analysis) {
        Collection<Cast> literals = analysis.byPosition().values();
        Predicate<Expression> isUnbound = argument -> argument instanceof Cast cast
                && literals.contains(cast)
                && findFixedValue(cast).isEmpty();
        Predicate<Expression> isLiteral = argument -> argument instanceof Cast cast
                ? literals.contains(cast)
                : argument instanceof Constant constant && constant.value() != null;
        UnaryOperator<Expression> maskLiteral =
                argument -> isLiteral.test(argument) ? new Constant(null, argument.type()) : argument;
        for (CallPair pair : analysis.callPairs()) {
            if (!pair.keyCall().equals(pair.resultCall())
                    && Expressions.mapChildren(pair.keyCall(), maskLiteral)
                            .equals(Expressions.mapChildren(pair.resultCall(), maskLiteral))
                    && Streams.zip(
                                    Expressions.getChildren(pair.keyCall()).stream(),
                                    Expressions.getChildren(pair.resultCall()).stream(),
                                    (key, result) ->
                                            key.equals(result) || isUnbound.test(key) != isUnbound.test(result))
                            .allMatch(Boolean::booleanValue)) {
                throw createUnboundKeyError(view);
            }
        }
    }

    private static SqlException createUnboundKeyError(ViewDefinition view) {
        return new SqlException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "an earlier release stored view \"%s\" without the value of a time literal in its GROUP BY"
                        .formatted(view.name()),
                "Recreate the view from its original text with CREATE OR REPLACE VIEW.");
    }

    private static String getText(Cast literal) {
        return (String) requireNonNull(((Constant) literal.operand()).value());
    }

    private static Optional<Object> findLocalTime(Cast literal) {
        DataType type =
                literal.type().kind() == TypeKind.ARRAY ? DataType.ofArray(DataType.TIMESTAMP) : DataType.TIMESTAMP;
        return findFixedValue(new Cast(literal.operand(), type, false));
    }

    /** Returns the value of {@code literal} if that is the same in every session. */
    private static Optional<Object> findFixedValue(Cast literal) {
        try {
            return Optional.ofNullable(Evaluator.evaluateConstant(literal, () -> SessionValues.DEFAULT))
                    .filter(value -> value.equals(Evaluator.evaluateConstant(literal, () -> OTHER_SESSION)));
        } catch (SqlException _) {
            // A date such as 13/02/2024 is valid under only one DateStyle.
            return Optional.empty();
        }
    }
}
