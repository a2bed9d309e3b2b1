package gangway.engine.pipeline;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A unit of a task. It starts when every driver has left the previous step, and sees all of their writes. */
@FunctionalInterface
public interface Step {
    /** Work that any number of drivers may join. */
    @FunctionalInterface
    interface SharedWork {
        /** Claims and does parts of the work, and returns when none is left to claim. */
        void runShare(Driver driver);
    }

    /** Returns a step that only one driver runs. */
    static Step createSerial(Consumer<Driver> action) {
        return driver -> {
            action.accept(driver);
            return null;
        };
    }

    /** Runs the whole step on {@code driver}. */
    default void runAlone(Driver driver) {
        SharedWork work = start(driver);
        if (work != null) {
            work.runShare(driver);
        }
    }

    /** Runs on exactly one driver. Returns the work to share, or null if the step is complete. */
    @Nullable
    SharedWork start(Driver driver);
}
