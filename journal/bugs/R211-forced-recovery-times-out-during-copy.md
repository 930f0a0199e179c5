# R211: `force-recovery` fails after 60 s if the first commit needs a longer copy

Verdict: fixed. Test: `RecoveryPlanTest.copyFromAPrimaryShowsItsElectionBeforeItsFirstCommit`

Found by a model tester of the fix of [R181](R181-restart-undoes-forced-recovery.md), with two surviving replicas and a copy of 37 MB at 250 KB/s. The command reported that the shard had no primary.
Repeated, it advised to stop or empty one of the last two holders. No write was lost.

**Cause.** The command waited for the role of a primary, which a replica has only after its term's first commit. With two holders that commit waits for the copy, so R181's wait without a timeout began too late.

**Fix.** A replica that copies its shard while it follows a primary shows the election too. A repeated command says to wait for that copy. The test covers the decision; only the tester's script runs a slow copy.

**Cost.** The command waits without a limit for a copy that lacks disk space, and refers to `cluster status`.
