package gangway.coordinator.query;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One execution of a write whose rows or keys are given as values. */
public record RowStatement(AnalyzedQuery query, List<@Nullable Object> parameters) {}
