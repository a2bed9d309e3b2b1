# Bound the work that verdicts discard

## Question

A close on 400 workers [collapsed without a fault](where-the-time-goes.md#a-collapse-without-a-fault). One machine cannot starve three of 50 hosts behind a real network.
With the work that verdicts discard bounded, does that close finish four times in a row? Are the silent losses of a machine and of a rack still survived without a failed query?
