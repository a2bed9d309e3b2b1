# Keep `string_agg` and `array_agg` distributed on a busy cluster

## Symptom

On four workers with 48 MB of query memory, `string_agg` of 600,000 strings into 8 groups of 2.5 MB failed with 53200 in 3 of 7 runs when its plan was
[consolidated](../consolidated-plans.md), and in none of 7 when it was not. The same query could therefore fail only while the cluster was busy.

## Cause

`PlanConsolidator` assumed that the state which one worker takes over can spill. Hash tables, sorts and windows can, and 15 other queries with them
gave the same answers under that limit. The result of a concatenation cannot, and one worker then builds the results of four.

## Options

| Option | Assessment |
|---|---|
| Compare the estimated bytes with the workers' memory | The planner does not know the memory, and the estimate can be far too low. |
| Repeat a consolidated attempt without consolidation after 53200 | It covers every cause, but needs a new kind of retry in `ReplanPolicy`. Not built. |
| **Do not consolidate a plan if a moved stage concatenates** | Such plans lose the saved CPU time. |

`ConsolidationTest` fails without the change.

## LK35: very wide expressions

With 24 MB, a semi join below a very wide expression failed in 1 of 3 consolidated runs, and in none of 3 distributed ones. Under that limit, the buffers of such an expression
also failed similar queries without consolidation.

The list of known bugs kept this as LK35. The vectors of expressions cannot spill either, so a plan is no longer consolidated if the expressions of a moved stage
need over 4 MiB, which is about 170 nodes. Such plans lose the saved CPU time. `ConsolidationTest.keepsShuffleAroundVeryWideExpression` fails without the change.
The run with 24 MB was not repeated.
