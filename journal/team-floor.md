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

## Weights on real processes

`bin/benchmark weights` on 8 cores. Cells are the range of finished queries over the weighted share in 30 s. CPU time was within 0.08 of that on a quiet machine.

| Option | 12 teams of weights 1, 2 and 4 | 59 teams of weight 1, and one of 100 |
|---|---|---|
| A team without a runnable thread saves 8 ms per core | 0.99 to 1.01 | 0.81 to 1.38 |
| 100 ms per core | 0.98 to 1.01 | 0.55 to 1.92 |
| 8 ms per core and weight, and nothing after an idle period | 0.92 to 1.11; 0.89 to 1.04 | 0.89 to 1.10; 0.76 to 1.28 |
| The same beside 8 busy loops of another program | 0.76 to 1.52 | 0.52 to 2.66 |
| **And a bound on a light team's lead** (f33a4861) | 0.91 to 1.05; 0.93 to 1.06 | 0.87 to 1.11; 0.93 to 1.19; 0.86 to 1.26 |
| The same beside the busy loops | 0.76 to 1.17 | Not measured |
| The same without them, with seed 70451 | 0.91 to 1.06; 0.96 to 1.02; 0.95 to 1.04 | 0.93 to 1.88; 0.77 to 1.08; 0.97 to 1.16 |

The goal of 15% is met for 12 teams on a quiet machine. With 60 it is **missed** in five of six runs. A team of weight 1 finishes only 40 to 60 queries in such a run, and the cause of the outliers is unknown.

Wrong guess: more credit helps the heavy team, whose threads are often all in transit. It helped the 59 new teams, which together began 24 s ahead.

The admission order now uses the threads held, corrected by the average by at most one grant. With the plain average, the largest team had no query on a worker for two seconds after it had used idle threads.

Experimental builds that changed the policy under one version lost a committed `ALTER TEAM` in a restart. The probable cause is that a replay with fewer events ignores the commands that acknowledge them. Since cbd89d0d a manager stops if its decisions differ from the logged ones.
