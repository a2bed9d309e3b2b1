package gangway.expression.kernel;

import gangway.columnar.RowSelection;
import gangway.columnar.TextVector;
import gangway.columnar.Vector;
import gangway.expression.text.OutputBuffer;
import gangway.expression.text.TextRows;
import org.jspecify.annotations.Nullable;

/** Gives a kernel that scans all bytes of a batch at once the strings that it needs, contiguously. Not thread-safe. */
final class TextFlattener {
    private final OutputBuffer output = new OutputBuffer();
    private final KernelBuffers buffers = new KernelBuffers();
    private final RowSelection selection = new RowSelection();
    private final Row row;

    /** {@code row} accounts for the memory. */
    TextFlattener(Row row) {
        this.row = row;
    }

    /** Returns the rows of {@code text}, valid until the next call. Those in {@code skipped} may be empty. */
    TextVector flattenRows(Vector text, int rowCount, boolean @Nullable [] skipped) {
        selection.selectAll(rowCount);
        if (skipped != null) {
            selection.retainFlags(skipped, false);
        }
        if (text instanceof TextVector flat && !selection.isSparse()) {
            return flat;
        }
        TextRows rows = TextRows.of(text);
        int[] offsets = buffers.getInts(rowCount + 1);
        output.truncate(0);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (skipped == null || !skipped[rowIndex]) {
                rows.writeRow(rowIndex, output);
                row.reserveResults(output.getLength());
            }
            offsets[rowIndex + 1] = output.getLength();
        }
        return new TextVector(output.getBytes(), offsets, null);
    }
}
