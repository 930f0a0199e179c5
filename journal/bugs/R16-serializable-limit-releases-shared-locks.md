# R16: At SERIALIZABLE, LIMIT ... FOR UPDATE releases the locks of its subqueries

Verdict: fixed. Test: `QueryFootprintTest.serializableLimitKeepsTheSharedLocksOfItsSubquery`, `surplusIsUnlockedOnlyInTheScannedIndex`

Found by a model tester of constraints. Two transactions each checked with `NOT EXISTS` that a buyer had no booking, took the first free seat, and both committed.

**Cause.** The release of surplus locks named all keys beyond the last row, in every table. It was skipped only if another scan had a locking clause, but at `SERIALIZABLE` a node locks for every read.

**Fix.** The release names only the scanned index, and at `SERIALIZABLE` every read of the statement counts as a locking one. The first alone is not enough, since a subquery can scan the same index.

**Cost.** At `SERIALIZABLE`, such a statement with a subquery keeps its surplus locks until its transaction ends.
