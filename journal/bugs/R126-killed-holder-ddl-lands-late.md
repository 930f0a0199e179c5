# R126: DDL of a killed lock holder commits under the next holder

Verdict: fixed. Test: `NamedLockTest.killedHolderKeepsLockUntilItsSchemaJobEnds`, `ddlOfPreviousHolderDoesNotCommit`

Found by a model tester of sessions, on a build without K12's fix. After `KILL` during DDL, the schema changed while the next connection held the named lock, in 3 of 16 rounds. The release has it too.

**Cause.** Closing the connection released its locks at once, but left its DDL running. DDL did not lock the fence key, so R40's release waited for nothing.

**Fix.** That of K12: a holder's DDL locks the fence, and a closed connection keeps its locks until its DDL has ended. A crash of the holder's router remains open there.

**Cost.** `KILL` frees a lock only when its holder's schema job ends.
