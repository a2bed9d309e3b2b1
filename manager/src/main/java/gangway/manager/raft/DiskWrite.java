package gangway.manager.raft;

import java.io.IOException;

/** Calls of a {@link RaftStorage} that use no mutable state of the replica, so that any thread may perform them. */
@FunctionalInterface
public interface DiskWrite {
    void performWrite() throws IOException;
}
