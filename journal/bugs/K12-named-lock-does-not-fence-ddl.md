# K12: A named lock does not fence DDL

Verdict: partly fixed. Test: `NamedLockTest.ddlOfPreviousHolderDoesNotCommit`, `killedHolderKeepsLockUntilItsSchemaJobEnds`, `ResumedJobFenceTest`

Found by a model that read the journal. In a unit test, a holder's `DROP TABLE` committed after another connection had taken its expired lock.

**Cause.** Only a connection's own transactions locked the fence key. DDL has transactions of its own, outlasts its connection, and is resumed by another router after a crash.

**Fix.** Each transaction in which a holder's statement changes the catalog locks the fence first. A closed connection keeps its locks until its DDL has ended.
From cluster version 8, the transaction that starts a schema job also names it in each of the holder's locks, and such a lock does not expire while the catalog has that job running.

Failing the resumed job at the fence was rejected by reading: a waiting migrator would take the lock after 30 s, and discard hours of work.

**Left.** Each takeover leaves one small key, since a delayed transaction can look for it at any time. That gives no wrong answer (`NamedLockTest.takeoverLeavesNoKey`, expected to fail). Writes on a holder's other connections are not fenced, as in MySQL.

**A lead that did not hold.** A lock waits for the catalog generation of its job, which a forced recovery could have lowered. But the lock's job and that generation are one commit on the lock's shard, and the repair continues above the newest catalog of any shard.
The lock expires whichever of two shards lost the commit (`ResumedJobFenceTest.lockExpiresAfterAShardHasLostTheStartOfTheJob`).

**Cost.** One round trip for each such transaction, and two more to start a job. `KILL` or a router's crash frees a lock only when its holder's schema job ends; `KILL QUERY` before it ends that job.

**Attempt at the key.** [`fence-key-of-valid-acquisition.patch`](../alternatives/fence-key-of-valid-acquisition.patch) inverts the fence: an acquisition writes the key, and a takeover or release deletes it. A takeover then leaves nothing.
But a transaction whose snapshot precedes `GET_LOCK` gets 1213 at the fence, a release in a writing transaction leaves the key, and one case of `killedHolderDoesNotCommitUnderNextHolder` timed out. It was not kept.
