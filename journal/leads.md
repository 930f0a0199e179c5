# Leads from the testers of the fixes since 7db1afcd

Model testers left these without a reproduction. They are from reading, unless a line says "seen". [bugs/README.md](bugs/README.md#leads) has older ones.

## Could lose data or give a wrong answer

None is left.

## Could hang or refuse

- W1: with two required hosts, a write needs readable replicas on two other hosts, and a new router needs three hosts. It finds only two if its site's nodes are lost and each other site has one host.
- Seen: a burst of 400 to 800 cheap reads of all shards loses 2 to 40% to 9002 after 1 s. 7db1afcd served them in 1.3 to 3 s.
- F60: a dump with `--skip-extended-insert --no-autocommit` commits once for each row.
- Seen: `RENAME TABLE` and `TRUNCATE` by another connection succeed on a table that a dump is loading. The load's `COMMIT` then gets 1213 or 9004, and the table is empty.
- Seen: a killed standby does not resume while the newest full backup was taken with its stream stopped. `Restore` chooses the range before it reads the target's progress.
- `backup --follow` starts a new stream only after a `StreamLostException`. Any other error that depends on the stored cursor repeats at each start, as R184 did.
- R175: a `cuts create` that is killed while it publishes can leave the name on only some shards. `SET read_cut` then works or gets 9006 by chance, until the cut is released.
- After a forced recovery during an upgrade, moves need `finalize-upgrade`.
- Seen: a rolling upgrade under load had four outages of 33 to 93 s while three clusters shared three cores. A shorter run alone had none.
- Seen: on saturated cores, replica reads took 9 to 14 s just after a site's restart, for three testers. `ReplicaCall` has no timeout of its own while a request is outstanding, but no read hung: with all nodes stopped, or running for 2% of the time, each of 11 reads got 9001 within 4.8 s.
- Seen: after R137's fix, 3 of 140 paced statements got 1213 on a busy machine. R58's pacing has no share per account.
- Seen: R50 also refuses statements that lock no row of the view.
- Seed 206334 fails through `PrimaryReverter`. It keeps the routers from a reverted node until that has applied the index that it forgot, 532 or more. That tail was uncommitted, the log reached only 511, and the node became primary again.
- Seen: R98's reproduction still showed its bug twice on saturated cores, and passed once. Compaction is suspected.

## Fixes that no second tester has run on real processes

Most were read. R9, R10, R11, R13, R44, R72, R76, R77, R79, R81, R94 to R96, R99, R106 to R109, R117 to R120, R125, R128, R129, R135, R137 to R139, R141, R143, R148 to R150, R153, R166, R171 to R174, R176 to R180, K4, K7, K13, K15 and F125.
No load has made R14 fail on 7db1afcd in more than 2 of 409 statements, and no real machine was suspended for W1.

Most new fault tests ran one to three times, not ten, and several new tests never ran without their fix.
