package gangway.control.protocol;

/**
 * What a worker has told a coordinator about its run queue, {@code ageMillis} before this was sent.
 *
 * @param backlogNanos the time that the worker needs for the tasks that wait for a core or for its link
 * @param slowdown the time that it has recently needed for each unit of its drivers' CPU time
 */
public record WorkerLoad(int workerIndex, long ageMillis, long backlogNanos, double slowdown) {}
