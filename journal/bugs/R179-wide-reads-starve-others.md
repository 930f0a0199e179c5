# R179: One account's scans make the router refuse all other reads of every shard

Verdict: fixed. Test: `WideReadQueueTest`

Found by a model tester of the fix of B18; 7db1afcd does not have it. Beside 100 slow scans, another account's count of three rows got 9002 after 1 s instead of its result after 10 ms.

**Cause.** Nodes let programs take turns, but `WideReadQueue` stood before them as one queue.

**Fix.** A program with few outstanding requests starts at once, from a reserve of the same size as the limit. That also protects an application that has one account. A flood of eight or more different queries can fill the reserve too.

**Cost.** Up to twice as many outstanding requests, and one hash for each wide batch.
