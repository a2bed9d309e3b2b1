package gangway.migration.v2.state;

import java.util.List;

/** The reply to a commit, which is withheld until {@code teams} are within their lowered limits. */
public record DeferredReply(int coordinatorId, long requestId, List<String> teams) {}
