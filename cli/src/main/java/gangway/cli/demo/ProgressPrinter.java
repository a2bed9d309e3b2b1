package gangway.cli.demo;

import gangway.benchmark.ProgressListener;

/** Prints one line per step, which grows to a fixed number of dots. It uses no terminal control, so it suits logs. */
final class ProgressPrinter implements ProgressListener {
    private static final int DOT_COUNT = 40;

    private String currentStep = "";
    private int printedDotCount;

    @Override
    public synchronized void reportProgress(String step, int completedCount, int totalCount) {
        if (!step.equals(currentStep)) {
            currentStep = step;
            printedDotCount = 0;
            System.out.printf("%-28s", step);
        }
        int dotCount = DOT_COUNT * completedCount / totalCount;
        if (dotCount > printedDotCount) {
            System.out.print(".".repeat(dotCount - printedDotCount) + (dotCount == DOT_COUNT ? " done\n" : ""));
            printedDotCount = dotCount;
        }
    }
}
