# F109: Inserts on a restarted primary need the counter's shard

Verdict: partly fixed. Test: `RestoredCounterIT`; expected to fail: `IdCounterTest.insertOnRestartedPrimaryNeedsNoCounter`

Found by a model tester of the fix of [F93](F93-restore-repeats-generated-ids.md): after a rolling restart and the loss of three nodes, 8 of 16 inserts on healthy shards got 9003.

**Cause.** A primary could not tell a restart from a restore, so it refused a router's range until the router had read the counter.

**Fix.** A node's rollback record shows that its disk is the previous process's. It now also has the time since which successive processes have kept it, and a primary refuses only ranges that were checked before then.
A restore ends that chain, so a later restart cannot hide it from an idle router. That was the flaw of refusing only on a primary that started unverified.

**Open.** A reboot, or a stop of over 10 minutes, loses the record, and looks like a restore. Inserts then need the counter's shard once. They also need it whenever a range is used up.

**Cost.** Eight bytes in the record, which the earlier release ignores.
