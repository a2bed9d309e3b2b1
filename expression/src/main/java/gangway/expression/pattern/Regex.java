package gangway.expression.pattern;

import gangway.expression.pattern.Automaton.Direction;
import gangway.expression.pattern.RegexNode.Sequence;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A compiled PostgreSQL regular expression. It is confined to one thread. */
public final class Regex {
    private static final int MAX_SOURCE_LENGTH = 100_000;
    private static final Pattern EMBEDDED_OPTIONS = Pattern.compile("\\(\\?(\\p{L}+)\\)");

    /** One match. {@code groups} holds the whole match and then each group, or null if the group did not take part. */
    public record Match(int[] starts, List<@Nullable String> groups) {
        /** Returns the {@code char} index at which a group ends, or -1 if it did not take part. */
        public int getEnd(int groupIndex) {
            String group = groups.get(groupIndex);
            return group == null ? -1 : starts[groupIndex] + group.length();
        }

        /** Returns the groups, or the whole match if the pattern has none. */
        public List<@Nullable String> getCaptures() {
            return groups.size() == 1 ? groups : new ArrayList<@Nullable String>(groups.subList(1, groups.size()));
        }
    }

    private final int groupCount;
    private final CaptureCompiler.Part root;
    private final Supplier<Automaton> searchAutomaton;
    private final Supplier<Automaton> startAutomaton;
    private final Supplier<Automaton> endAutomaton;

    /** Compiles {@code source} with PostgreSQL's option letters. */
    public Regex(String source, String optionLetters) {
        if (source.length() > MAX_SOURCE_LENGTH) {
            throw RegexCursor.createLimitError(MAX_SOURCE_LENGTH, "characters");
        }
        AutomatonCache automata = new AutomatonCache();
        RegexParser parser = createParser(source, optionLetters, automata);
        RegexNode pattern = parser.parsePattern();
        groupCount = parser.getGroupCount();
        root = new CaptureCompiler(automata).compileNode(new RegexNode.Group(pattern, 0));
        searchAutomaton = automata.compileLazily(new Sequence(List.of(RegexNode.ANY_TEXT, pattern)), Direction.FORWARD);
        startAutomaton = automata.compileLazily(new Sequence(List.of(pattern, RegexNode.ANY_TEXT)), Direction.BACKWARD);
        endAutomaton = automata.compileLazily(pattern, Direction.FORWARD);
    }

    public boolean hasMatch(String text) {
        return searchAutomaton.get().matchesFrom(text, 0);
    }

    /** Returns, lazily, the non-overlapping matches from the {@code char} index {@code start} on. */
    public Stream<Match> findMatches(String text, int start) {
        IntPredicate matchStarts = startAutomaton.get().findAllEnds(text, text.length(), start);
        return Stream.iterate(findMatch(text, matchStarts, start), Optional::isPresent, previous -> {
                    Match match = previous.orElseThrow();
                    return findMatch(text, matchStarts, Math.max(match.getEnd(0), match.starts()[0] + 1));
                })
                .map(Optional::orElseThrow);
    }

    private Optional<Match> findMatch(String text, IntPredicate matchStarts, int minStart) {
        int start = minStart;
        while (start <= text.length() && !matchStarts.test(start)) {
            start++;
        }
        if (start > text.length()) {
            return Optional.empty();
        }
        int end = endAutomaton.get().findEnd(text, start, text.length(), root.preference(), _ -> true);
        int[] starts = new int[groupCount + 1];
        Arrays.fill(starts, -1);
        List<@Nullable String> groups = Arrays.<@Nullable String>asList(new String[starts.length]);
        root.findCaptures(text, start, end, (groupIndex, groupStart, groupEnd) -> {
            starts[groupIndex] = groupStart;
            groups.set(groupIndex, text.substring(groupStart, groupEnd));
        });
        return Optional.of(new Match(starts, groups));
    }

    /** Applies the prefixes of {@code source} that set options. */
    private static RegexParser createParser(String source, String optionLetters, AutomatonCache automata) {
        RegexOptions options = RegexOptions.parseLetters(optionLetters);
        if (options.isLiteral()) {
            return new RegexParser(source, options, automata);
        }
        if (source.startsWith("***=")) {
            return createParser(source.substring(4), optionLetters + "q", automata);
        }
        String body = source.startsWith("***:") ? source.substring(4) : source;
        Matcher embedded = EMBEDDED_OPTIONS.matcher(body);
        if (!embedded.lookingAt()) {
            return new RegexParser(body, options, automata);
        }
        if (!RegexOptions.LETTERS.matchesAllOf(embedded.group(1))) {
            throw RegexCursor.createError("invalid embedded option");
        }
        return new RegexParser(
                body.substring(embedded.end()), RegexOptions.parseLetters(optionLetters + embedded.group(1)), automata);
    }
}
