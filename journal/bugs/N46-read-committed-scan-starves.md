# N46: At READ COMMITTED an UPDATE or DELETE starves beside unrelated inserts

Verdict: fixed. Test: `LockQueueScenarioTest.readCommittedScanFinishesBesideOpenInserts`, `LockQueueScenarioTest.semiConsistentScanPassesAnUncommittedInsert`

Found by a model tester of transactions. Beside 24 connections that each held an insert for 200 ms, a statement on 100 other rows got 1205.

## Cause

A scan waits for each uncommitted insert in its range, and then starts its page again. It ended only at an instant when the range had none.

## Fix

An `UPDATE` that scans the table passes over an insert that is not prepared, as InnoDB's semi-consistent read does. After eight waits for inserts, a batch
gap-locks the whole range of each scan, so that the inserts left to wait for are finite. The node releases those locks when the batch ends.

The report proposed to lock only the part already checked. That leaves a scan chasing ascending ids forever, also one of several pages, which locks that part anyway.
A gap lock ahead of the scan must not block the updates of rows there, whose holders the scan will wait for. So a blocked write now checks whether its key exists.

## Cost

A starved statement blocks inserts into its range until it ends. A transaction that has one uncommitted insert there and tries a second deadlocks with it, and the younger gets 1213.
`REPEATABLE READ` still follows ascending inserts until its timeout, if some are always uncommitted; it locks what InnoDB locks.
