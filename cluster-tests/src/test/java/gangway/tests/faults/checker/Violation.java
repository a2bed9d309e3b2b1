package gangway.tests.faults.checker;

/** A broken promise, with the events that show it. */
public record Violation(Promise promise, String evidence) {
    /** P1 to P7, and that nodes neither exit nor need an operator to recover from a fault. */
    public enum Promise {
        P1,
        P2,
        P3,
        P4,
        P5,
        P6,
        P7,
        RECOVERY
    }
}
