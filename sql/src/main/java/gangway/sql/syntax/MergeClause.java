package gangway.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One {@code WHEN} clause of {@code MERGE}. */
public record MergeClause(MatchKind matchKind, @Nullable SqlExpression condition, Action action) {
    public enum MatchKind {
        MATCHED,
        NOT_MATCHED_BY_TARGET,
        NOT_MATCHED_BY_SOURCE
    }

    public sealed interface Action {}

    /** Both lists are empty for {@code DEFAULT VALUES}. */
    public record InsertAction(List<String> columnNames, List<SqlExpression> values) implements Action {}

    public record UpdateAction(List<DataStatement.Assignment> assignments) implements Action {}

    public record DeleteAction() implements Action {}

    public record NoAction() implements Action {}
}
