package gangway.expression.pattern;

import com.google.common.base.CharMatcher;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import gangway.columnar.SqlException;
import gangway.expression.value.ValueErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A PostgreSQL regular expression, run by RE2/J, which never backtracks. */
public final class Regex {
    private static final int CHECKPOINT_READ_COUNT = 4096;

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

    private final RegexTranslator translation;
    private final Pattern pattern;
    private final Runnable checkpoint;

    /** Compiles {@code source} with PostgreSQL's option letters. A long search calls {@code checkpoint} periodically. */
    public Regex(String source, String options, Runnable checkpoint) {
        this.checkpoint = checkpoint;
        int bodyStart = source.length() > 2 && source.startsWith("(?") && Character.isLetter(source.charAt(2))
                ? source.indexOf(')') + 1
                : 0;
        String letters = bodyStart == 0 ? options : options + source.substring(2, bodyStart - 1);
        String invalidLetters = CharMatcher.anyOf("icnmpwsqtx").removeFrom(letters);
        if (!invalidLetters.isEmpty()) {
            throw ValueErrors.createInvalidParameter(
                    "invalid regular expression option: \"%s\"".formatted(invalidLetters));
        }
        char newlineMode = findLastOption(letters, "snmpw");
        boolean excludesNewline = newlineMode != 's' && newlineMode != 'w';
        String body = source.substring(bodyStart);
        translation = new RegexTranslator(
                letters.contains("q") ? Pattern.quote(body) : body,
                excludesNewline,
                findLastOption(letters, "tx") == 'x');
        int flags = (findLastOption(letters, "ci") == 'i' ? Pattern.CASE_INSENSITIVE : 0)
                | (excludesNewline ? 0 : Pattern.DOTALL)
                | (newlineMode == 's' || newlineMode == 'p' ? 0 : Pattern.MULTILINE)
                | (translation.prefersShortest ? 0 : Pattern.LONGEST_MATCH);
        try {
            pattern = Pattern.compile(translation.output.toString(), flags);
        } catch (PatternSyntaxException exception) {
            throw RegexTranslator.createError(exception.getDescription());
        }
    }

    public boolean hasMatch(String text) {
        return createMatcher(text).find();
    }

    /** Returns, lazily, the non-overlapping matches from the {@code char} index {@code start} on. */
    public Stream<Match> findMatches(String text, int start) {
        if (translation.prefersShortest && translation.hasGreedyPart) {
            throw SqlException.createUnsupported(
                    "extracting a match with a greedy quantifier or alternation after a non-greedy quantifier");
        }
        Matcher matcher = createMatcher(text);
        return Stream.iterate(findNext(matcher, text, start), Optional::isPresent, previous -> {
                    Match match = previous.orElseThrow();
                    int end = match.getEnd(0);
                    boolean isEmpty = end == match.starts()[0];
                    return isEmpty && end == text.length()
                            ? Optional.empty()
                            : findNext(matcher, text, isEmpty ? text.offsetByCodePoints(end, 1) : end);
                })
                .map(Optional::orElseThrow);
    }

    private static Optional<Match> findNext(Matcher matcher, String text, int start) {
        if (!matcher.find(start)) {
            return Optional.empty();
        }
        int[] starts = new int[matcher.groupCount() + 1];
        List<@Nullable String> groups = new ArrayList<>();
        for (int index = 0; index < starts.length; index++) {
            starts[index] = matcher.start(index);
            groups.add(starts[index] < 0 ? null : text.substring(starts[index], matcher.end(index)));
        }
        return Optional.of(new Match(starts, groups));
    }

    private Matcher createMatcher(String text) {
        if (translation.hasWordBoundary
                && text.codePoints().anyMatch(codePoint -> codePoint > 127 && Character.isLetter(codePoint))) {
            throw SqlException.createUnsupported(
                    "a word boundary in a regular expression on text with non-ASCII letters");
        }
        return pattern.matcher(text.length() < CHECKPOINT_READ_COUNT ? text : new CancelableText(text, checkpoint));
    }

    /** Returns the last of {@code letters} that is among {@code choices}, or else the first choice. */
    private static char findLastOption(String letters, String choices) {
        int index = CharMatcher.anyOf(choices).lastIndexIn(letters);
        return index < 0 ? choices.charAt(0) : letters.charAt(index);
    }

    /** Text that calls a checkpoint as the matcher reads it. */
    private static final class CancelableText implements CharSequence {
        private final String text;
        private final Runnable checkpoint;
        private int readCount;

        CancelableText(String text, Runnable checkpoint) {
            this.text = text;
            this.checkpoint = checkpoint;
        }

        @Override
        public char charAt(int index) {
            if (++readCount % CHECKPOINT_READ_COUNT == 0) {
                checkpoint.run();
            }
            return text.charAt(index);
        }

        @Override
        public int length() {
            return text.length();
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return text.substring(start, end);
        }

        @Override
        public String toString() {
            return text;
        }
    }
}
