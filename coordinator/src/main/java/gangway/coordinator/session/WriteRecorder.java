package gangway.coordinator.session;

import gangway.columnar.SqlException;
import gangway.control.ticket.StatementDigest;
import gangway.coordinator.query.CopyStatements;
import gangway.coordinator.query.CopyTarget;
import gangway.coordinator.query.StatementResult;
import gangway.coordinator.state.RequestIds;
import gangway.coordinator.state.SessionSequences;
import gangway.sql.syntax.AdministrationStatement;
import gangway.sql.syntax.DataStatement;
import gangway.sql.syntax.Query;
import gangway.sql.syntax.SchemaStatement;
import gangway.sql.syntax.SessionStatement;
import gangway.sql.syntax.Statement;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;
import org.jspecify.annotations.Nullable;

/** Runs a write or a schema change and logs it for the transaction's request ids, or skips it in a repeat. */
final class WriteRecorder {
    private static final String COPY_TAG_PREFIX = "COPY ";

    private final RequestIds requestIds;
    private final SessionSequences sequences;
    private final TransactionControl transactionControl;

    WriteRecorder(RequestIds requestIds, SessionSequences sequences, TransactionControl transactionControl) {
        this.sequences = sequences;
        this.requestIds = requestIds;
        this.transactionControl = transactionControl;
    }

    /** Returns whether a statement's effect is part of the commit. */
    static boolean isWrite(Statement syntax) {
        return switch (syntax) {
            case Query _,
                    SessionStatement _,
                    DataStatement.CopyTo _,
                    DataStatement.CopyToObjects _,
                    DataStatement.Explain _,
                    SchemaStatement.Maintain _,
                    AdministrationStatement.AlterTicket _,
                    AdministrationStatement.CancelTicket _,
                    AdministrationStatement.CancelTickets _,
                    AdministrationStatement.EraseTickets _ -> false;
            default -> true;
        };
    }

    boolean isRepeat() {
        return transactionControl.detectRepeat();
    }

    StatementResult executeWrite(
            PreparedStatement statement, List<@Nullable Object> parameters, Supplier<StatementResult> execution) {
        // The text of these may contain a password, and is not kept. So no repeat of them is recognized as exact.
        long statementHash = statement.syntax() instanceof AdministrationStatement.CreateUser
                        || statement.syntax() instanceof AdministrationStatement.AlterUser
                ? ThreadLocalRandom.current().nextLong()
                : requestIds.hashStatement(statement.sql(), parameters);
        Optional<StatementResult> outcome = transactionControl.retryAsRepeat(() -> {
            if (isRepeat()) {
                return Optional.empty();
            }
            requestIds.forgetRetainedReads();
            return Optional.of(execution.get());
        });
        requestIds.recordParameterKinds(statement.parameterTypes(), parameters);
        if (outcome.isEmpty()) {
            return statement.syntax() instanceof DataStatement.CopyFrom copy
                    ? new StatementResult.CopyIn(
                            copy.columnNames().size(),
                            CopyStatements.isBinary(copy),
                            new RecordedCopy(statementHash, null))
                    : new StatementResult.Command(requestIds.skipStatement(statement.sql(), statementHash, ""));
        }
        StatementResult result = outcome.get();
        if (result instanceof StatementResult.CopyIn copy) {
            return new StatementResult.CopyIn(
                    copy.columnCount(), copy.isBinary(), new RecordedCopy(statementHash, copy.target()));
        }
        requestIds.recordParameterTypes(statement.sql(), statement.declaredTypes(), statement.parameterTypes());
        requestIds.recordStatement(statement.sql(), statementHash, result.getWriteTag());
        return result;
    }

    /** Runs a statement that is no write. If it calls {@code setval}, which a repeat skips, it is logged like one. */
    StatementResult executeRead(
            PreparedStatement statement, List<@Nullable Object> parameters, Supplier<StatementResult> execution) {
        long setCount = sequences.getSetCount();
        long readCount = sequences.getReadCount();
        StatementResult result = execution.get();
        try {
            if (sequences.getReadCount() != readCount) {
                requestIds.recordReturnedValue();
            }
            if (sequences.getSetCount() != setCount) {
                requestIds.invalidateChecks();
                var _ = isRepeat();
                requestIds.recordStatement(
                        statement.sql(), requestIds.hashStatement(statement.sql(), parameters), "SELECT 1");
            }
        } catch (SqlException exception) {
            result.close();
            throw exception;
        }
        return result;
    }

    /** Logs the statements of a batch as if each had run alone. Returns null in a repeat, or if {@code execution} does. */
    @Nullable
    List<StatementResult> executeBatch(List<Portal> portals, Supplier<@Nullable List<StatementResult>> execution) {
        List<StatementResult> results = transactionControl
                .retryAsRepeat(() -> {
                    if (isRepeat()) {
                        return Optional.<List<StatementResult>>empty();
                    }
                    requestIds.forgetRetainedReads();
                    return Optional.ofNullable(execution.get());
                })
                .orElse(null);
        PreparedStatement previous = null;
        for (int index = 0; results != null && index < results.size(); index++) {
            PreparedStatement statement = portals.get(index).getStatement();
            List<@Nullable Object> parameters = portals.get(index).getParameters();
            requestIds.recordParameterKinds(statement.parameterTypes(), parameters);
            if (!statement.equals(previous)) {
                requestIds.recordParameterTypes(statement.sql(), statement.declaredTypes(), statement.parameterTypes());
            }
            requestIds.recordStatement(
                    statement.sql(),
                    requestIds.hashStatement(statement.sql(), parameters),
                    results.get(index).getWriteTag());
            previous = statement;
        }
        return results;
    }

    /** Adds the data of a {@code COPY} to its hash. Two CRCs give 64 bits at the speed of memory. */
    private final class RecordedCopy implements CopyTarget {
        private final Checksum highChecksum = new CRC32C();
        private final Checksum lowChecksum = new CRC32();
        private final long statementHash;

        /** Null in a repeat. */
        private @Nullable CopyTarget target;

        RecordedCopy(long statementHash, @Nullable CopyTarget target) {
            this.statementHash = statementHash;
            this.target = target;
        }

        @Override
        public void writeChunk(byte[] bytes, int offset, int length) {
            highChecksum.update(bytes, offset, length);
            lowChecksum.update(bytes, offset, length);
            var _ = callTarget(copy -> {
                copy.writeChunk(bytes, offset, length);
                return true;
            });
        }

        @Override
        public long finishInput() {
            long hash = StatementDigest.combineHashes(
                    statementHash, (highChecksum.getValue() << Integer.SIZE) | lowChecksum.getValue());
            Optional<Long> rowCount = callTarget(CopyTarget::finishInput);
            if (rowCount.isEmpty()) {
                return Long.parseLong(requestIds
                        .skipStatement(COPY_TAG_PREFIX, hash, COPY_TAG_PREFIX)
                        .substring(COPY_TAG_PREFIX.length()));
            }
            requestIds.recordStatement(COPY_TAG_PREFIX, hash, COPY_TAG_PREFIX + rowCount.get());
            return rowCount.get();
        }

        /** Returns no value if the transaction is a repeat, or becomes one during {@code action}. */
        private <T> Optional<T> callTarget(Function<CopyTarget, T> action) {
            return transactionControl.retryAsRepeat(() -> {
                if (requestIds.isKnownRepeat()) {
                    close();
                    target = null;
                }
                return Optional.ofNullable(target).map(action);
            });
        }

        @Override
        public void close() {
            if (target != null) {
                target.close();
            }
        }
    }
}
