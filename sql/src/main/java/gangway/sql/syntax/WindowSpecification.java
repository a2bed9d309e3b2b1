package gangway.sql.syntax;

import gangway.plan.node.WindowFrame.BoundKind;
import gangway.plan.node.WindowFrame.Exclusion;
import gangway.plan.node.WindowFrame.Mode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code OVER} or of a {@code WINDOW} item.
 *
 * @param baseName the named window that this one extends
 * @param isReference whether this is {@code OVER name}, which also inherits the frame
 */
public record WindowSpecification(
        @Nullable String baseName,
        boolean isReference,
        List<SqlExpression> partitionBy,
        List<SortItem> orderBy,
        @Nullable Frame frame,
        int position) {

    public record Frame(Mode mode, Bound start, Bound end, Exclusion exclusion) {}

    public record Bound(BoundKind kind, @Nullable SqlExpression offset) {}
}
