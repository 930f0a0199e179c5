# F131: A router that starts while DDL is in doubt serves no shard

Verdict: open. Test: `DdlInDoubtScenarioTest.catalogLoadsWhileDdlOnAnotherTableIsInDoubt`

Known issue: if a shard loses its quorum while DDL commits, routers cannot load tables or accounts that they have not cached, so a restarted router serves no shard. Restore the quorum before you restart routers.

Found by a model tester of the core, on 9fd846e0. It showed in 3 of 3 runs, and in 0 of 2 without the DDL. In a repetition with two shards, root's query got 9001 and another account's login 1053,
each after 6 s. The router served again once the quorum was back.

**Cause.** Every catalog read needs the generation key, which the DDL in doubt blocks on all shards.

**Why it is open.** No fix was tried, since none is both small and safe. These were rejected by reading:

| Option | Why not |
|---|---|
| Read past the undecided write | The DDL can have committed, and even returned. The router would accept a dropped account or an old password, and report that a new table does not exist |
| Read at a position before the DDL | The same, and the history of that position is soon gone |
| Load only the objects that the DDL does not write | Safe, but a `Catalog` is complete for its generation. Every lookup, metadata query and dump would need a third result besides present and absent |
