# Check history files in every simulated run, and keep the late worker

## Symptoms

A second reading found two gaps in the simulator, and no bug behind them.

- The files of ended epochs were required only in runs that lose racks, and there on any worker, even one of the rack to be lost.
- Runs with four workers, two racks and rack losses never had a worker that joins late. Only one case needed that: a drain of a rack's only registered worker, which [no promise covers](../../docs/operations/racks.md#sizes-of-racks).

## Change

History files are now required before every fault, and outside the rack that may be lost. The workload omits just that drain. Seeds -60000 to -57501 pass.
