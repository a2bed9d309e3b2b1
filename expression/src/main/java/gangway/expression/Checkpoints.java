package gangway.expression;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/**
 * Lets planning, or one long function call, be canceled. Any loop whose work can grow faster than its input, or that is
 * slow for a huge value, reports that work here. The context is bound per thread, because text codecs and scanners also run
 * outside queries and take none.
 */
public final class Checkpoints {
    /** In steps of about one compared or copied byte. */
    private static final int CHECKPOINT_STEP_COUNT = 1 << 16;

    private static final ScopedValue<EvaluationContext> CONTEXT = ScopedValue.newInstance();

    /** Processes one range of a long value. */
    public interface ChunkConsumer {
        void acceptChunk(int start, int end);
    }

    private static final class CheckpointedText implements CharSequence {
        private final String text;
        private int stepCount;

        CheckpointedText(String text) {
            this.text = text;
        }

        @Override
        public int length() {
            return text.length();
        }

        @Override
        public char charAt(int index) {
            stepCount = passIfDue(stepCount + 1);
            return text.charAt(index);
        }

        @Override
        public String subSequence(int start, int end) {
            return text.substring(start, end);
        }

        @Override
        public String toString() {
            return text;
        }
    }

    private Checkpoints() {}

    public static void runWithContext(EvaluationContext context, Runnable action) {
        ScopedValue.where(CONTEXT, context).run(action);
    }

    public static <T> T callWithContext(EvaluationContext context, Supplier<T> action) {
        return ScopedValue.where(CONTEXT, context).call(action::get);
    }

    /** Passes a checkpoint if {@code stepCount} steps since the last one are enough, and returns the new count. */
    @CanIgnoreReturnValue
    public static int passIfDue(int stepCount) {
        if (stepCount < CHECKPOINT_STEP_COUNT) {
            return stepCount;
        }
        passCheckpoint();
        return 0;
    }

    /** Passes a checkpoint at about one in 4,096 calls, for a recursion that keeps no count. */
    public static void passSampledCheckpoint() {
        if (ThreadLocalRandom.current().nextInt(4096) == 0) {
            passCheckpoint();
        }
    }

    /** Passes consecutive ranges from {@code start} up to {@code end} to {@code action}, with a checkpoint between them. All but the last have an even length. */
    public static void forEachChunk(int start, int end, ChunkConsumer action) {
        int chunkStart = start;
        for (; end - chunkStart > CHECKPOINT_STEP_COUNT; chunkStart += CHECKPOINT_STEP_COUNT) {
            action.acceptChunk(chunkStart, chunkStart + CHECKPOINT_STEP_COUNT);
            passCheckpoint();
        }
        action.acceptChunk(chunkStart, end);
    }

    /** Returns {@code text} for a library that reads it by character. Reading a long one passes checkpoints. */
    public static CharSequence wrapText(String text) {
        return text.length() < CHECKPOINT_STEP_COUNT ? text : new CheckpointedText(text);
    }

    /** Counts memory that planning is about to use, or throws SQLSTATE 53200. */
    public static void reserveMemory(long byteCount) {
        if (CONTEXT.isBound()) {
            CONTEXT.get().reserveMemory(byteCount);
        }
    }

    public static void passCheckpoint() {
        if (CONTEXT.isBound()) {
            CONTEXT.get().checkpoint();
        }
    }
}
