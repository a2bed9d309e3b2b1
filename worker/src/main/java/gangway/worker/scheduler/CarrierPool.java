package gangway.worker.scheduler;

import com.google.common.collect.Iterables;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** The carriers of one priority. All methods but {@link #getBusyCount} need the scheduler's lock. */
final class CarrierPool {
    /** The most recently used carrier is first, so one that ends a slice continues without a system call. */
    private final Deque<Carrier> idleCarriers = new ArrayDeque<>();

    private final List<Carrier> carriers = new ArrayList<>();
    private volatile int busyCount;

    void startCarriers(CpuScheduler scheduler, int newCarrierCount, boolean isBackground) {
        while (carriers.size() < newCarrierCount) {
            Carrier carrier = new Carrier(scheduler, isBackground);
            carrier.start();
            carriers.add(carrier);
            idleCarriers.push(carrier);
        }
    }

    int getBusyCount() {
        return busyCount;
    }

    Iterable<Carrier> getBusyCarriers() {
        return Iterables.filter(carriers, carrier -> !idleCarriers.contains(carrier));
    }

    boolean hasIdleCarrier() {
        return !idleCarriers.isEmpty();
    }

    Carrier takeCarrier() {
        Carrier carrier = idleCarriers.pop();
        busyCount = carriers.size() - idleCarriers.size();
        return carrier;
    }

    void returnCarrier(Carrier carrier) {
        idleCarriers.push(carrier);
        busyCount = carriers.size() - idleCarriers.size();
    }
}
