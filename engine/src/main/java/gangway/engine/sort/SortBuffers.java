package gangway.engine.sort;

/** The scratch arrays of a sort. Consecutive sorts that share them find them in the CPU cache. Not thread-safe. */
public final class SortBuffers {
    final ShortRunSorter shortRuns = new ShortRunSorter();
    long[] images = {};
    long[] scatteredKeys = {};
    int[] scatteredRows = {};
    int[] bucketEnds = {};
}
