package gangway.benchmark;

/** Receives the progress of a long step, from any thread. */
public interface ProgressListener {
    ProgressListener SILENT = (_, _, _) -> {};

    void reportProgress(String step, int completedCount, int totalCount);
}
