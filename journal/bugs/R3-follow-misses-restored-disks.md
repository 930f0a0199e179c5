# R3: After restored disks, `backup --follow` archives nothing and exits with 0

Verdict: fixed. Tests: `BackupFaultIT`, `LogDecoderTest.detectsAPrimaryThatClosesPositionsWithoutItsLastEntry`

Found by a model tester of backups, on real processes. A restore had the abandoned history, and none of the rows that were written since.

**Cause.** Restored nodes have a shorter log with lower positions, so the stream took every replica for a lagging one. At SIGTERM its cursor was already above the cluster's clock, so it had nothing to wait for. It exited with 0 in the same way if no node answered.

**Fix.** `HistoryCheck` reports a fork if a primary lacks the cursor's entry and closes a position above its own clock at an earlier answer. A deposed primary cannot do that, and one that only lags in applying has not done it. At SIGTERM, every shard's primary must answer, and the cursor must advance.

Comparing with the primary's last appended entry was rejected: it changes `LogPage`, and a deposed primary's log is short too.

**Cost.** No message changes. The detection takes two answers of the primary, so some seconds. A SIGTERM while a shard has no primary exits with 1 after `--timeout`.
