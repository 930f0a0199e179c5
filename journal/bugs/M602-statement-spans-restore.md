# M602: One statement on primaries reads two states across a restore of all nodes

Verdict: fixed. Test: `RestoredShardScenarioTest.statementThatSpansARestoreOfAllShardsRunsAgain`

Found by a model, by reading the fix of [F160](F160-snapshot-spans-restore.md), and reproduced in the simulator. One shard answered before the restore and the other after it, so the statement saw half of a transaction.

**Cause.** F160 exempts the statement that takes the snapshot, so that it can wait for a starting cluster.

**Fix.** A primary that started unverified moves that statement's cut above its own start. Every other shard must then confirm the cut or run its part again, as for any cut that moves.
In the first batch the whole statement thereby runs again. After an earlier batch, a restored shard refuses to confirm ([M601](M601-reader-continues-in-another-history.md)), which gives 1213.

**Not chosen.** Error 1213 from the first restored primary. It would also fail every statement that waits for a rebooted primary.

**Cost.** One more round trip for a statement that began before such a primary started.
