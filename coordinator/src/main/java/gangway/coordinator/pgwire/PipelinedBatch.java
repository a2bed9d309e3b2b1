package gangway.coordinator.pgwire;

import com.google.common.collect.Iterables;
import gangway.columnar.SqlException;
import gangway.coordinator.query.RowStream;
import gangway.coordinator.query.StatementResult;
import gangway.coordinator.session.Portal;
import gangway.coordinator.session.PreparedStatement;
import gangway.coordinator.session.StatementBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A {@link StatementBatch}, and the replies to the messages between its statements, which must keep their order. */
final class PipelinedBatch {
    /** A client that only parses and binds must not make the replies grow without a limit. */
    private static final int MAX_LATER_REPLY_COUNT = 16;

    private final StatementBatch statements;
    private final ResultSender resultSender;

    /** For each statement, the replies that follow its result. */
    private final List<List<Runnable>> repliesByStatement = new ArrayList<>();

    PipelinedBatch(StatementBatch statements, ResultSender resultSender) {
        this.statements = statements;
        this.resultSender = resultSender;
    }

    boolean canAdd(PreparedStatement statement) {
        return statements.canAdd(statement);
    }

    void addPortal(Portal portal) {
        statements.addPortal(portal);
        repliesByStatement.add(new ArrayList<>(2));
    }

    void addReply(Runnable reply) {
        repliesByStatement.getLast().add(reply);
    }

    boolean hasTooManyReplies() {
        return repliesByStatement.getLast().size() >= MAX_LATER_REPLY_COUNT;
    }

    /** Returns whether the batch is no more than one Execute message. */
    boolean isSingleMessage() {
        return repliesByStatement.size() == 1 && repliesByStatement.getFirst().isEmpty();
    }

    boolean endsWithPortal(Portal portal) {
        return statements.getPortals().getLast().equals(portal);
    }

    /** Ends a batch of one portal, which has not started. */
    Portal takeOnlyPortal() {
        statements.close();
        return Iterables.getOnlyElement(statements.getPortals());
    }

    /** Runs {@code execution}, and sends the replies up to the statement that has failed, if one has. The batch then ends. */
    void runAndReply(Consumer<StatementBatch> execution) {
        try (statements) {
            try {
                execution.accept(statements);
            } catch (SqlException exception) {
                // The last tag would confirm a commit.
                sendReplies(Math.min(statements.getResults().size(), repliesByStatement.size() - 1));
                throw exception;
            }
            sendReplies(repliesByStatement.size());
        }
    }

    private void sendReplies(int statementCount) {
        for (int index = 0; index < statementCount; index++) {
            StatementResult result = statements.getResults().get(index);
            if (result instanceof StatementResult.Rows rows) {
                long _ = resultSender.sendRows(
                        rows, statements.getPortals().get(index).getFormats(), RowStream.ALL_ROWS);
            }
            resultSender.writeCompletion(result.getWriteTag());
            repliesByStatement.get(index).forEach(Runnable::run);
        }
    }
}
