# F128: Concurrent sorts of large rows get 9001 on a healthy cluster

Verdict: open.

Known issue: concurrent queries that sort rows of several megabytes can get 9001 although no replica is down; that was seen with 12 of them on a router with a heap of 256 MiB. Run fewer at once, and retry.

Found by the integration test of [F117](F117-arriving-replies-end-router.md). After two passes, 3 of 12 `SELECT DISTINCT id, body FROM t ORDER BY body` over two rows of 5 MB got 9001 in one run,
where the test allows only success, 3170 and 9002. The router did not exit.

**The cause is not known, and no fix has been tried.** The reads may have waited for the budget of replies, or for nodes that computed their keys.
A later run of the test alone failed at the same statement, for 2 of 12 queries. Its logs support the second guess: within 3 s, a node and two other routers closed their connections
with `node-a-0` because it "was unresponsive for 2000 ms". Whether computation or garbage collection blocked that node was not measured.

It has no deterministic trigger yet, and so no test that is expected to fail. The failing test is not in the suite: [large-keys-test.patch](../alternatives/large-keys-test.patch) has it, unchanged.
