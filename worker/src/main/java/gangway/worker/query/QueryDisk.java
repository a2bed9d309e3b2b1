package gangway.worker.query;

import gangway.columnar.SqlException;
import gangway.engine.context.Quota;
import gangway.rpc.query.SpoolSpace;

/** The space of one query's spill files. Thread-safe. */
final class QueryDisk implements Quota, AutoCloseable {
    private final SpoolSpace space;
    private long reservedBytes;

    QueryDisk(SpoolSpace space) {
        this.space = space;
    }

    @Override
    public boolean tryReserve(long byteCount) {
        try {
            reserve(byteCount);
            return true;
        } catch (SqlException _) {
            return false;
        }
    }

    @Override
    public synchronized void reserve(long byteCount) {
        space.reserveDisk(reservedBytes, byteCount);
        reservedBytes += byteCount;
    }

    @Override
    public synchronized void release(long byteCount) {
        space.disk().release(byteCount);
        reservedBytes -= byteCount;
    }

    @Override
    public synchronized void close() {
        release(reservedBytes);
    }
}
