package gangway.rpc.query;

import gangway.expression.SessionValues;
import gangway.plan.Stage;
import gangway.rpc.codec.Codec;
import java.util.List;

/** The part of a start message that is the same for all workers. {@code stages} is indexed by stage id. */
public record SharedPlan(List<Stage> stages, SessionValues session) {
    public static final Codec<SharedPlan> CODEC = Codec.of(SharedPlan.class);
}
