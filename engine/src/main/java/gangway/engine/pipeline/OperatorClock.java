package gangway.engine.pipeline;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import gangway.engine.context.DriverContext;
import org.jspecify.annotations.Nullable;

/** Divides the running time of one driver among the plan nodes, with one reading of the clock for each change. */
public final class OperatorClock {
    private final DriverContext context;
    private @Nullable OperatorMeter current;
    private long startNanos;

    public OperatorClock(DriverContext context) {
        this.context = context;
    }

    /** Charges the time from now on to {@code next}, or to no node if it is null. Returns the previous node. */
    @CanIgnoreReturnValue
    @Nullable
    OperatorMeter switchTo(@Nullable OperatorMeter next) {
        long nowNanos = context.getRunningNanos();
        OperatorMeter previous = current;
        if (previous != null) {
            previous.addTime(nowNanos - startNanos);
        }
        current = next;
        startNanos = nowNanos;
        return previous;
    }
}
