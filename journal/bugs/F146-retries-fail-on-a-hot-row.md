# F146: A transaction that reads and then updates a frequently written row can fail in every retry

Verdict: fixed. Test: `HotRowRetryScenarioTest`

Found by a model tester of clients, on fa36eac2. The manual's retry loop ran `SELECT price` and `UPDATE ... SET stock = stock - 1` on one row, which eight other clients updated 75 to 123 times a second.
On an overloaded host, 6 of 6 clients got 1213 in all 100 attempts. With `FOR UPDATE`, at `READ COMMITTED` and on MySQL, every first attempt committed.

**Cause.** Each attempt is the would-be lost update of [B16](B16-conflicts-where-innodb-commits.md). From the third attempt on, a transaction [reserves the row](../write-contention.md), but only for 400 ms.
A client that took longer from its read to its write lost every time.

**Fix.** Each further conflict doubles the reservation and the wait for it, up to 6.4 s and 16 s. A doubled reservation ends with its transaction. In the simulator, clients that think for 1 s and 5 s commit in their fifth and seventh attempts.

The earlier test gave no attempt the previous one's state, and awaited the other writer inside each attempt, so only a lost update could have passed it. It was replaced.

**Rejected.** Validating only the columns that were read would not help an ORM, which loads whole rows. Committing as InnoDB does would permit lost updates.

**Cost and limits.** Other writers of the row wait for such a transaction as if it had locked the row, and its first statement can wait. The fix needs cluster version 8.
Retries on other connections, over 2 s apart, or with several hot rows or over 6.4 s between read and write can still all fail.

## KILL QUERY during a reservation

A model tester of the fix suspected this by reading, and `cancellationEndsTheWaitForAReservation` showed it: no shard had the batch, so a cancellation did nothing. By reading, the router closed the session 2 s later.
The wait is now the batch's delayed start, which a cancellation ends at once. No cost is known.
