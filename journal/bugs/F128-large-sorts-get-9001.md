# F128: Concurrent sorts of large rows get 9001 on a healthy cluster

Verdict: open. Test: `LargeRowsTest.sortKeyOfALargeRowTakesSeveralRequests`

Known issue: concurrent queries that sort or deduplicate text values of many megabytes can block nodes for over 2 s, so that reads get 9001 although no replica is down. That was seen with 12 queries over values of 15 MB, on a busy host. Sort by a prefix, such as `LEFT(body, 1000)`, or run fewer at once.

Found by the integration test of [F117](F117-arriving-replies-end-router.md). In two runs, 2 and 3 of 12 `SELECT DISTINCT id, body FROM t ORDER BY body` over two rows of 5 MB got 9001,
where the test allows only success, 3170 and 9002. Five other runs passed. Peers had closed their connections with a node that "was unresponsive for 2000 ms".

**Cause.** A node computes and copies the keys of a row in one task of its event loop. In a profile at a load average of 58 on 32 cores, that took 1.3 s for a row of 15 MB, and one slice of `ReadQueue` runs a first page and a later one.
The longest collection took 34 ms. The first guess, that reads waited for the router's budget of replies, was wrong.

**Attempt.** A busy node also [sent its keepalives late](X-nodes-late-keepalives.md), which is fixed. With rows of 15 MB, 11 of 12 queries got 9001 before that fix, and 11 and 12 with its first part.
The rest needs a key computation that can be suspended within a row, which changes the continuation of every scan.

Measured again on 6111d371, with nine processes on three cores and 12 concurrent queries over two rows, beside one connection that repeated a small read:

| Query | Runs | Queries with 9001 | The slowest small read |
|---|---|---|---|
| The sort, with rows of 5 MB | 3 | 7, 0 and 2 | 2.7 to 3.3 s |
| The same rows, unsorted | 2 | 0 | 0.37 s |
| The sort, with rows of 15 MB | 3 | 11, 8 and 12 | 3.2 to 4.3 s, and 3 to 53 failed |
| The same rows, unsorted | 2 | 12 just after those sorts, then 0 | 0.32 s, and 4 failed in the first run |

So the keys cause it, and not the size of the rows.

**Second attempt.** [`lower-row-step-limit.patch`](../alternatives/lower-row-step-limit.patch) bounds a task by refusing a row above 2^22 steps, a sixteenth of the limit. Eight passing unit tests then failed, among them an `UPDATE` of the largest row.
So stored rows would become unusable, and it was not kept. A computation that can be suspended was not built.

The test shows the cause. The integration test depends on the host's speed, so it is not in the suite: [large-keys-test.patch](../alternatives/large-keys-test.patch) has it, unchanged.
