# R67: A join on <=> or OR compares every pair of rows

Verdict: fixed. Tests: `JoinGrowthTest`, `reports.txt`

Found by a model tester of queries. Neither join ended in 30 s with 50,000 rows on each side.

**Cause.** Only a conjunct with `=` was a join key.

**Fix.** `JoinKeys` can encode NULL as a value. For an `OR` of at most 16 operands that each have an equality, both sides are hashed once for each operand, and a pair counts only for its first true equality.

`Disjunctions` turns `a = b OR (a IS NULL AND b IS NULL)` into `a <=> b`.

**Limits.** These joins use no index. An `OR` beside an equality is a filter on that equality's matches. An operand without an equality, such as `a > b`, has no key, so its join compares every pair, as the manual says. So does a computed operand after the first equality (R133).

**Cost.** The hash table holds each row once for each operand.
