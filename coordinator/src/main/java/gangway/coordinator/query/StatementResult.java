package gangway.coordinator.query;

import com.google.common.collect.Lists;
import gangway.columnar.Batch;
import gangway.formats.CopyWriter;
import java.util.List;

/** What a started statement has left for its client to do. The caller closes it. */
public sealed interface StatementResult extends AutoCloseable {

    @Override
    default void close() {}

    /** Returns the command tag of a write or a schema change. */
    default String getWriteTag() {
        return this instanceof Rows rows ? rows.command() : ((Command) this).tag();
    }

    /** Returns whether the result can wait until its transaction has committed, or has run again. */
    default boolean canBeWithheld() {
        return this instanceof Command
                || (this instanceof Rows rows && rows.stream().isInMemory());
    }

    /** The statement is complete. {@code tag} is PostgreSQL's command tag, or empty for the empty statement. */
    record Command(String tag) implements StatementResult {}

    /** Rows to read. {@code command} is the command tag of a write, or its first word. {@code isBinary} applies to simple queries. */
    record Rows(String command, List<ResultColumn> columns, RowStream stream, boolean isBinary)
            implements StatementResult {
        public Rows(String command, List<ResultColumn> columns, RowStream stream) {
            this(command, columns, stream, false);
        }

        public Rows withBinaryFormat(boolean isBinaryCursor) {
            return new Rows(command, columns, stream, isBinaryCursor);
        }

        public static Rows fromText(String command, List<ResultColumn> columns, List<List<String>> rows) {
            return new Rows(
                    command,
                    columns,
                    new BatchRowStream(Batch.fromRows(Lists.transform(columns, ResultColumn::type), rows)));
        }

        public String formatTag(long rowCount) {
            return command.equals("SELECT") || command.equals("FETCH") ? command + " " + rowCount : command;
        }

        @Override
        public void close() {
            stream.close();
        }
    }

    /** The statement awaits the client's data. */
    record CopyIn(int columnCount, boolean isBinary, CopyTarget target) implements StatementResult {
        @Override
        public void close() {
            target.close();
        }
    }

    /** Rows to send in a {@code COPY} format. */
    record CopyOut(int columnCount, boolean isBinary, CopyWriter formatter, RowStream stream)
            implements StatementResult {
        @Override
        public void close() {
            stream.close();
        }
    }
}
