package gangway.engine.join;

import static java.util.Objects.requireNonNull;

import gangway.columnar.Batch;
import gangway.columnar.BatchDecoder;
import gangway.columnar.LongVector;
import gangway.engine.memory.SpillFile;
import gangway.engine.memory.TaskResources;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Carries the flags of each probe batch from one chunk of build rows to the next, on disk. Confined to one driver. */
final class ProbeFlagQueue implements AutoCloseable {
    /** The flags are stored as the NULL flags of constant columns, which take one bit per row. */
    private static final long[] ZEROS = new long[Batch.MAX_ROW_COUNT];

    private final JoinLayout layout;
    private final TaskResources resources;
    private final Queue<SpillFile.Block> blocks = new ArrayDeque<>();
    private final BatchDecoder decoder = new BatchDecoder();
    private @Nullable SpillFile file;

    ProbeFlagQueue(JoinLayout layout, TaskResources resources) {
        this.layout = layout;
        this.resources = resources;
    }

    void addFlags(ProbeOperator.ProbeFlags flags, int rowCount) {
        if (!layout.tracksProbeRows()) {
            return;
        }
        if (file == null) {
            file = resources.createSpillFile();
        }
        blocks.add(file.appendBatch(new Batch(
                rowCount, new LongVector(ZEROS, flags.isMatched()), new LongVector(ZEROS, flags.isUnknown()))));
    }

    /** Returns a copy of the oldest flags, because the caller changes them and a decoded vector may be shared. */
    ProbeOperator.ProbeFlags removeFlags() {
        if (!layout.tracksProbeRows()) {
            return new ProbeOperator.ProbeFlags(layout, 0);
        }
        Batch batch = blocks.remove().readBatch(decoder);
        return new ProbeOperator.ProbeFlags(
                Arrays.copyOf(requireNonNull(batch.getColumn(0).nulls()), batch.rowCount()),
                Arrays.copyOf(requireNonNull(batch.getColumn(1).nulls()), batch.rowCount()));
    }

    @Override
    public void close() {
        if (file != null) {
            file.close();
        }
    }
}
