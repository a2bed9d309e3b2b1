package gangway.tests.faults.workload;

import static gangway.tests.faults.history.Event.ROWS_PER_WRITE;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import gangway.plan.external.StoredObject;
import gangway.tests.faults.history.Call;
import gangway.tests.faults.history.Event.BatchRead;
import gangway.tests.faults.history.Event.BatchRows;
import gangway.tests.faults.history.Event.Query;
import gangway.tests.faults.history.HistoryFile;
import gangway.tests.faults.workload.SqlSession.Reply;
import gangway.tests.fixture.ObjectStoreServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** Clients that load batches from object storage, and export all batches to it. Thread-safe. */
record ObjectCopyClients(HistoryFile history, WriteClients writes, ObjectStoreServer server, Path directory) {
    static final List<String> SCHEMA = List.of(
            "CREATE LOCATION lake URL 's3://lake/copy/' PROFILE 'test'",
            "GRANT READ, WRITE ON LOCATION lake TO PUBLIC");

    /** Each file of a load goes to another worker. */
    private static final int FILE_COUNT = 3;

    /** Exports a new batch as several files, and loads them twice with one request id. */
    void loadBatch(SqlSession session) {
        long batchId = writes.allocateBatchId();
        String url = "s3://lake/copy/batch-%s/".formatted(batchId);
        int fileRowCount = ROWS_PER_WRITE / FILE_COUNT;
        for (int index = 0; index < FILE_COUNT; index++) {
            String query = WriteClients.formatRowQuery(batchId, index * fileRowCount + 1, (index + 1) * fileRowCount);
            Reply<Long> reply = sendExport(session, query, url + index + "/");
            history.appendEvent(Query.compareAnswers(reply.call(), "EXPORT", (long) fileRowCount, reply.value()));
            if (!reply.call().hasSucceeded()) {
                return;
            }
        }
        writes.insertBatchTwice(session, batchId, "COPY entries FROM '%s' (FORMAT parquet)".formatted(url));
    }

    /**
     * Exports all batches. DuckDB's read of the files is recorded with the export's interval, so the checker holds it to the bounds
     * of a query. An export with an error may leave files without a marker only if its outcome is unknown, and they must be complete.
     */
    void exportBatches(SqlSession session) throws IOException, SQLException {
        String prefix = "copy/export-%s/".formatted(UUID.randomUUID());
        Reply<Long> reply = sendExport(session, WriteClients.ALL_ENTRIES_SQL, "s3://lake/" + prefix);
        Call call = reply.call();
        List<StoredObject> objects = server.listObjects(prefix);
        // A coordinator that has lost its client may still be publishing.
        boolean isReadable = !objects.isEmpty()
                && objects.stream().noneMatch(object -> object.key().contains("INCOMPLETE-EXPORT"))
                && objects.equals(server.listObjects(prefix));
        if (!isReadable || !call.mayHaveCommitted()) {
            String difference = isReadable == call.hasSucceeded() ? "" : "the export has left " + objects;
            history.appendEvent(new Query(call, "EXPORT", difference));
            return;
        }
        List<BatchRows> batches = readBatches(objects);
        long rowCount = batches.stream().mapToLong(BatchRows::rowCount).sum();
        history.appendEvent(Query.compareAnswers(call, "EXPORT", rowCount, reply.value()));
        long endMillis = call.hasSucceeded() ? call.endMillis() : System.currentTimeMillis();
        history.appendEvent(
                new BatchRead(new Call(call.team(), call.startMillis(), endMillis, Call.SUCCESS, ""), 0, batches));
        objects.forEach(object -> server.getStore().deleteObject(object.key()));
    }

    private static Reply<Long> sendExport(SqlSession session, String query, String url) {
        return session.sendRequest(
                0L,
                connection -> SqlSession.executeUpdate(
                        connection, "COPY (%s) TO '%s' (FORMAT parquet)".formatted(query, url)));
    }

    private List<BatchRows> readBatches(List<StoredObject> objects) throws IOException, SQLException {
        Path downloadDirectory = Files.createTempDirectory(directory, "export-");
        for (int index = 0; index < objects.size(); index++) {
            Files.write(downloadDirectory.resolve(index + ".parquet"), server.readObject(objects.get(index)));
        }
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement();
                ResultSet rows = statement.executeQuery(WriteClients.formatBatchQuery(
                        "SELECT * FROM '%s/*.parquet'".formatted(downloadDirectory), 0))) {
            List<BatchRows> batches = new ArrayList<>();
            while (rows.next()) {
                batches.add(WriteClients.readBatchRows(rows));
            }
            return batches;
        } finally {
            MoreFiles.deleteRecursively(downloadDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
