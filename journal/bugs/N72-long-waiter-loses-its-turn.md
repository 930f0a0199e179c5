# N72: A write that has waited 20 s is requeued as the youngest

Verdict: fixed. Test: `LockQueueScenarioTest.autocommitWriteKeepsItsTurnAfterALongWait`

Found by a model tester of transactions: behind a lock held for 30 s, three autocommit updates ran in the order B, C, A.

## Cause

The request of a single-shard autocommit write carries its commit id. The watermark passed that id during the wait, the commit was refused, and the router's retry was a new transaction.

## Fix

The primary keeps the locks and writes, and answers as it does inside a transaction. The router then commits with a new id. The old id is not exempted from the watermark,
which stands for expired fences.

Beside it, a request that only confirmed a page could end an autocommit statement before its next page. It no longer asks for the end.

## Cost

One more round trip after such a wait. A statement that the router retries after a real deadlock is still a new, youngest transaction, as a client's retry is.
