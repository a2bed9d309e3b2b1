package gangway.simulator.cluster;

import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;

/** Simulated time, and the only source of randomness. Tasks that are due at the same time run in scheduling order. */
final class EventLoop {
    private record Task(long dueMillis, long sequence, Runnable action) implements Comparable<Task> {
        @Override
        public int compareTo(Task other) {
            return dueMillis != other.dueMillis
                    ? Long.compare(dueMillis, other.dueMillis)
                    : Long.compare(sequence, other.sequence);
        }
    }

    final SplittableRandom random;
    private final Queue<Task> tasks = new PriorityQueue<>();
    private long nowMillis;
    private long scheduledCount;

    EventLoop(long seed) {
        random = new SplittableRandom(seed);
    }

    long getNowMillis() {
        return nowMillis;
    }

    long getStepCount() {
        return scheduledCount - tasks.size();
    }

    void scheduleTask(long delayMillis, Runnable action) {
        tasks.add(new Task(nowMillis + delayMillis, scheduledCount++, action));
    }

    void runFor(long durationMillis) {
        long endMillis = nowMillis + durationMillis;
        while (!tasks.isEmpty() && tasks.element().dueMillis() <= endMillis) {
            Task task = tasks.remove();
            nowMillis = task.dueMillis();
            task.action().run();
        }
        nowMillis = endMillis;
    }

    boolean drawBoolean(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    /** Returns a duration from 1 ms to {@code maxMillis} whose logarithm is uniform, so that every scale occurs. */
    long drawDuration(long maxMillis) {
        return (long) Math.pow((double) maxMillis, random.nextDouble());
    }

    <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
