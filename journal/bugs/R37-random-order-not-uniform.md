# R37: ORDER BY RAND() LIMIT n is no uniform sample of a join or derived table

Verdict: fixed. Tests: `VolatileFunctionTest.samplesRowsOfJoinIndependently`, `samplesAllPagesOfDerivedTable`

Found by a model tester of queries. All 100 sampled orders were of one seller, and a derived table favored low ids.

**Cause.** The key reads no column, so the planner sorted the first input of a join by it. It also gave the key and limit to the shards, and drew again in the router.

**Fix.** In a plan of operators, only the final sort evaluates a key with `RAND` or `UUID`.

**Cost.** The router receives all rows of such a query. With `SKIP LOCKED` it locks them all.
