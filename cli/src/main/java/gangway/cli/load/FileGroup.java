package gangway.cli.load;

import gangway.cli.client.CopyStream;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.formats.ColumnarConverter;
import gangway.formats.CopyColumn;
import gangway.formats.file.LoadException;
import gangway.formats.file.SourceFile;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;

/** Consecutive files with the same columns. They share one {@code COPY}, and thus one ticket and one set of segments. */
final class FileGroup {

    private final List<CopyColumn> targets;
    private final List<DataType> batchTypes;
    private final List<SourceFile> files = new ArrayList<>();
    private final NavigableMap<Long, String> pathsByPrecedingRowCount = new TreeMap<>();
    private long sentRowCount;

    FileGroup(SourceFile firstFile, List<CopyColumn> targets) {
        this.targets = targets;
        batchTypes = firstFile.getBatchTypes(targets);
        files.add(firstFile);
    }

    boolean tryAddFile(SourceFile file, List<CopyColumn> fileTargets) {
        return fileTargets.equals(targets) && file.getBatchTypes(targets).equals(batchTypes) && files.add(file);
    }

    /** Returns the row count. */
    long copyFiles(Connection connection, String tableName) throws IOException, SQLException {
        CopyStream copy = CopyStream.openForInput(connection, tableName, targets, batchTypes);
        for (SourceFile file : files) {
            pathsByPrecedingRowCount.put(sentRowCount, file.getName());
            file.readBatches(targets, batch -> sendBatch(copy, batch));
        }
        try {
            return copy.finishCopy();
        } catch (SQLException exception) {
            throw createCopyError(exception);
        }
    }

    private void sendBatch(CopyStream copy, Batch batch) throws LoadException {
        try {
            sentRowCount += batch.rowCount();
            copy.sendBatch(batch);
        } catch (SQLException exception) {
            throw createCopyError(exception);
        }
    }

    /** Replaces the line of the {@code COPY} stream in the server's message with its file and row. */
    private LoadException createCopyError(SQLException exception) {
        String message = String.valueOf(exception.getMessage());
        Matcher context = ColumnarConverter.ERROR_CONTEXT.matcher(message);
        long lineNumber = context.find() ? Long.parseLong(context.group(1)) : 0;
        var file = pathsByPrecedingRowCount.lowerEntry(lineNumber);
        return new LoadException(
                file == null
                        ? message
                        : file.getValue() + ": " + context.replaceFirst("row " + (lineNumber - file.getKey())),
                exception);
    }
}
