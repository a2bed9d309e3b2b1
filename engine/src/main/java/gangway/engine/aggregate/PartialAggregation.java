package gangway.engine.aggregate;

import static com.google.common.base.Preconditions.checkArgument;

import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.OperatorFactory;

/** The partial step of an aggregation: it emits state rows, and may emit a group more than once. */
public final class PartialAggregation extends LocalAggregation {

    public PartialAggregation(AggregationLayout layout, Driver driver, OperatorFactory consumer) {
        super(layout, driver, consumer);
        checkArgument(layout.isMergeable, "calls of a partial step must all have one, got %s", layout.calls);
    }

    @Override
    boolean isMergeLocal() {
        return false;
    }

    @Override
    boolean isMergeExpected() {
        return true;
    }

    @Override
    public boolean needsInput() {
        return stateConsumer.needsInput();
    }

    @Override
    public void finish() {
        flushGroups();
        stateConsumer.finish();
    }
}
