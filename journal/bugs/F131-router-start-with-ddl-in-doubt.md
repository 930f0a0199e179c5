# F131: A router that starts while DDL is in doubt serves no shard

Verdict: open. It has no test.

Known issue: if a shard loses its quorum while DDL commits, routers cannot load tables or accounts that they have not cached, so a restarted router serves no shard. Restore the quorum before you restart routers.

Found by a model tester of the core, on 9fd846e0. It showed in 3 of 3 runs, and in 0 of 2 without the DDL.

**Cause, by reading.** Every catalog read needs the generation key, which the DDL in doubt blocks on all shards.

No fix was tried.
