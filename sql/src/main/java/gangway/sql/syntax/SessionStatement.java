package gangway.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement about the settings, transaction, cursors or prepared statements of a connection. */
public sealed interface SessionStatement extends Statement {
    /**
     * {@code SET} or, with no values, {@code RESET}. Special syntax uses the setting's name: {@code timezone},
     * {@code role}, {@code search_path}, {@code client_encoding} and {@code session_authorization}.
     */
    record SetSetting(String name, List<String> values, boolean isLocal) implements SessionStatement {}

    record ResetAll() implements SessionStatement {}

    /** {@code SHOW}. The name is {@code all} for {@code SHOW ALL}. */
    record Show(String name) implements SessionStatement {}

    record Begin(TransactionModes modes) implements SessionStatement {}

    /** {@code SET TRANSACTION} or, if {@code isSessionDefault}, {@code SET SESSION CHARACTERISTICS}. */
    record SetTransaction(TransactionModes modes, boolean isSessionDefault) implements SessionStatement {}

    /** The modes that were written. {@code isolationLevel} is in lower case, such as {@code read committed}. */
    record TransactionModes(
            @Nullable String isolationLevel, @Nullable Boolean isReadOnly) {}

    record Commit(boolean isChained) implements SessionStatement {}

    record Rollback(boolean isChained) implements SessionStatement {}

    record Savepoint(String name) implements SessionStatement {}

    record ReleaseSavepoint(String name) implements SessionStatement {}

    record RollbackToSavepoint(String name) implements SessionStatement {}

    record DeclareCursor(String name, boolean isBinary, boolean isHoldable, NestedStatement query)
            implements SessionStatement {}

    /** A forward {@code FETCH} or {@code MOVE}. {@code ALL} is a {@code rowCount} of {@code Long.MAX_VALUE}. */
    record Fetch(String cursorName, long rowCount, boolean isMove) implements SessionStatement {}

    /** {@code CLOSE}. A null {@code name} means all cursors. */
    record CloseCursor(@Nullable String name) implements SessionStatement {}

    record Prepare(String name, List<TypeName> parameterTypes, NestedStatement target) implements SessionStatement {}

    /** {@code EXECUTE}, with the source text of each argument. */
    record Execute(String name, List<String> argumentTexts) implements SessionStatement {}

    /** {@code DEALLOCATE}. A null {@code name} means all prepared statements. */
    record Deallocate(@Nullable String name) implements SessionStatement {}

    record DiscardAll() implements SessionStatement {}

    record DiscardSequences() implements SessionStatement {}

    record DiscardTemporary() implements SessionStatement {}

    /** Resets state that no session can have. Connection pools send such statements. */
    record NoOperation(String commandTag) implements SessionStatement {}

    /** {@code LOCK TABLE ... IN ACCESS SHARE MODE}, with which pg_dump protects the definitions that it reads. */
    record LockForReading(List<ObjectName> tables) implements SessionStatement {}
}
