package gangway.expression.pattern;

import gangway.expression.text.Utf8Slice;
import java.util.List;
import java.util.function.IntPredicate;

/** The syntax tree of a regular expression. */
sealed interface RegexNode {
    RegexNode EMPTY = new Sequence(List.of());
    RegexNode ANY_TEXT = new Repetition(new CharacterSet(_ -> true), 0, Repetition.UNBOUNDED, Preference.LONGEST);

    /** Which of several possible lengths a part of a pattern takes. */
    enum Preference {
        NONE,
        LONGEST,
        SHORTEST
    }

    /** A condition on the byte offset {@code position}, which is between two characters of {@code text}. */
    @FunctionalInterface
    interface PositionPredicate {
        boolean holdsAt(Utf8Slice text, int position);
    }

    /**
     * One code point that satisfies {@code predicate}.
     *
     * @param literal the only such code point, after conversion to lower case if the pattern ignores case; or {@link #NO_LITERAL}
     */
    record CharacterSet(IntPredicate predicate, int literal) implements RegexNode {
        static final int NO_LITERAL = -1;

        CharacterSet(IntPredicate predicate) {
            this(predicate, NO_LITERAL);
        }
    }

    /** The conditions that never hold inside a text. */
    enum TextBoundary implements PositionPredicate {
        START,
        END;

        @Override
        public boolean holdsAt(Utf8Slice text, int position) {
            return position == (this == START ? text.getStart() : text.getEnd());
        }
    }

    /** An anchor, word boundary, lookahead or lookbehind. It matches no text. */
    record Assertion(PositionPredicate predicate) implements RegexNode {}

    record Sequence(List<RegexNode> items) implements RegexNode {}

    record Alternation(List<RegexNode> branches) implements RegexNode {}

    /** A quantified atom. The preference of a fixed count is {@code NONE}. */
    record Repetition(RegexNode operand, int minCount, int maxCount, Preference preference) implements RegexNode {
        static final int UNBOUNDED = Integer.MAX_VALUE;

        /** Returns what remains after {@code iterationCount} iterations. */
        Repetition skipIterations(int iterationCount) {
            return new Repetition(
                    operand,
                    Math.max(0, minCount - iterationCount),
                    maxCount == UNBOUNDED ? UNBOUNDED : maxCount - iterationCount,
                    preference);
        }
    }

    /** The capturing group with the 1-based {@code groupIndex}. */
    record Group(RegexNode operand, int groupIndex) implements RegexNode {}
}
