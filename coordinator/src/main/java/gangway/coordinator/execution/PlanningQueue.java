package gangway.coordinator.execution;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Analyzes and plans a few of a team's acknowledged tickets at a time, earliest first. After a handover, the head of the
 * queue then need not wait for all others, and few analyses are in memory at once. Thread-safe.
 */
final class PlanningQueue {
    private record Task(long priority, Executor executor, Runnable action) {}

    private static final class TeamTasks {
        final Queue<Task> waitingTasks = new PriorityQueue<>(Comparator.comparingLong(Task::priority));
        int runningCount;
    }

    private final int maxRunningCount;
    private final Map<String, TeamTasks> tasksByTeam = new HashMap<>();

    PlanningQueue(int maxRunningCount) {
        this.maxRunningCount = maxRunningCount;
    }

    /** Passes {@code action} to {@code executor} after those of a lower {@code priority}. The executor must run it on another thread. */
    synchronized void enqueueTask(String team, long priority, Executor executor, Runnable action) {
        TeamTasks tasks = tasksByTeam.computeIfAbsent(team, _ -> new TeamTasks());
        tasks.waitingTasks.add(new Task(priority, executor, action));
        startNextTask(team, tasks);
    }

    private void startNextTask(String team, TeamTasks tasks) {
        if (tasks.runningCount < maxRunningCount && !tasks.waitingTasks.isEmpty()) {
            Task task = tasks.waitingTasks.remove();
            tasks.runningCount++;
            task.executor().execute(() -> {
                try {
                    task.action().run();
                } finally {
                    finishTask(team, tasks);
                }
            });
        }
    }

    private synchronized void finishTask(String team, TeamTasks tasks) {
        tasks.runningCount--;
        startNextTask(team, tasks);
        if (tasks.runningCount == 0) {
            tasksByTeam.remove(team);
        }
    }
}
