package gangway.expression.pattern;

import com.google.common.collect.Lists;
import gangway.expression.pattern.Automaton.Direction;
import gangway.expression.pattern.RegexNode.Alternation;
import gangway.expression.pattern.RegexNode.Assertion;
import gangway.expression.pattern.RegexNode.CharacterSet;
import gangway.expression.pattern.RegexNode.Group;
import gangway.expression.pattern.RegexNode.Preference;
import gangway.expression.pattern.RegexNode.Repetition;
import gangway.expression.pattern.RegexNode.Sequence;
import gangway.expression.text.Utf8Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Compiles PostgreSQL's rules for dividing a match among the groups. The whole match is fixed first. Then each part, from
 * left to right, takes the longest or shortest text that leaves a match for the rest. The Perl rule of the Java libraries,
 * which takes the first alternative that fits, gives other captures.
 */
final class CaptureCompiler {
    /** Finds the captures of a node that is known to match {@code text} from {@code start} to {@code end}. */
    @FunctionalInterface
    interface Capturer {
        void findCaptures(Utf8Slice text, int start, int end, GroupConsumer groups);
    }

    @FunctionalInterface
    interface GroupConsumer {
        void acceptGroup(int groupIndex, int start, int end);
    }

    /**
     * A node with its rules.
     *
     * @param preference that of its first quantifier or alternation
     * @param isUniform whether it has neither groups nor conflicting preferences
     * @param capturer null if it has no groups
     */
    record Part(
            RegexNode node,
            Preference preference,
            boolean isUniform,
            @Nullable Capturer capturer) {
        void findCaptures(Utf8Slice text, int start, int end, GroupConsumer groups) {
            if (capturer != null) {
                capturer.findCaptures(text, start, end, groups);
            }
        }

        private boolean isUniformWith(Preference other) {
            return isUniform && (preference == other || preference == Preference.NONE || other == Preference.NONE);
        }
    }

    private final AutomatonCache automata;

    CaptureCompiler(AutomatonCache automata) {
        this.automata = automata;
    }

    Part compileNode(RegexNode node) {
        return switch (node) {
            case CharacterSet _, Assertion _ -> new Part(node, Preference.NONE, true, null);
            case Group group -> compileGroup(group);
            case Sequence sequence -> concatenateParts(mergeUniformItems(sequence.items()));
            case Alternation alternation -> compileAlternation(alternation);
            case Repetition repetition -> compileRepetition(repetition);
        };
    }

    private Part compileGroup(Group group) {
        Part operand = compileNode(group.operand());
        return new Part(group, operand.preference(), false, (text, start, end, groups) -> {
            groups.acceptGroup(group.groupIndex(), start, end);
            operand.findCaptures(text, start, end, groups);
        });
    }

    /** Adjacent items with one preference choose their total length together. The item that ends a run stands alone. */
    private List<Part> mergeUniformItems(List<RegexNode> items) {
        List<Part> parts = new ArrayList<>();
        int runStart = 0;
        Preference runPreference = Preference.NONE;
        for (int index = 0; index < items.size(); index++) {
            Part item = compileNode(items.get(index));
            if (item.isUniformWith(runPreference)) {
                runPreference = choosePreference(runPreference, item.preference());
                if (index > runStart) {
                    parts.removeLast();
                }
                parts.add(new Part(new Sequence(items.subList(runStart, index + 1)), runPreference, true, null));
            } else {
                parts.add(item);
                runStart = index + 1;
                runPreference = Preference.NONE;
            }
        }
        return parts;
    }

    private Part concatenateParts(List<Part> parts) {
        if (parts.size() <= 1) {
            return parts.isEmpty() ? new Part(RegexNode.EMPTY, Preference.NONE, true, null) : parts.getFirst();
        }
        List<RegexNode> nodes = parts.stream().map(Part::node).toList();
        List<Supplier<Automaton>> heads = new ArrayList<>();
        List<Supplier<Automaton>> tails = new ArrayList<>();
        for (int index = 0; index < parts.size(); index++) {
            heads.add(automata.compileLazily(nodes.get(index), Direction.FORWARD));
            tails.add(automata.compileLazily(new Sequence(nodes.subList(index + 1, nodes.size())), Direction.BACKWARD));
        }
        int capturingCount =
                Lists.transform(parts, part -> part.capturer() != null).lastIndexOf(true) + 1;
        Capturer capturer = (text, start, end, groups) -> {
            int partStart = start;
            for (int index = 0; index < capturingCount; index++) {
                Part part = parts.get(index);
                int partEnd = end;
                if (part.preference() == Preference.NONE) { // It has a fixed length.
                    partEnd = heads.get(index).get().findEnd(text, partStart, end, Preference.SHORTEST);
                } else if (index < parts.size() - 1) {
                    IntPredicate tailStarts = tails.get(index).get().findAllEnds(text, end, partStart);
                    partEnd = heads.get(index).get().findEnd(text, partStart, end, part.preference(), tailStarts);
                }
                part.findCaptures(text, partStart, partEnd, groups);
                partStart = partEnd;
            }
        };
        Preference preference =
                parts.stream().map(Part::preference).reduce(Preference.NONE, CaptureCompiler::choosePreference);
        return new Part(new Sequence(nodes), preference, false, capturingCount == 0 ? null : capturer);
    }

    /** The first branch that matches the whole text captures. */
    private Part compileAlternation(Alternation alternation) {
        List<Part> branches =
                alternation.branches().stream().map(this::compileNode).toList();
        List<Supplier<Automaton>> matchers = branches.stream()
                .map(branch -> automata.compileLazily(branch.node(), Direction.FORWARD))
                .toList();
        Capturer capturer = (text, start, end, groups) -> {
            int index = 0;
            while (!matchers.get(index).get().findAllEnds(text, start, end).test(end)) {
                index++;
            }
            branches.get(index).findCaptures(text, start, end, groups);
        };
        return new Part(
                alternation,
                Preference.LONGEST,
                branches.stream().allMatch(branch -> branch.isUniformWith(Preference.LONGEST)),
                branches.stream().allMatch(branch -> branch.capturer() == null) ? null : capturer);
    }

    /** The last iteration captures. If one is required, all earlier ones choose their total length together. */
    private Part compileRepetition(Repetition repetition) {
        Part operand = compileNode(repetition.operand());
        Preference preference = choosePreference(repetition.preference(), operand.preference());
        if (operand.capturer() == null) {
            return new Part(repetition, preference, operand.isUniformWith(preference), null);
        }
        Part earlierIterations = new Part(repetition.skipIterations(1), preference, false, null);
        Capturer capturer = repetition.minCount() > 0
                ? concatenateParts(List.of(earlierIterations, operand)).capturer()
                : compileOptionalIterations(repetition, operand);
        return new Part(repetition, preference, false, capturer);
    }

    /** Each iteration takes the non-empty text that the operand, not the quantifier, prefers. */
    private Capturer compileOptionalIterations(Repetition repetition, Part operand) {
        Supplier<Automaton> head = automata.compileLazily(operand.node(), Direction.FORWARD);
        List<Automaton> tails = new ArrayList<>();
        return (text, start, end, groups) -> {
            if (start == end
                    && operand.preference() != Preference.SHORTEST
                    && head.get().findAllEnds(text, start, end).test(end)) {
                operand.findCaptures(text, start, end, groups);
            }
            IntPredicate tailStarts = null;
            int position = start;
            for (int index = 0; position < end; index++) {
                if (tailStarts == null || repetition.maxCount() != Repetition.UNBOUNDED) {
                    if (index == tails.size()) {
                        tails.add(automata.compileNode(repetition.skipIterations(index + 1), Direction.BACKWARD));
                    }
                    tailStarts = tails.get(index).findAllEnds(text, end, position);
                }
                int iterationStart = position;
                IntPredicate isAllowedEnd = tailStarts.and(candidate -> candidate > iterationStart);
                position = head.get().findEnd(text, iterationStart, end, operand.preference(), isAllowedEnd);
                if (position == end) {
                    operand.findCaptures(text, iterationStart, end, groups);
                }
            }
        };
    }

    private static Preference choosePreference(Preference first, Preference second) {
        return first == Preference.NONE ? second : first;
    }
}
