package gangway.expression.pattern;

import gangway.expression.pattern.Automaton.Direction;
import gangway.expression.pattern.RegexNode.Sequence;
import gangway.expression.text.Utf8Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A compiled PostgreSQL regular expression, with the state of one search. It is confined to one thread. */
public final class Regex {
    private static final int MAX_SOURCE_LENGTH = 100_000;
    private static final Pattern EMBEDDED_OPTIONS = Pattern.compile("\\(\\?(\\p{L}+)\\)");

    private final int groupCount;
    private final boolean ignoresCase;
    private final boolean isAnchored;
    private final List<LikePattern> prefilters;
    /** The start of every match, and that of its part without optional ends. Each may be empty. */
    private final Utf8Slice matchPrefix;

    private final Utf8Slice requiredPrefix;
    private final CaptureCompiler.Part root;
    private final Supplier<Automaton> searchAutomaton;
    private final Supplier<Automaton> startAutomaton;
    private final Automaton endAutomaton;
    private final int[] groupStarts;
    private final int[] groupEnds;
    private final CaptureCompiler.GroupConsumer groupRecorder;
    private Utf8Slice text = new Utf8Slice();
    /** Null until one position that was tried has had no match. */
    private @Nullable IntPredicate matchStarts;

    private int nextStart;
    private boolean hasCaptures;

    /** Compiles {@code source} with PostgreSQL's option letters. */
    public Regex(String source, String optionLetters) {
        if (source.length() > MAX_SOURCE_LENGTH) {
            throw RegexCursor.createLimitError(MAX_SOURCE_LENGTH, "characters");
        }
        AutomatonCache automata = new AutomatonCache();
        RegexParser parser = createParser(source, optionLetters, automata);
        RegexNode pattern = parser.parsePattern();
        groupCount = parser.getGroupCount();
        groupStarts = new int[groupCount + 1];
        groupEnds = new int[groupCount + 1];
        groupRecorder = (groupIndex, start, end) -> {
            groupStarts[groupIndex] = start;
            groupEnds[groupIndex] = end;
        };
        ignoresCase = parser.ignoresCase();
        isAnchored = pattern instanceof Sequence(List<RegexNode> items)
                && items.indexOf(new RegexNode.Assertion(RegexNode.TextBoundary.START)) == 0;
        prefilters = isAnchored ? List.of() : RequiredLiterals.createPrefilters(pattern);
        root = new CaptureCompiler(automata).compileNode(new RegexNode.Group(pattern, 0));
        Sequence required = RequiredLiterals.removeOptionalEnds(pattern);
        matchPrefix = Utf8Slice.of(ignoresCase ? "" : RequiredLiterals.findLeadingLiteral(pattern));
        requiredPrefix = Utf8Slice.of(ignoresCase ? "" : RequiredLiterals.findLeadingLiteral(required));
        searchAutomaton =
                automata.compileLazily(new Sequence(List.of(RegexNode.ANY_TEXT, required)), Direction.FORWARD);
        startAutomaton = automata.compileLazily(new Sequence(List.of(pattern, RegexNode.ANY_TEXT)), Direction.BACKWARD);
        // A pattern that is too large is refused even if the prefilters reject every text.
        endAutomaton = automata.compileNode(pattern, Direction.FORWARD);
    }

    public boolean ignoresCase() {
        return ignoresCase;
    }

    /** Unless this is empty, a text with a match satisfies one of these, after conversion to lower case if {@link #ignoresCase}. */
    public List<LikePattern> getPrefilters() {
        return prefilters;
    }

    public int getGroupCount() {
        return groupCount;
    }

    public boolean hasMatch(Utf8Slice searchedText) {
        if (isAnchored) {
            return endAutomaton.matchesFrom(searchedText, searchedText.getStart());
        }
        int origin = searchedText.findText(requiredPrefix, searchedText.getStart());
        return origin >= 0 && searchAutomaton.get().matchesFrom(searchedText, origin);
    }

    /** Starts a search from the byte offset {@code start}. {@code newText} must not change during it. */
    public void startSearch(Utf8Slice newText, int start) {
        text = newText;
        nextStart = matchPrefix.getByteCount() > 0 || passesPrefilters() ? start : text.getEnd() + 1;
        matchStarts = null;
    }

    /** Moves to the next non-overlapping match, or returns false if there is none. */
    public boolean findNextMatch() {
        if (nextStart > (isAnchored ? text.getStart() : text.getEnd())) {
            return false;
        }
        if (isAnchored) {
            return matchAt(nextStart);
        }
        int start = nextStart;
        if (matchStarts == null) {
            start = text.findText(matchPrefix, start);
            if (start < 0 || (matchPrefix.getByteCount() > 0 && matchAt(start))) {
                return start >= 0;
            }
            // Trying each further position could take quadratic time.
            matchStarts = startAutomaton.get().findAllEnds(text, text.getEnd(), start);
        }
        while (start <= text.getEnd() && !matchStarts.test(start)) {
            start++;
        }
        return start <= text.getEnd() && matchAt(start);
    }

    private boolean matchAt(int start) {
        groupRecorder.acceptGroup(0, start, endAutomaton.findEnd(text, start, text.getEnd(), root.preference()));
        nextStart = Math.max(groupEnds[0], start + 1);
        hasCaptures = false;
        return groupEnds[0] != Automaton.NO_MATCH;
    }

    /** Returns whether a group exists and took part in the current match. Group 0 is the whole match. */
    public boolean hasGroup(int groupIndex) {
        if (groupIndex > 0 && !hasCaptures) {
            hasCaptures = true;
            Arrays.fill(groupStarts, 1, groupStarts.length, -1);
            root.findCaptures(text, groupStarts[0], groupEnds[0], groupRecorder);
        }
        return groupIndex <= groupCount && groupStarts[groupIndex] >= 0;
    }

    /** Returns the byte offset of group 0, or of one for which {@link #hasGroup} has returned true. */
    public int getStart(int groupIndex) {
        return groupStarts[groupIndex];
    }

    public int getEnd(int groupIndex) {
        return groupEnds[groupIndex];
    }

    /** Returns the groups of the current match, or the whole match if the pattern has none. */
    public List<@Nullable String> getCaptures() {
        List<@Nullable String> captures = new ArrayList<>();
        for (int index = Math.min(1, groupCount); index <= groupCount; index++) {
            captures.add(hasGroup(index) ? text.decodeRange(groupStarts[index], groupEnds[index]) : null);
        }
        return captures;
    }

    private boolean passesPrefilters() {
        for (LikePattern prefilter : prefilters) {
            if (ignoresCase || prefilter.matches(text.getBytes(), text.getStart(), text.getEnd())) {
                return true;
            }
        }
        return prefilters.isEmpty();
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
