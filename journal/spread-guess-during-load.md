# Guess spread columns while a load is incomplete

## Problem and evidence

In a first close on 1,000 workers, `receivables_aging` sent 8.2 GB in seven stages and took 164 CPU seconds. In the third it sent 0.4 GB and took 67. Between them, an automatic layout change had rewritten `receipts`, because its joins
had moved so many rows. The search for hot keys had begun 14 s before the load ended.

The logs do not name the column that was guessed, so the cause is from reading. `SpreadColumnChooser` took two columns for a key and its reference only if 70% of their values overlapped. Two tables whose parts arrive in any order need not
overlap yet. Each then gets its most unique column, here `receipt_id`, and nothing repeats the guess while the map stays balanced.

## Decision

Columns of the same name, of which one is unique, are the last guess before that fallback. They must divide the hot keys like any other. A wrong guess of this kind costs what the fallback's does.

Guessing again after the load would also cover columns with different names, but rewrites the table a second time. It was not built.

`SpreadPolicyTest.guessesAKeyAndItsReferenceBeforeTheirLoadedPartsOverlap` fails without the change. In the next first close on 1,000 workers, with 430c3b7a, the template sent 0.17 GB and took 61 s.
That is one run with many other changes, and the order of a load is random.
