# The first close at full size

## Questions

One machine has neither a million connections nor hosts that compile, load and shuffle at once.

1. Where does the time of a first and of a warm close go, on 400 and on 1,000 workers? What are the shares of compilation and of opening connections?
2. Which verdicts discard attempts without a fault, and what do large writes and a rolling restart cost a close?
3. What do the changes that follow from the answers gain there?
