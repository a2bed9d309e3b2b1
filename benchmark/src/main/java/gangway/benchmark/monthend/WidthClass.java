package gangway.benchmark.monthend;

/** How many workers a query spans. */
public enum WidthClass {
    /** At most 4 workers. */
    NARROW(70),
    /** A tenth of the workers, or 4 if that is more. */
    MEDIUM(18),
    /** All workers. */
    WIDE(10),
    /** All workers, with a shuffle of most of a fact table. */
    GIANT(2);

    private final int tracePercent;

    WidthClass(int tracePercent) {
        this.tracePercent = tracePercent;
    }

    int getQueryCount(int totalQueryCount) {
        return Math.round(totalQueryCount * tracePercent / 100f);
    }
}
