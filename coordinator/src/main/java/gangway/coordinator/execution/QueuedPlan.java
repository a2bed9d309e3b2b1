package gangway.coordinator.execution;

import gangway.control.health.WorkerHealth;
import gangway.plan.Task;
import gangway.plan.catalog.DataLayout;
import gangway.planner.cost.Costs;
import java.util.List;

/** Counts a plan's tasks in the delays of their workers while it waits for its grant, so that later plans avoid those workers. */
final class QueuedPlan {
    private final WorkerHealth health;
    private final int[] workers;
    private final double[] nanosPerCore;
    private final long plannedAtMillis;

    private QueuedPlan(WorkerHealth health, List<Task> tasks, DataLayout layout, long plannedAtMillis) {
        this.health = health;
        this.plannedAtMillis = plannedAtMillis;
        workers = new int[tasks.size()];
        nanosPerCore = new double[tasks.size()];
        for (int index = 0; index < workers.length; index++) {
            Task task = tasks.get(index);
            workers[index] = task.worker();
            // The limit is that of the workers' own reports.
            nanosPerCore[index] = Math.min(
                    (double) task.estimatedCpuNanos() / Math.max(1, layout.getCoreCount(task.worker())),
                    Costs.MAX_COMBINED_WORK);
        }
    }

    static QueuedPlan addTasks(WorkerHealth health, List<Task> tasks, DataLayout layout, long nowMillis) {
        QueuedPlan queued = new QueuedPlan(health, tasks, layout, nowMillis);
        queued.addWork(1);
        return queued;
    }

    /** Must be called at most once. */
    void removeTasks() {
        addWork(-1);
    }

    /** Counts the tasks until their workers have reported again, instead of {@link #removeTasks}. */
    void markStarted(long nowMillis) {
        removeTasks();
        for (int index = 0; index < workers.length; index++) {
            health.addStartedWork(workers[index], nanosPerCore[index], nowMillis);
        }
    }

    private void addWork(int sign) {
        for (int index = 0; index < workers.length; index++) {
            health.addQueuedWork(workers[index], sign * nanosPerCore[index], plannedAtMillis);
        }
    }
}
