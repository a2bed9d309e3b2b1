# A coordinator's pause counted as a query's computation

## Found by

`bin/test-faults object-storage --faults 20` with seed 1799584320847.

## Symptom

A query without a ticket got 54000, "exceeds the limit of 30 s of computation", after its coordinator had been paused for 70 s.

## Cause

The limit added up the wall time between checkpoints, and the pause fell between two.

## Fix

The time between two checkpoints counts as at most 5 s. A thread's CPU clock would be exact, but the JVM has none for virtual threads.

## Test

`ComputeBudgetTest`
