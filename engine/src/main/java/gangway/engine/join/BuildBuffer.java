package gangway.engine.join;

import gangway.columnar.Batch;
import gangway.engine.memory.MemoryReservation;
import gangway.engine.memory.TaskResources;
import gangway.engine.pipeline.Operator;
import gangway.engine.vector.RowBuffer;

/** Build rows in memory, with a reservation that also covers turning them into a {@link JoinTable}. */
final class BuildBuffer {
    final RowBuffer rows;
    final MemoryReservation memory;

    BuildBuffer(JoinLayout layout, TaskResources resources) {
        rows = new RowBuffer(layout.buildTypes);
        memory = resources.createReservation();
    }

    /** Copies {@code batch}, and returns whether there is memory for more. */
    boolean appendBatch(Batch batch) {
        rows.appendBatch(batch);
        // Building repacks the rows, so two copies exist for a moment.
        return memory.tryResize(2 * rows.getRetainedBytes() + JoinTable.INDEX_BYTES_PER_ROW * rows.getRowCount());
    }

    void moveRows(Operator target) {
        rows.removeBatches().forEach(target::processBatch);
        memory.release();
    }
}
