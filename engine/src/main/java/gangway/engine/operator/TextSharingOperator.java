package gangway.engine.operator;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.Dictionary;
import gangway.columnar.DictionaryVector;
import gangway.columnar.TextVector;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.StreamingOperator;
import gangway.engine.vector.Columns;

/**
 * Gives plain text a dictionary for each batch, below an expansion. The copies of a batch then share it, so a hash table
 * looks up each string only for the first.
 */
public final class TextSharingOperator extends StreamingOperator {
    public TextSharingOperator(Operator downstream) {
        super(downstream);
    }

    @Override
    public void processBatch(Batch batch) {
        Vector[] columns = batch.columns().clone();
        for (int index = 0; index < columns.length; index++) {
            if (columns[index] instanceof TextVector text) {
                VectorBuilder entries = new VectorBuilder(DataType.TEXT);
                entries.appendRange(text, 0, batch.rowCount());
                columns[index] = new DictionaryVector(
                        Columns.createRange(0, batch.rowCount()),
                        new Dictionary((TextVector) entries.build(), batch.rowCount()),
                        text.nulls());
            }
        }
        downstream.processBatch(new Batch(batch.rowCount(), columns));
    }
}
