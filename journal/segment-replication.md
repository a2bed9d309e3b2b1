# Replicate a write by letting replicas pull the finished file

## Problem and evidence

A write must be on two or three disks before its commit, and a lost replica must be rebuilt. Deletions name rows by their index in a file, so all replicas of a file must be identical.

## Options

Only the last option was built.

| Option | Weakness |
|---|---|
| Send the rows to every replica | Encodes three times, and the row order must be forced to agree. |
| Push bytes while encoding | Needs its own flow control, and a paused replica stalls the encoder. Repair still needs a copy protocol. |
| Replicas pull the finished file | Two fsyncs in sequence, and copying does not overlap encoding. |

## Decision

Pull, with one routine for writes and repair. `replay load` of 20.8 million rows on 4 workers with three replicas took 10.8, 15.0 and 15.3 s in three runs, on a 32-core machine shared with other jobs. Pushing would win if a profile of a large load showed the copy as a long tail.

A damaged file is not deleted, only reported as lost. The same exception also stands for a failed `mmap` or a missing mount, which can hit all replicas at once.

In a trial, four clients made 1,000 inserts and 10 update transactions, while one worker was killed and later had its segment directory renamed for 6 s. No statement failed, and the table had exactly the expected rows.

## Wrong guesses

- **A compaction is just another write.** It replaces the files whose rows an open `UPDATE` has named, so it would have failed a lone user's `COMMIT` with 40001. The managers now refuse the compaction instead, which happened 13 times in that trial. A table that always has an open update is therefore never compacted.
- **Merging the newest segments back to the last deletion bounds their number.** The trial left 373 segments in a shard of 2,468 rows, because nothing reached those before a deletion. They now count towards a merge of the whole shard, which left 1.
