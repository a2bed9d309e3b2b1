# MX5: retained HTTP results ended a coordinator

## Found by

The independent test of memory limits.

## Symptom

4,600 one-row HTTP results of 1,600 columns ended a coordinator of 1 GiB.

## Cause

`RetainedResults` charged only the rows, which are on disk. The column descriptions and the list of relations stayed in the heap. So did the
spool's page listener, which refers to the result cache's copy of the pages.

## Fix

Teams share a sixteenth of the heap for all but the rows. `StateSizes` measures the record that describes a result, so a new field counts too.
The team that holds most loses its oldest results. A finished result drops its listeners.

## Test

`SmallHeapTest.dropsTheOldestWideResultsOfTheTeamThatHoldsMost`.

## Cost

A GiB of heap retains about 20,000 results of ten columns, or 120 of 1,600. The measure is about three times the real size.
