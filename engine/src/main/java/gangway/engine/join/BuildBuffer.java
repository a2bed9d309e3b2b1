package gangway.engine.join;

import gangway.columnar.Batch;
import gangway.engine.memory.MemoryReservation;
import gangway.engine.memory.TaskResources;
import gangway.engine.pipeline.Operator;
import java.util.Queue;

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
        return memory.tryResize(JoinTable.estimateBuildBytes(layout.table, rows));
    }

    /** Takes over the rows of {@code others}, and returns whether there is memory for one table of all rows. */
    boolean absorbBuffers(Queue<BuildBuffer> others) {
        for (BuildBuffer other = others.poll(); other != null; other = others.poll()) {
            rows.absorbRows(other.removeRows());
            memory.absorbReservation(other.memory);
        }
        return memory.tryResize(JoinTable.estimateBuildBytes(layout.table, rows));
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
