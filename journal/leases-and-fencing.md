# One lease per coordinator boot, an exactly-once channel, and fences in log order

## Problem and evidence

A dead coordinator's threads must be free within 10 s, also across an election. A coordinator that only seems dead may
still be running queries, so its threads must not be used twice. Any submission, grant or release may be lost.

## What the research contributed

- Leases alone assume bounded clock drift and bounded pauses. Chubby adds a sequencer that the resource checks. Here
  the resource is the worker and the sequencer is the log's order, so a wrong clock costs time and never safety.
- Chubby has one lease per client. Renewal traffic here likewise does not depend on the number of queries.
- etcd restarts every lease at an election, and a stalled old leader has revoked healthy ones. Here every manager
  measures silence, and an expiry takes effect only through a commit.
- Impala repairs lost releases by listing all live queries in each heartbeat. That was our starting design.

## Options

These were compared by design; only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Lost messages | Renewals list live tickets. They grow with the queue, the comparison races with commands in flight, and each other command needs its own idempotency key. | Numbered commands and a replicated outbox of numbered events. One mechanism covers submissions, releases, DDL and commits. |
| Outcome of a commit after an expiry | Discard the channel with the lease, and report 08007. | Keep the channel for an hour. The coordinator reads the outcome from its outbox. |
| Catalog at a grant | The grant names a version, which the coordinator waits for. | Catalog changes share the ordered channel, so the replica is exact when the grant arrives. |
| Start deadline | A "started" command per query. | A lease expires if its events stay unacknowledged for 6 s. This also catches a one-way partition. |
| Write ids | Lease id plus a counter, with lists of aborted and retired files. | The grant index. A manifest at index I then classifies every file up to I, and the managers keep no list. |
| Linearizable reads | The Raft library's read index. | A barrier command. It costs a commit per read, and the simulator covers it. |

## Decision

Renewals every 500 ms to every manager, expiry after 6 s. The channel's cost is one acknowledgement record per renewal
while events flow, and head-of-line blocking of up to a second after a lost message.

## Wrong guesses

- **Tracking renewals on followers is enough to keep elections from prolonging a lease.** The first sweep failed at seed
  1721: a leader crashed, restarted and won again, and gave a coordinator that it had never heard a full 6 s. A lease
  that is new to a manager now lasts 1.5 s without a renewal. With 2.5 s the longest reclaim in 30,000 seeds was 9.6 s,
  and the calculated worst case was above 10 s.
- **That change is free.** It cut the first lease of a new coordinator to 1.5 s, until its first renewal 500 ms later.
  A unit test caught it. The coordinator now renews at the next tick after it registers.
- **Any limit other than that of the newest held grant breaks the worker's check.** A planted bug that used the newest
  limit that the worker had ever seen survived 20,000 seeds. The managers had checked that grant against the older live
  ones, so it hardly differs from the real rule. Using the team's current limit fails at seed 72.
- **A release should commit at once.** A lone client's next submission then waited behind that commit, so each query
  paid for two. A release for which nothing waits now joins the next entry: 10 sequential queries take 10 entries.
- **An adopter can run any queued read from its ticket.** The ticket of a connection had no settings or parameters, and
  the adopter kept no result. A client whose coordinator was paused for 12 s got 55000, and with a request id would have
  got an answer in the wrong time zone. The simulator models no SQL, so only the fault harness found it. A ticket now
  stores both, or says that it needs its session.
- **An adopted read is like an HTTP query.** Nobody can fetch its result unless its coordinator returns, and a returned
  coordinator only polled it, so a disconnect cancelled nothing. One ran eight attempts over 149 s. Cancelling at the
  expiry would cost a paused coordinator's clients their positions. Such a read now keeps its position, runs for at most
  3 s, and returns to its coordinator even if it is running.
- **A canceled query exits within milliseconds, so a fence is short.** One batch of `strpos` on 20 kB strings ran for
  over 15 s, and its fences stopped every query in the cluster. Row-wise functions now check every 16 rows. Starting
  other teams beside the released grant would remove the rest, but gives up the invariant behind P4.
- **A barrier's reply always follows the catalog changes before it.** A coordinator without a lease gets no changes, so
  a barrier applied during an expiry completed on a stale replica. A million seeds passed, because no checker looked.
  It was found by reading. Replies now wait for the next lease, and the simulator checks the version.
