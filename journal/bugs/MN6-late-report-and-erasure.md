# MN6: a returning coordinator's report erased or restored a text of the history

## Found by

The independent test of network faults on 0.6.0. The opposite case was found while fixing it.

## Symptom

`ERASE TICKETS` for one team erased the text of another team's statement whose coordinator was cut off. And if the statement was selected, its coordinator could bring the erased text back.

## Cause

The late report replaces the stored row. Its text came from the managers' copy, which every erasure clears, or from the coordinator, which knows of no erasure.

## Fix

Only the stored row tells whether the condition has selected it. `ReplacedRows` therefore takes the text from that row if either text is erased. Its `DELETE` detects an erasure that commits after its read.

## Rejected options

Sending the selected statement ids to the managers needs a new command, and leaves the opposite case.

## Test

`ErasureScopeTest.lateReportOfACoordinatorNeitherErasesNorRestoresAText`. Without the fix, it failed for the restored text; the lost text was shown by the script of the test that found it.

## Cost

One more query for a page of history that has a replacement. No format changes.
