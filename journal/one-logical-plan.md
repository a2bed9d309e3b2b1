# Plan on one logical tree

## Problem and evidence

Analysis produced `QueryNode`, which was converted to Calcite's tree, rewritten there, and converted again. Calcite supplied five
filter rules, each wrapped so that it would not evaluate, retype or move an expression wrongly. Every new node needed a second
class, and the rewrites that the close needed (anti joins, shared queries, row lists) would have had to renumber positional columns.

## Options

| Option | Assessment |
| --- | --- |
| Keep Calcite | The shared query needed a `RelNode` with a lazily converted body, because the bridge prunes top-down. That code is in 427fb0d. |
| Our own positional tree | Not built. It keeps the conversion and the renumbering. |
| Rewrite and plan `QueryNode` itself | Built (2e2bdb9): 1,303 lines added and 2,067 removed. |

## Decision

With statement-wide column ids a predicate keeps its meaning wherever it moves, so pushdown is one recursive pass with no
fixed point. The physical planner already mapped fields to columns through a table, and a field is now just an id.

The same commit added what had been awkward: `LEFT JOIN ... IS NULL` and `NOT IN` on columns without NULLs become anti joins, and
unused marks and left joins with grouped inputs disappear. Planning time was not measured separately. The SQL front end and the
optimizer are still one module.

## Wrong guesses

| Guess | What refuted it |
| --- | --- |
| Equal volatile operands of one aggregate call may share a column. | `corr(random(), random())` became 1. Only a sort key shares its argument's. |
| The bridge did nothing but convert. | It also dropped repeated sort keys. TPC-DS plans sorted by up to twice as many until that was restored. |
