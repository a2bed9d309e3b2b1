package gangway.benchmark.monthend;

/**
 * The row and shard counts of the workload.
 *
 * @param scale 1 gives 21 million rows
 * @param workerCount changes the shard counts and the length of one key list, never the data
 */
public record WorkloadSize(double scale, int workerCount) {
    static final int NARROW_WIDTH = 4;
    static final int LANE_COUNT = 2000;
    static final int CARRIER_COUNT = 200;
    static final int DEPOT_COUNT = 400;
    static final int COST_CENTER_COUNT = 120;
    static final int EVENTS_PER_TRIP = 40;

    private static final int MIN_FACT_SHARD_COUNT = 16;

    long getShipmentCount() {
        return scaleRowCount(4_000_000);
    }

    /** Returns the number of charges, and of tracking events. */
    long getDetailCount() {
        return 2 * getShipmentCount();
    }

    long getTripCount() {
        return Math.ceilDiv(getDetailCount(), EVENTS_PER_TRIP);
    }

    long getCustomerCount() {
        return scaleRowCount(100_000);
    }

    long getInvoiceCount() {
        return scaleRowCount(600_000);
    }

    long getClaimCount() {
        return scaleRowCount(40_000);
    }

    long getLedgerEntryCount() {
        return scaleRowCount(100_000);
    }

    int getFactShardCount() {
        return workerCount * Math.ceilDiv(MIN_FACT_SHARD_COUNT, workerCount);
    }

    int getMediumWidth() {
        return Math.max(NARROW_WIDTH, Math.ceilDiv(workerCount, 10));
    }

    private long scaleRowCount(long rowCount) {
        return Math.max(100, Math.round((double) rowCount * scale));
    }
}
