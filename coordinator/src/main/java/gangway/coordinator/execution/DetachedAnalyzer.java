package gangway.coordinator.execution;

import gangway.control.catalog.Catalog;
import gangway.control.ticket.QueryRequest;
import org.jspecify.annotations.Nullable;

/** Prepares a statement that has no connection. */
public interface DetachedAnalyzer {
    /** Resolves names in {@code catalog} or, if that is null, in the latest version. May block. */
    QuerySpecification analyzeRequest(QueryRequest request, @Nullable Catalog catalog);
}
