package gangway.engine.sort;

/** The scratch arrays of a sort. Consecutive sorts that share them find them in the CPU cache. Not thread-safe. */
public final class SortBuffers {
    final WordSorter wordSorter = new WordSorter();
    long[] images = {};
    int[] runBounds = {};
    long[] words = {};
    int[] sortedRows = {};
}
