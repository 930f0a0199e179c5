# K20: The lock queues of hot rows grow until their clients time out

Verdict: fixed. Test: `HotRowOverloadScenarioTest`

Found by a model, when 25,000 writes/s on 200 hot rows [collapsed](../background-work.md). [A later run](../overload-recovery.md) of autocommit updates on 200 rows recovered from each fault within 3 s.
But of transactions on 20 rows at twice their capacity, 56% timed out, and none was refused.

**Cause.** A row's queue had no limit but the lock wait timeout of 50 s.

**Fix.** `LockQueueAdmission` counts each queue's arrivals and grants per second. After two seconds with more arrivals than grants, the queue keeps the waiters that it can serve in 2 s, and refuses the others with 9002.
A transaction reports that as 1213. Transactions that began over a second ago are not refused.

A plain limit on the length was rejected: it would refuse the waiters behind one long holder, and a fixed number of clients, for which InnoDB has no error. The test has both as controls.

**Cost.** Clients that open connections to one hot row faster than it grants its lock, for 2 s, get an error where InnoDB would let them wait.

**Runs.** In a burst of 15 s at twice the capacity, 54% succeeded, 46% were refused, and 4 of 4,260 timed out. All succeeded 3 s later. On a cluster that had just started and was moving its primaries, 12% timed out.
The original run, with a node down for 28 s, was not repeated.

[R178](R178-fixed-pool-is-refused.md) later raised the limit to at least 64 waiters, and ends the refusals each time that the queue has reached it.
