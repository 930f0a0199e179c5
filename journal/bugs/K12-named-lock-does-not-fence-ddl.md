# K12: A named lock does not fence DDL

Verdict: partly fixed. Test: `NamedLockTest.ddlOfPreviousHolderDoesNotCommit`, `killedHolderKeepsLockUntilItsSchemaJobEnds`; expected to fail: `takeoverLeavesNoKey`, `ResumedJobFenceTest.resumedJobDoesNotCompleteUnderNextHolder`

Found by a model that read the journal. In a unit test, a holder's `DROP TABLE` committed after another connection had taken its expired lock.

**Cause.** Only a connection's own transactions locked the fence key. DDL has transactions of its own, and outlasts its connection.

**Fix.** Each transaction in which a holder's statement changes the catalog locks the fence first. A closed connection keeps its locks until its DDL has ended.

**Open.** If the holder's router crashes, another router resumes its schema job without the lock. Each takeover leaves one small key, since a delayed transaction can look for it at any time. Writes on a holder's other connections are not fenced, as in MySQL.

**Cost.** One round trip for each such transaction. `KILL` frees a lock only when its holder's schema job ends; `KILL QUERY` before it ends that job.
