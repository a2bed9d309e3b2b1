# Set threads aside so that a short query waits only for its own team

## Problem and evidence

In 0.2.0, a one-thread lookup waited 57 s beside two free threads, because another team's wide query had the earmark. With
60 teams and the default `max_run_time`, the proven bound was 61 hours for each queue position. Weights did nothing while
59 teams were busy: a team of weight 100 waited for the 5 s aging threshold, since every waiting team's share was zero.

## Options

These were compared by reasoning, except where a test is named.

| Option | Assessment |
|---|---|
| Let short queries ignore the earmark | Estimates are unreliable, so the wide query's bound would be lost. |
| Preempt a long query | Loses its work, and breaks "held until the query ends". |
| A floor that any blocked head takes when it fits | With more teams than floor threads, the order decides. Youngest first exceeds the bound in `WaitBoundCheck` (`PlantedBug.FLOOR_BY_YOUNGEST_HEAD`). |
| **A floor, oldest first, where a head that does not fit keeps its threads** | Bound of R for up to C / 4 teams, and (1 + ⌈T / E⌉) × R beyond. |

For weights 1, 3 and 1 on a worker that fits one query, the second team should get 120 of 200 admissions:

| Order of teams | Admissions of that team |
|---|---|
| Average threads of the last 10 s, plus 1/16 of the current and the head's threads | 133 |
| **The same, over 10 s or 2 s, with 1/1024 of the head's threads** | 114 to 126, which `AdmissionPolicyTest` asserts |

On real processes, 12 teams of weights 1, 2 and 4 each ran 70 clients, on a machine that other work shared. Cells are the range
of the teams' finished queries in 15 s, over their weighted share. Each is one run.

| Option | Just after the cluster's start | Next run |
|---|---|---|
| Average over 10 s | 0.14 to 1.28 | Not run |
| Average over 2 s | 0.00 to 1.13 | 0.83 to 1.10 |
| **And a time slice is charged as CPU time, or at most 4 ms of elapsed time** | 0.85 to 1.15 | 0.62 to 1.25 |

The goal of 15% is not reliably met over such short periods.

## Decision

The last option of each table. The floor costs up to a quarter of each worker's threads for long queries. Threads outnumber
cores by far, so that leaves no core idle at default settings.

The managers also size vectors now, because each of 50 coordinators saw only a fiftieth of a team's load. A ticket carries
its preferred vector and the fewest threads that keep its phases, and `PlanResizer` fits the plan into the grant. A query
that was planned during a burst therefore no longer keeps a small vector after it.

A queued read of a lost coordinator used to be adopted and run for 3 s, so 20 of them blocked their team for 66 s. It now
keeps its vector, needs no new plan, and fails in its turn without a grant.

## Logging the decisions

A log of commands needs the old policy for replay, so each policy change would need a frozen copy of the scheduler.

| Option | Assessment |
|---|---|
| Log the grants in a second entry, and issue them then | Adds a commit to every query. |
| Let the leader apply an entry before it is committed, and add the grants | Needs an undo of the whole state when leadership is lost. |
| **Issue grants at once, and log them in the next entry** | A few bytes per grant. The last pass of a stopped release is lost, which only leaves its tickets queued. |

## Wrong guesses

- **Backfill should try the cheapest tickets first.** They then kept the workers full while the front of the queue hardly
  moved. In the trace with one team's flood, the full-width query was not admitted in the 30 s of the test; 0.2.0 needed
  at most 6.5 s. Short tickets now go first, and all others in ticket order.
- **The first team starved because of the long average.** It still did with 2 s, and stopped when slices were charged by CPU
  time. Its first slices had probably included long pauses, and it then waited until every other team had received as much.
- **The head's own threads are a harmless tie-breaker.** They are divided by the weight too, and so favoured the heavier team
  by 11%.
