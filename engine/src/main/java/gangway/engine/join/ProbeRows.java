package gangway.engine.join;

import gangway.columnar.Batch;
import gangway.columnar.Gatherer;
import gangway.columnar.RowSelection;
import gangway.columnar.Vector;

/** The rows of a probe batch that contribute to one batch of output. */
sealed interface ProbeRows {
    Batch batch();

    int[] indexes();

    Vector gatherColumn(int columnIndex, Gatherer gatherer, int count);

    /** Rows that each occur once, which vector instructions can gather. */
    record Selected(Batch batch, RowSelection selection) implements ProbeRows {
        @Override
        public int[] indexes() {
            return selection.getRows();
        }

        @Override
        public Vector gatherColumn(int columnIndex, Gatherer gatherer, int count) {
            return gatherer.gather(batch.getColumn(columnIndex), selection);
        }
    }

    /** Rows that may repeat. */
    record Listed(Batch batch, int[] indexes) implements ProbeRows {
        @Override
        public Vector gatherColumn(int columnIndex, Gatherer gatherer, int count) {
            return gatherer.gather(batch.getColumn(columnIndex), indexes, count);
        }
    }
}
