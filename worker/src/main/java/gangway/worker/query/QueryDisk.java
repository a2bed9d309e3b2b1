package gangway.worker.query;

import gangway.engine.context.Quota;
import gangway.node.quota.SharedResource;

/** The space of one query's spill files, as the engine sees it. Thread-safe. */
record QueryDisk(SharedResource.Account account) implements Quota {
    @Override
    public boolean tryReserve(long byteCount) {
        return account.tryReserve(byteCount);
    }

    @Override
    public void reserve(long byteCount) {
        account.reserve(byteCount);
    }

    @Override
    public void release(long byteCount) {
        account.release(byteCount);
    }
}
