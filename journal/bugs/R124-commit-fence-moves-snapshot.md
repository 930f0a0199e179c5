# R124: COMMIT gets 1213 if GET_LOCK follows the last write

Verdict: fixed. Test: `NamedLockIT.fenceOfCommitKeepsTheSnapshot`

Found by a model tester of sessions. At `REPEATABLE READ`, 10 of 10 such commits were rolled back after another connection had changed a row that they had only read. It was a regression of R40's fix.

**Cause.** The commit's fence ran as a batch of the previous statement. If that statement had taken the snapshot, the fence moved it, and the earlier reads failed validation.

**Fix.** The fence is a statement of its own.

**Cost.** None is known.
