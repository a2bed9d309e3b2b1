package gangway.engine.pipeline;

/** An operator that pushes its output to {@link #downstream} and keeps no rows between batches. */
public abstract class StreamingOperator implements Operator {
    protected final Operator downstream;

    protected StreamingOperator(Operator downstream) {
        this.downstream = downstream;
    }

    @Override
    public boolean needsInput() {
        return downstream.needsInput();
    }

    @Override
    public void finish() {
        downstream.finish();
    }
}
