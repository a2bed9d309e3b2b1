package gangway.engine.join;

import gangway.columnar.Batch;
import gangway.engine.memory.MemoryReservation;
import gangway.engine.memory.TaskResources;
import gangway.engine.pipeline.Operator;

/** Build rows in memory, with a reservation that also covers turning them into a {@link JoinTable}. */
final class BuildBuffer {
    final MemoryReservation memory;
    private final JoinLayout layout;
    private BuildRows rows;

    BuildBuffer(JoinLayout layout, TaskResources resources) {
        this.layout = layout;
        rows = new BuildRows(layout.buildTypes);
        memory = resources.createReservation();
    }

    /** Copies {@code batch}, and returns whether there is memory for more. */
    boolean appendBatch(Batch batch) {
        rows.appendBatch(batch);
        // Building repacks the rows, so two copies exist for a moment.
        return memory.tryResize(
                2 * rows.getUnpackedBytes() + (long) JoinTable.INDEX_BYTES_PER_ROW * rows.getRowCount());
    }

    long getRowCount() {
        return rows.getRowCount();
    }

    /** Removes and returns the rows, and keeps the reservation. */
    BuildRows removeRows() {
        BuildRows removedRows = rows;
        rows = new BuildRows(layout.buildTypes);
        return removedRows;
    }

    void moveRows(Operator target) {
        removeRows().getBatches().forEach(target::processBatch);
        memory.release();
    }
}
