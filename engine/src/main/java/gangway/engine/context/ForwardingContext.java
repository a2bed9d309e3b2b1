package gangway.engine.context;

import gangway.expression.SessionValues;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/** Has the services of another context, and its own account for the memory of expressions. */
public abstract class ForwardingContext implements DriverContext {
    private final DriverContext host;

    protected ForwardingContext(DriverContext host) {
        this.host = host;
    }

    @Override
    public abstract void reserveMemory(long byteCount);

    @Override
    public SessionValues getSession() {
        return host.getSession();
    }

    @Override
    public void checkpoint() {
        host.checkpoint();
    }

    @Override
    public void sleep(long durationNanos) {
        host.sleep(durationNanos);
    }

    @Override
    public long[] reserveSequenceValues(long tableId, int sequenceId, int count) {
        return host.reserveSequenceValues(tableId, sequenceId, count);
    }

    @Override
    public @Nullable Object callServerFunction(String name, List<@Nullable Object> arguments) {
        return host.callServerFunction(name, arguments);
    }

    @Override
    public void awaitLatch(CountDownLatch latch) {
        host.awaitLatch(latch);
    }
}
