package gangway.expression.pattern;

import gangway.expression.pattern.RegexNode.Alternation;
import gangway.expression.pattern.RegexNode.Assertion;
import gangway.expression.pattern.RegexNode.CharacterSet;
import gangway.expression.pattern.RegexNode.Group;
import gangway.expression.pattern.RegexNode.PositionPredicate;
import gangway.expression.pattern.RegexNode.Repetition;
import gangway.expression.pattern.RegexNode.Sequence;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** Thompson's nondeterministic automaton for a syntax tree. It ignores groups and preferences. */
final class RegexProgram {
    static final int ACCEPT_INDEX = 0;

    /** One nondeterministic state. It refers to its successors by index. */
    sealed interface Instruction {}

    record Consume(IntPredicate predicate, int nextIndex) implements Instruction {}

    record Check(PositionPredicate predicate, int nextIndex) implements Instruction {}

    record Fork(List<Integer> nextIndexes) implements Instruction {}

    private final List<Instruction> instructions = new ArrayList<>(List.of(new Fork(List.of())));
    private final Automaton.Direction direction;
    private final AutomatonCache cache;
    private final int startIndex;

    RegexProgram(RegexNode node, Automaton.Direction direction, AutomatonCache cache) {
        this.direction = direction;
        this.cache = cache;
        startIndex = compileNode(node, ACCEPT_INDEX);
    }

    int getStartIndex() {
        return startIndex;
    }

    Instruction getInstruction(int index) {
        return instructions.get(index);
    }

    /** Returns the index of the first of the instructions that match {@code node} and continue at {@code nextIndex}. */
    private int compileNode(RegexNode node, int nextIndex) {
        return switch (node) {
            case CharacterSet set -> addInstruction(new Consume(set.predicate(), nextIndex));
            case Assertion assertion -> addInstruction(new Check(assertion.predicate(), nextIndex));
            case Group group -> compileNode(group.operand(), nextIndex);
            case Sequence sequence -> compileSequence(sequence.items(), nextIndex);
            case Repetition repetition -> compileRepetition(repetition, nextIndex);
            case Alternation alternation ->
                addInstruction(new Fork(alternation.branches().stream()
                        .map(branch -> compileNode(branch, nextIndex))
                        .toList()));
        };
    }

    private int compileSequence(List<RegexNode> items, int nextIndex) {
        // An empty sequence has an instruction so that nested repetitions of it reach the size limit.
        int index = items.isEmpty() ? addInstruction(new Fork(List.of(nextIndex))) : nextIndex;
        for (RegexNode item : direction == Automaton.Direction.FORWARD ? items.reversed() : items) {
            index = compileNode(item, index);
        }
        return index;
    }

    private int compileRepetition(Repetition repetition, int nextIndex) {
        int index = nextIndex;
        if (repetition.maxCount() == Repetition.UNBOUNDED) {
            index = addInstruction(new Fork(List.of()));
            instructions.set(index, new Fork(List.of(compileNode(repetition.operand(), index), nextIndex)));
        } else {
            for (int count = repetition.minCount(); count < repetition.maxCount(); count++) {
                index = addInstruction(new Fork(List.of(compileNode(repetition.operand(), index), nextIndex)));
            }
        }
        for (int count = 0; count < repetition.minCount(); count++) {
            index = compileNode(repetition.operand(), index);
        }
        return index;
    }

    private int addInstruction(Instruction instruction) {
        cache.countInstruction();
        instructions.add(instruction);
        return instructions.size() - 1;
    }
}
