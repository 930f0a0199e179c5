# R40: A killed holder commits under the next holder

Verdict: fixed. Test: `NamedLockTest.killedHolderDoesNotCommitUnderNextHolder`, `NamedLockIT.eachHolderSeesAllCommitsOfEarlierHolders`

Found by model testers of drivers, promises and constraints. `KILL` during a slow `COMMIT` freed the lock, and the row changed while the next connection held it. A model that read the code found a second way: a write that precedes `GET_LOCK` in its transaction.

**Cause.** Only the takeover of an expired lock touched the fence key, which the holder's transaction locks. And only a write took that lock, not a commit.

**Fix.** A release locks the fence key without writing it, so it waits for a commit that is in flight or in doubt. It skips that while the holder's open transaction has the key, since it would wait for itself. A commit with writes locks the fence of each lock that followed its last write. The three scripts showed no late commit in 112 handovers.

**Failed attempt.** The first unit test relied on the in-memory cluster, which has no lock waits. The test cluster's delayed commit now keeps its locks. `NamedLockIT` injects no delay, and passed once without the fix; the unit tests fail without it.

**Cost.** A release waits for the outcome of its connection's last commit. A transaction that takes a lock after its last write pays one more round trip.

The first fix ran the commit's fence as a batch of the previous statement. A model tester of sessions showed that this moved the snapshot, and gave a false 1213. The fence is now a statement of its own (`NamedLockIT.fenceOfCommitKeepsTheSnapshot`).
