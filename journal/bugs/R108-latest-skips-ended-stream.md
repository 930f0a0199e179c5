# R108: While a new stream has no backup, a restore of the latest state returns an older one

Verdict: fixed. Test: `ArchiveTest.latestStateIsInAnEndedStreamWhileTheNewestHasNoBackup`

Found by a model tester of the operator's tools, on real processes. The restore had 0 of 100 archived rows, and exited with 0.

**Cause.** A newest backup without a stream was compared only with the newest stream.

**Fix.** It is compared with every range, and prune keeps the latest one; see [R4](R4-prune-deletes-kept-points.md).

**Cost.** None.
