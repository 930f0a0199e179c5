# N4: After TRUNCATE or RENAME has returned, an open transaction writes to the old table

Verdict: fixed. Test: `SchemaChangeScenarioTest.lockingStatementSeesAChangeThatHasReturned`

Found by model testers of SQL and of recorded histories, with no fault. A transaction on a router with an outdated catalog used the table for the first
time after the DDL. Its `REPLACE` of an identical row was lost, `FOR UPDATE` returned truncated rows, and `COMMIT` succeeded.

**Cause.** A shard compared the table version at the transaction's snapshot, although a locking statement reads current rows. Only a commit with
writes compared the newest version.

**Fix.** A statement that locks under an older snapshot, or none, treats every catalog record from before its first request as possibly acknowledged: it waits
for an undecided one, and moves the snapshot past a committed one. The commit of a transaction with locks and no writes checks its guards too.
Reading only the newest committed version would not do, because DDL returns before its RESOLVE (`lockingStatementWaitsForAChangeThatIsInDoubt`).

**Cost.** A transaction that only locked rows gets 1213 at `COMMIT` after DDL on a table that it used.

Mutants: `guard-is-checked-at-snapshot`, `lock-confirmation-ignores-guards`.
