package gangway.expression.pattern;

import com.google.common.base.Suppliers;
import gangway.expression.Checkpoints;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/** The automata of one regular expression. It bounds their total memory and their time between checkpoints. */
final class AutomatonCache {
    private static final int MAX_INSTRUCTION_COUNT = 100_000;
    private static final int MAX_STATE_BYTES = 1 << 20;

    private record Key(RegexNode node, Automaton.Direction direction) {}

    private final Map<Key, Automaton> automata = new HashMap<>();

    private int instructionCount;
    private int stateBytes;
    private int stepCount;

    Automaton compileNode(RegexNode node, Automaton.Direction direction) {
        return automata.computeIfAbsent(new Key(node, direction), _ -> new Automaton(node, direction, this));
    }

    Supplier<Automaton> compileLazily(RegexNode node, Automaton.Direction direction) {
        return Suppliers.memoize(() -> compileNode(node, direction));
    }

    void countInstruction() {
        if (++instructionCount > MAX_INSTRUCTION_COUNT) {
            throw RegexCursor.createLimitError(MAX_INSTRUCTION_COUNT, "automaton states");
        }
    }

    /** Accounts for a new deterministic state or transition. Above the limit, all are discarded. */
    void countStateBytes(int byteCount) {
        countSteps(byteCount);
        stateBytes += byteCount;
        if (stateBytes > MAX_STATE_BYTES) {
            stateBytes = 0;
            automata.values().forEach(Automaton::discardStates);
        }
    }

    void countSteps(int newStepCount) {
        stepCount = Checkpoints.passIfDue(stepCount + newStepCount);
    }
}
