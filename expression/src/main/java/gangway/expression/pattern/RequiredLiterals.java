package gangway.expression.pattern;

import com.google.common.collect.ImmutableList;
import gangway.expression.pattern.RegexNode.Alternation;
import gangway.expression.pattern.RegexNode.CharacterSet;
import gangway.expression.pattern.RegexNode.Group;
import gangway.expression.pattern.RegexNode.Repetition;
import gangway.expression.pattern.RegexNode.Sequence;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Finds a few strings of which every match of a regular expression contains one. */
final class RequiredLiterals {
    private static final int MAX_LITERAL_COUNT = 12;
    private static final ImmutableList<String> NO_REQUIREMENT = ImmutableList.of("");

    private RequiredLiterals() {}

    /** Returns a pattern that searches for each string, or none if there are no such strings. */
    static List<LikePattern> createPrefilters(RegexNode pattern) {
        List<String> literals = findLiterals(pattern);
        return literals.contains("")
                ? ImmutableList.of()
                : literals.stream()
                        .map(literal -> new LikePattern("%" + LikePattern.escapeText(literal) + "%"))
                        .toList();
    }

    /** Returns a pattern that has a match in the same texts, without the leading and trailing items that can match nothing. */
    static Sequence removeOptionalEnds(RegexNode pattern) {
        List<RegexNode> items = new ArrayList<>(getItems(pattern));
        for (List<RegexNode> view : List.of(items, items.reversed())) {
            while (!view.isEmpty() && view.getLast() instanceof Repetition repetition && repetition.minCount() == 0) {
                view.removeLast();
            }
        }
        return new Sequence(items);
    }

    /** Returns the characters with which every match starts. */
    static String findLeadingLiteral(RegexNode pattern) {
        StringBuilder literal = new StringBuilder();
        for (RegexNode item : getItems(pattern)) {
            if (!(item instanceof CharacterSet set) || set.literal() == CharacterSet.NO_LITERAL) {
                break;
            }
            literal.appendCodePoint(set.literal());
        }
        return literal.toString();
    }

    private static List<RegexNode> getItems(RegexNode pattern) {
        return pattern instanceof Sequence sequence ? sequence.items() : List.of(pattern);
    }

    private static List<String> findLiterals(RegexNode node) {
        return switch (node) {
            case CharacterSet set
            when set.literal() != CharacterSet.NO_LITERAL -> List.of(Character.toString(set.literal()));
            case Group group -> findLiterals(group.operand());
            case Repetition repetition when repetition.minCount() > 0 -> findLiterals(repetition.operand());
            case Sequence sequence -> findBestLiterals(sequence.items());
            case Alternation alternation -> {
                List<String> literals = alternation.branches().stream()
                        .flatMap(branch -> findLiterals(branch).stream())
                        .distinct()
                        .toList();
                yield literals.size() <= MAX_LITERAL_COUNT ? literals : NO_REQUIREMENT;
            }
            default -> NO_REQUIREMENT;
        };
    }

    /** Of the runs of characters and the other items, takes the one whose shortest string is longest. */
    private static List<String> findBestLiterals(List<RegexNode> items) {
        List<List<String>> candidates = new ArrayList<>();
        StringBuilder run = new StringBuilder();
        for (RegexNode item : items) {
            if (item instanceof CharacterSet set && set.literal() != CharacterSet.NO_LITERAL) {
                run.appendCodePoint(set.literal());
            } else {
                candidates.add(List.of(run.toString()));
                candidates.add(findLiterals(item));
                run.setLength(0);
            }
        }
        candidates.add(List.of(run.toString()));
        return Collections.max(
                candidates,
                Comparator.comparingInt(literals ->
                        literals.stream().mapToInt(String::length).min().orElseThrow()));
    }
}
