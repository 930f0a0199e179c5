# N52: Large rows on many shards end the router, or cannot be dumped

Verdict: fixed. Test: `LargeRowsTest.unsortedRowsStream`, `PageMeterScenarioTest`

Found by a model tester under stress. Rows of 16 MB on 160 shards ended a router, and rows of 12 MB on 24 shards made `mysqldump` fail with 3170.

**Cause.** A query asks all shards at once, a page has at least one row, and pages were charged only after the last reply of their batch. A sorted merge also kept one uncharged page of each shard.

**Fix.** Each request carries its part of a quarter of the statement's memory. A shard whose page is larger returns only the size, and a continuation that repeats the page.
The router then asks as many such shards as fit. Sessions report each page to a `PageMeter` as it arrives, and a merge counts the pages of its first rows.

Sending the first batch to fewer shards was rejected. That batch chooses and checks the cut, makes the router retain it on the unfinished shards, and at READ COMMITTED
makes a locking statement lock its ranges. A deferred page has a continuation, so all three work unchanged.

**Cost.** A deferred page is computed twice. A query with `ORDER BY`, `GROUP BY` or locks needs one row of every shard at once, and gets 3170 if those exceed its memory.
