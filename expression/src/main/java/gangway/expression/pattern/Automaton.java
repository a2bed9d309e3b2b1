package gangway.expression.pattern;

import com.google.common.primitives.Ints;
import gangway.columnar.Buffers;
import gangway.expression.pattern.RegexNode.Preference;
import gangway.expression.pattern.RegexProgram.Check;
import gangway.expression.pattern.RegexProgram.Consume;
import gangway.expression.pattern.RegexProgram.Fork;
import gangway.expression.text.Utf8Slice;
import gangway.expression.text.Utf8Text;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A deterministic automaton whose states are built when a text first reaches them. Positions are byte offsets.
 *
 * <p>Transitions on ASCII characters inside a text are also kept in a flat table, so that most bytes cost one load. */
final class Automaton {
    static final int NO_MATCH = -1;

    private static final int ASCII_SIZE = 128;
    /** A row of {@link #transitions} has an element for each byte, which is {@link #UNKNOWN} outside ASCII. */
    private static final int ROW_LENGTH = 256;

    private static final int STATE_BYTES = 1792;
    private static final int TRANSITION_BYTES = 64;

    /** Set in an element of {@link #transitions} if its state accepts, and in {@link #UNKNOWN}. */
    private static final int ACCEPTING_BIT = 1;

    private static final int UNKNOWN = -1;

    enum Direction {
        FORWARD,
        BACKWARD
    }

    /** The instructions that are reachable at one position, and the checks among them that are not evaluated yet. */
    private record Closure(BitSet reachedIndexes, BitSet pendingIndexes) {}

    /** The input symbol of a state is the result of its pending check (0 or 1) if it has one, and else a code point. */
    private static final class State {
        final Closure closure;
        final int index;
        final @Nullable Check pendingCheck;
        final boolean isAccepting;
        final boolean isDead;
        final @Nullable State[] asciiSuccessors = new State[ASCII_SIZE];
        final Map<Integer, State> otherSuccessors = new HashMap<>();

        /** Set by {@link #discardStates}, which can happen during a scan. */
        boolean isDiscarded;

        State(Closure closure, int index, @Nullable Check pendingCheck) {
            this.index = index;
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
    private final List<State> statesByIndex = new ArrayList<>();
    private @Nullable State startState;

    /** For the offset of a state's row plus a character, the offset of the successor's row. It omits dead successors. */
    private int[] transitions = {};

    /** For each distance from the origin of the last complete scan up to its result, whether a match ends there. */
    private byte[] endFlags = {};

    private int currentRow;

    Automaton(RegexNode node, Direction direction, AutomatonCache cache) {
        program = new RegexProgram(node, direction, cache);
        isForward = direction == Direction.FORWARD;
        this.cache = cache;
    }

    /** Returns whether a match extends from {@code origin} in this automaton's direction. */
    boolean matchesFrom(Utf8Slice text, int origin) {
        return findEnd(text, origin, isForward ? text.getEnd() : text.getStart(), Preference.SHORTEST) != NO_MATCH;
    }

    /** Returns the positions up to {@code limit} at which a match from {@code origin} can end, valid until the next complete scan. */
    IntPredicate findAllEnds(Utf8Slice text, int origin, int limit) {
        int end = findEnd(text, origin, limit, Preference.LONGEST);
        int maxDistance = end == NO_MATCH ? -1 : Math.abs(end - origin);
        return position -> Math.abs(position - origin) <= maxDistance && endFlags[Math.abs(position - origin)] != 0;
    }

    /** Like the other overload for a forward automaton, among the matches whose end satisfies {@code isAllowedEnd}. */
    int findEnd(Utf8Slice text, int origin, int limit, Preference preference, IntPredicate isAllowedEnd) {
        int lastEnd = findEnd(text, origin, limit, Preference.LONGEST);
        for (int index = 0; index <= lastEnd - origin; index++) {
            cache.countSteps(1);
            int end = preference == Preference.SHORTEST ? origin + index : lastEnd - index;
            if (endFlags[end - origin] != 0 && isAllowedEnd.test(end)) {
                return end;
            }
        }
        return NO_MATCH;
    }

    /**
     * Reads from {@code origin} toward {@code limit}, and returns the end of the preferred match, or {@link #NO_MATCH}.
     * Unless the shortest is preferred, the scan is complete and returns the longest.
     */
    int findEnd(Utf8Slice text, int origin, int limit, Preference preference) {
        boolean isComplete = preference != Preference.SHORTEST;
        if (isComplete) {
            endFlags = Buffers.ensureCapacity(endFlags, Math.abs(limit - origin) + 1);
        }
        byte[] bytes = text.getBytes();
        int step = isForward ? 1 : -1;
        int end = NO_MATCH;
        int position = origin;
        State state = resolveChecks(getStartState(), text, position);
        while (!state.isDead) {
            end = state.isAccepting ? position : NO_MATCH;
            if (isComplete) {
                endFlags[(position - origin) * step] = (byte) (state.isAccepting ? 1 : 0);
            }
            if (position == limit || (state.isAccepting && !isComplete)) {
                break;
            }
            currentRow = state.index * ROW_LENGTH;
            position = isComplete
                    ? scanTable(bytes, origin, position, limit - step, step)
                    : searchTable(bytes, position, limit - step, step);
            if (!isComplete
                    && position != limit - step
                    && transitions[currentRow + (bytes[position + (step >> 1)] & 0xFF)] != UNKNOWN) {
                end = position + step;
                break;
            }
            int codePoint = text.getCodePointAt(isForward ? position : Utf8Text.findPreviousCodePoint(bytes, position));
            for (int count = Utf8Text.getEncodedLength(codePoint); count > 0; count--) {
                position += step;
                if (isComplete) {
                    endFlags[(position - origin) * step] = 0;
                }
            }
            cache.countSteps(1);
            state = takeTransition(statesByIndex.get(currentRow / ROW_LENGTH), codePoint, text, position);
        }
        int distance = Math.abs(position - origin);
        cache.countSteps(distance + 1);
        if (!isComplete || distance == 0) {
            return end;
        }
        while (distance >= 0 && endFlags[distance] == 0) {
            distance--;
        }
        return distance < 0 ? NO_MATCH : origin + distance * step;
    }

    /** Follows the table from {@link #currentRow} up to {@code last}, or up to a transition that is unknown or accepts, and returns that position. */
    private int searchTable(byte[] bytes, int start, int last, int step) {
        int[] table = transitions;
        int row = currentRow;
        int position = start;
        // A forward search often stays in its first state, and while it does, no load depends on the previous one.
        while (position < last && table[row + (bytes[position] & 0xFF)] == row) {
            position++;
        }
        while (position != last) {
            int successor = table[row + (bytes[position + (step >> 1)] & 0xFF)];
            if ((successor & ACCEPTING_BIT) != 0) {
                break;
            }
            row = successor;
            position += step;
        }
        currentRow = row;
        return position;
    }

    /** Like {@link #searchTable}, but records each accepting transition in {@link #endFlags} and continues. */
    private int scanTable(byte[] bytes, int origin, int start, int last, int step) {
        int[] table = transitions;
        byte[] flags = endFlags;
        int row = currentRow;
        int position = start;
        for (int distance = Math.abs(start - origin) + 1; position != last; distance++) {
            int successor = table[row + (bytes[position + (step >> 1)] & 0xFF)];
            if (successor == UNKNOWN) {
                break;
            }
            flags[distance] = (byte) (successor & ACCEPTING_BIT);
            row = successor & ~ACCEPTING_BIT;
            position += step;
        }
        currentRow = row;
        return position;
    }

    /** Returns the state at {@code position} after {@code codePoint}, and adds the transition to the table if it is the same everywhere. */
    private State takeTransition(State source, int codePoint, Utf8Slice text, int position) {
        State state = getSuccessor(source, codePoint);
        if (codePoint < ASCII_SIZE && position != text.getStart() && position != text.getEnd()) {
            while (state.pendingCheck != null && state.pendingCheck.predicate() instanceof RegexNode.TextBoundary) {
                state = getSuccessor(state, 0);
            }
            if (state.pendingCheck == null && !state.isDead && !source.isDiscarded && !state.isDiscarded) {
                transitions[source.index * ROW_LENGTH + codePoint] =
                        state.index * ROW_LENGTH + (state.isAccepting ? ACCEPTING_BIT : 0);
            }
        }
        return resolveChecks(state, text, position);
    }

    /** Returns a current state without a pending check. */
    private State resolveChecks(State unresolved, Utf8Slice text, int position) {
        State state = unresolved;
        while (state.pendingCheck != null) {
            cache.countSteps(1);
            state = getSuccessor(state, state.pendingCheck.predicate().holdsAt(text, position) ? 1 : 0);
        }
        return state.isDiscarded ? internState(state.closure) : state;
    }

    void discardStates() {
        statesByIndex.forEach(state -> state.isDiscarded = true);
        statesByIndex.clear();
        transitions = new int[0];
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
        return internState(closure);
    }

    private State internState(Closure closure) {
        return states.computeIfAbsent(closure, _ -> {
            int checkIndex = closure.pendingIndexes().nextSetBit(0);
            State state = new State(
                    closure, statesByIndex.size(), checkIndex < 0 ? null : (Check) program.getInstruction(checkIndex));
            statesByIndex.add(state);
            int row = state.index * ROW_LENGTH;
            transitions = Ints.ensureCapacity(transitions, row + ROW_LENGTH, row);
            Arrays.fill(transitions, row, row + ROW_LENGTH, UNKNOWN);
            return state;
        });
    }
}
