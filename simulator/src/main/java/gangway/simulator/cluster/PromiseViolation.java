package gangway.simulator.cluster;

/** A broken promise. Any other exception in a run is a crash of the code under test or of the simulator. */
public final class PromiseViolation extends RuntimeException {
    PromiseViolation(String promise, String description) {
        super(promise + ": " + description);
    }
}
