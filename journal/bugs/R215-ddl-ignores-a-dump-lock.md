# R215: DDL ignores the table lock of a dump

Verdict: fixed. Tests: `TableLockTest`, `TableLockJobTest`

A model tester of the core saw `RENAME TABLE` and `TRUNCATE` succeed on a table that a dump was loading. On real processes, both made the load fail, and a rename left the partly loaded table under its new name.
`ALTER TABLE t MODIFY b INT AFTER id` was worse: the load continued with no error, and stored its later values in the wrong columns. MySQL makes all three wait.

**Cause.** Only plans were compared with the lock, and DDL has no plan.

**Fix.** `ALTER TABLE`, `RENAME TABLE` and `TRUNCATE` get 1027 inside their catalog transaction if another connection has an unexpired lock on the table. On real processes, the load then finished with the right rows, with and without autocommit.

**Exempt.** `DROP`, because a repeated restore begins with it, and the lock of a crashed router lasts 60 s; the load then gets an error. So is the router's own reset of an `AUTO_INCREMENT` counter, which the load itself can need.

**The first fix was incomplete.** A model tester of it got swapped columns in two more ways. DDL passed an expired lock without removing it, and its stalled owner then renewed it; such DDL now removes the lock.
And a schema job that began before the lock could complete during the load; `LOCK TABLES` now gets 1205 while the table has a running job.

**Cost.** A dump of only rows cannot be loaded during its table's schema job. After a router's crash, these statements are refused until its lock expires. A `TRUNCATE` that is sent at the moment of a loader's disconnect can get 1027, since the lock is released afterwards: in nine of ten tries on an open connection, and in none of six with a new `mysql` process. A router of 7db1afcd still runs them.
