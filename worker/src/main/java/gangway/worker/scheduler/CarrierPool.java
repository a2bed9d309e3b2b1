package gangway.worker.scheduler;

import java.util.ArrayDeque;
import java.util.Deque;

/** The carriers of one priority. All methods but {@link #getBusyCount} need the scheduler's lock. */
final class CarrierPool {
    /** The most recently used carrier is first, so one that ends a slice continues without a system call. */
    private final Deque<Carrier> idleCarriers = new ArrayDeque<>();

    private int carrierCount;
    private volatile int busyCount;

    void startCarriers(CpuScheduler scheduler, int newCarrierCount, boolean isBackground) {
        for (; carrierCount < newCarrierCount; carrierCount++) {
            Carrier carrier = new Carrier(scheduler, isBackground);
            idleCarriers.push(carrier);
            carrier.start();
        }
    }

    int getBusyCount() {
        return busyCount;
    }

    boolean hasIdleCarrier() {
        return !idleCarriers.isEmpty();
    }

    Carrier takeCarrier() {
        Carrier carrier = idleCarriers.pop();
        busyCount = carrierCount - idleCarriers.size();
        return carrier;
    }

    void returnCarrier(Carrier carrier) {
        idleCarriers.push(carrier);
        busyCount = carrierCount - idleCarriers.size();
    }
}
