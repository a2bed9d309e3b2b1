package gangway.control.worker;

import com.google.common.collect.Streams;
import gangway.control.catalog.FileId;
import gangway.control.protocol.StorageManifest;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

/** A worker's disk. Calls may block. */
public interface FileStore {
    /** Returns the complete, durable files of the tables in {@code range}, including damaged ones. */
    Set<FileId> listFiles(StorageManifest.TableRange range);

    /** Returns whether {@code file} is durable, and not known to be damaged. */
    boolean hasFile(FileId file);

    /** Verifies the next of {@code files}, as many as a short time allows, and returns those that are damaged. */
    default List<FileId> findDamagedFiles(Iterator<FileId> files) {
        return Streams.stream(files).filter(file -> !hasFile(file)).toList();
    }

    /** Copies {@code file} durably from the worker at {@code sourceAddress}; returns false if that failed. An urgent copy does not yield to queries. */
    boolean copyFile(FileId file, String sourceAddress, boolean isUrgent);

    /** Runs calls of {@link #copyFile}, in any order or concurrently, and returns when all have ended. */
    default void runCopies(List<Runnable> copies) {
        copies.forEach(Runnable::run);
    }

    /** Returns whether the current {@link #runCopies} has taken so long that copies which are not urgent should wait for a later one. */
    default boolean shouldDeferCopies() {
        return false;
    }

    void deleteFile(FileId file);

    /** Removes {@code file} from the store, but keeps its bytes for the operator. */
    void quarantineFile(FileId file);
}
