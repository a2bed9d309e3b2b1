package gangway.expression.pattern;

import gangway.expression.pattern.RegexNode.Preference;
import gangway.expression.pattern.RegexProgram.Check;
import gangway.expression.pattern.RegexProgram.Consume;
import gangway.expression.pattern.RegexProgram.Fork;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A deterministic automaton whose states are built when a text first reaches them. Positions are char indexes. */
final class Automaton {
    static final int NO_MATCH = -1;

    private static final int ASCII_SIZE = 128;
    private static final int STATE_BYTES = 768;
    private static final int TRANSITION_BYTES = 64;

    enum Direction {
        FORWARD,
        BACKWARD
    }

    /** The instructions that are reachable at one position, and the checks among them that are not evaluated yet. */
    private record Closure(BitSet reachedIndexes, BitSet pendingIndexes) {}

    /** The input symbol of a state is the result of its pending check (0 or 1) if it has one, and else a code point. */
    private static final class State {
        final Closure closure;
        final @Nullable Check pendingCheck;
        final boolean isAccepting;
        final boolean isDead;
        final @Nullable State[] asciiSuccessors = new State[ASCII_SIZE];
        final Map<Integer, State> otherSuccessors = new HashMap<>();

        State(Closure closure, @Nullable Check pendingCheck) {
            this.closure = closure;
            this.pendingCheck = pendingCheck;
            isAccepting = closure.reachedIndexes().get(RegexProgram.ACCEPT_INDEX);
            isDead = closure.reachedIndexes().isEmpty();
        }
    }

    private final RegexProgram program;
    private final boolean isForward;
    private final AutomatonCache cache;
    private final Map<Closure, State> states = new HashMap<>();
    private @Nullable State startState;

    Automaton(RegexNode node, Direction direction, AutomatonCache cache) {
        program = new RegexProgram(node, direction, cache);
        isForward = direction == Direction.FORWARD;
        this.cache = cache;
    }

    /** Returns whether a match extends from {@code origin} in this automaton's direction. */
    boolean matchesFrom(String text, int origin) {
        return findEnd(text, origin, isForward ? text.length() : 0, Preference.SHORTEST, _ -> true) != NO_MATCH;
    }

    /** Returns the set of the positions up to {@code limit} at which a match from {@code origin} can end. */
    IntPredicate findAllEnds(String text, int origin, int limit) {
        BitSet lengths = new BitSet();
        findEnd(text, origin, limit, Preference.LONGEST, position -> {
            lengths.set(Math.abs(position - origin));
            return true;
        });
        return position -> lengths.get(Math.abs(position - origin));
    }

    /**
     * Reads from {@code origin} toward {@code limit}, and returns the end of the preferred match among those whose end
     * satisfies {@code isAllowedEnd}, or {@link #NO_MATCH}. Without a preference, that is the longest.
     */
    int findEnd(String text, int origin, int limit, Preference preference, IntPredicate isAllowedEnd) {
        int end = NO_MATCH;
        int position = origin;
        State state = getStartState();
        while (!state.isDead) {
            cache.countSteps(1);
            if (state.pendingCheck != null) {
                state = getSuccessor(state, state.pendingCheck.predicate().holdsAt(text, position) ? 1 : 0);
                continue;
            }
            if (state.isAccepting && isAllowedEnd.test(position)) {
                end = position;
            }
            if (position == limit || (end != NO_MATCH && preference == Preference.SHORTEST)) {
                break;
            }
            int codePoint = isForward ? text.codePointAt(position) : text.codePointBefore(position);
            position += isForward ? Character.charCount(codePoint) : -Character.charCount(codePoint);
            state = getSuccessor(state, codePoint);
        }
        return end;
    }

    void discardStates() {
        states.clear();
        startState = null;
    }

    private State getStartState() {
        if (startState == null) {
            startState = computeState(new BitSet(), new BitSet(), List.of(program.getStartIndex()));
        }
        return startState;
    }

    private State getSuccessor(State state, int symbol) {
        State successor = symbol < ASCII_SIZE ? state.asciiSuccessors[symbol] : state.otherSuccessors.get(symbol);
        return successor != null ? successor : addSuccessor(state, symbol);
    }

    private State addSuccessor(State state, int symbol) {
        State successor = state.pendingCheck == null
                ? consumeCodePoint(state.closure, symbol)
                : resolveCheck(state.closure, symbol == 1 ? List.of(state.pendingCheck.nextIndex()) : List.of());
        if (symbol < ASCII_SIZE) {
            state.asciiSuccessors[symbol] = successor;
        } else {
            state.otherSuccessors.put(symbol, successor);
        }
        return successor;
    }

    private State consumeCodePoint(Closure closure, int codePoint) {
        List<Integer> nextIndexes = closure.reachedIndexes().stream()
                .mapToObj(program::getInstruction)
                .<Integer>mapMulti((instruction, output) -> {
                    if (instruction instanceof Consume consume
                            && consume.predicate().test(codePoint)) {
                        output.accept(consume.nextIndex());
                    }
                })
                .toList();
        return computeState(new BitSet(), new BitSet(), nextIndexes);
    }

    private State resolveCheck(Closure closure, List<Integer> nextIndexes) {
        BitSet pendingIndexes = (BitSet) closure.pendingIndexes().clone();
        pendingIndexes.clear(pendingIndexes.nextSetBit(0));
        return computeState((BitSet) closure.reachedIndexes().clone(), pendingIndexes, nextIndexes);
    }

    /** Adds to both sets what {@code newIndexes} reach without input, and returns the state of the result. */
    private State computeState(BitSet reachedIndexes, BitSet pendingIndexes, List<Integer> newIndexes) {
        Deque<Integer> worklist = new ArrayDeque<>(newIndexes);
        while (!worklist.isEmpty()) {
            int index = worklist.pop();
            if (!reachedIndexes.get(index)) {
                reachedIndexes.set(index);
                switch (program.getInstruction(index)) {
                    case Fork fork -> worklist.addAll(fork.nextIndexes());
                    case Check _ -> pendingIndexes.set(index);
                    case Consume _ -> {}
                }
            }
        }
        Closure closure = new Closure(reachedIndexes, pendingIndexes);
        cache.countStateBytes(
                states.containsKey(closure)
                        ? TRANSITION_BYTES
                        : STATE_BYTES + (reachedIndexes.size() + pendingIndexes.size()) / Byte.SIZE);
        Check pendingCheck =
                pendingIndexes.isEmpty() ? null : (Check) program.getInstruction(pendingIndexes.nextSetBit(0));
        return states.computeIfAbsent(closure, _ -> new State(closure, pendingCheck));
    }
}
