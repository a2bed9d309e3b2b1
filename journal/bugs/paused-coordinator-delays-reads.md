# A paused coordinator delayed the others' reads every second

## Found by

An independent review of the result cache, confirmed on a running cluster.

## Symptom

While one of two coordinators was paused for 4 s, 5 of 295 consecutive lookups through the other took over 200 ms, and held their
grants meanwhile. With the cache off, none of 547 did. By the code, a broken link between two live coordinators does this for as long as it lasts.

## Cause

A statement waits up to 250 ms for the coordinator that knows who has its result. One that had failed to answer was left out only
until the next list of live coordinators, a second later.

## Fix

A coordinator is asked only after it has answered a probe in the background. Only the statements of the first 250 ms still wait.

## Test

`RequesterDirectoryTest.liveCoordinatorIsAMemberOnlyOnceItHasAnswered`
