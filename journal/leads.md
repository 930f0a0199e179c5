# Leads from the testers of the fixes since 7db1afcd

Model testers left these without a reproduction. They are from reading, unless a line says "seen". [bugs/README.md](bugs/README.md#leads) has older ones.

## Could lose data or give a wrong answer

- R9: `PlacementController.compareHistories` takes a retired replica without a history as free of conflict, so one that is stopped for a disk error may be deleted unchecked.
- R31: `repeatsPosition` misses a later history whose first backup is above the old stream's end.
- R4: with two backups running, a prune can delete segments that the later id needs, since only ids below the oldest kept one are protected.
- K13: a follower that is killed after a batch below `endedTermPosition` makes its successor date the rest by the present clock.
- `RestorePoint.Latest` compares the wall clocks of two processes.
- `ReaderLeases` expire by position, so a wall clock that jumps a day ahead ends a stopped backup's lease.
- A backup or standby drops `TABLE_LOCK`, and so serves a table that a dump is loading.
- An emptied replica might fetch an abandoned log from two replicas that missed a forced recovery.
- R79: `QuarantineReclaimer` takes an offered copy as proof of a primary, which R10 ended. Only three replicas with data, possibly unverified, then protect a damaged engine.
- K7: a name that resolves to 127.0.1.1 counts as another machine than one that is listed by address.
- R17: `RELEASE_LOCK` inside a transaction, then `COMMIT`, with a replica read by the next holder.
- After a node's error in an autocommit read, the token may not cover the row (`CutSession.Batch.checkReplies`).
- Seen: a cursor on a view that its account then replaces outlasts a `REVOKE` on the old view's table.
- Seen: `SET autocommit = 1, autocommit = 0` does not commit, as it does in MySQL.
- Seen: MariaDB Connector/J with `transactionReplay=true` applied a transaction twice when `setAutoCommit(true)` was its commit. MySQL was not tried.
- Seen: `ROW_NUMBER() OVER ()` with `ROLLUP` numbers an `ENUM` by index. `JSON_TABLE` reads `2026-03-01 10:00 UTC`, for which MySQL gives NULL. A `DATE` joined to text with a time of day matches only in MySQL.

## Could hang or refuse

- Seen: a rolling upgrade under load had four outages of 33 to 93 s while three clusters shared three cores. A shorter run alone had none.
- Seen: on saturated cores, a replica stayed behind for three minutes before R72's fix, and replica reads took 9 to 14 s. `ReplicaCall.checkProgress` has no timeout while a request is outstanding.
- Seen: `NodeFailureCounter` counts closed connections, so a read on starved cores got 9001 with no fault.
- Seen: after R137's fix, 3 of 140 paced statements got 1213 on a busy machine.
- The pacing of R58 skips a statement whose first batch is narrow, and has no share per account.
- R59: on 256 shards, about 35 slow statements on one loop make the last wait longer than the history.
- After a forced recovery during an upgrade, moves need `finalize-upgrade`, which needs the dead nodes. No message names `replace-node`.
- R110: a second `backup --follow` can exit, so starting a new one and then stopping the old one can leave none.
- Seen: after a forced recovery, one duplicate fails the rebuild of the table's non-unique global indexes too.
- A standby that catches up over much DDL can exceed a transaction's limit, since `RestoreWriter.pendingBytes` counts no catalog writes.
- R38: `ADD KEY` accepts a row with excess trailing spaces, which an `INSERT` refuses, so that table's dump should fail.
- Seen: R50 also refuses statements that lock no row of the view. A stored view with `DAYNAME(d) + 0` now gets 1235 for all its columns.
- Seen: with an outer `ORDER BY`, `IN (subquery)` and `LIMIT 1 FOR UPDATE SKIP LOCKED` lock every row of a view, as in 7db1afcd.
- Seen: R98's reproduction still showed its bug twice on saturated cores, and passed once. Compaction is suspected.

## Fixes that no second tester has run on real processes

Most were read. R3, R6, R7, R12, R13, R20, R29 to R31, R34, R39, R41, R43, R44, R47, R52, R57, R59, R63, R64, R68, R72 to R77, R79, R81, R84 to R87, R91, R93 to R99, R102, R106 to R110, R116 to R120, R125, R126, R128, R129,
R135, R137 to R139, R141, R146, K7 and F125. The only load for R14 was too weak to fail on 7db1afcd.

Most new fault tests ran one to three times, not ten, and several new integration tests never ran without their fix. 
