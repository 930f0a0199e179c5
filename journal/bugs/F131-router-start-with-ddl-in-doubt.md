# F131: A router that starts while DDL is in doubt serves no shard

Verdict: fixed. Tests: `DdlInDoubtScenarioTest`, `CatalogRefresherTest`

Found by a model tester of the core, on 9fd846e0. It showed in 3 of 3 runs, and in 0 of 2 without the DDL. In a repetition with two shards, root's query got 9001 and another account's login 1053,
each after 6 s. The router served again once the quorum was back.

**Cause.** Every catalog read needs the generation key, which the DDL in doubt blocks on all shards.

**Fix.** A router that has no catalog after 1 s reads the one that preceded the DDL (`PriorCatalogReader`), and caches it without recording a read. It is then in the state of a router that ran before the DDL:
shards check each table's version and [each account](F100-ddl-in-doubt-locks-out-accounts.md), and a statement that depends on the whole catalog is refused.

On real processes with two shards, a restarted router served reads and writes of the healthy shard to root and to another account, in one run. `SHOW TABLES` and an unknown table got 9001.

**Wrong guess.** Reading past the undecided write was first rejected, since the router would accept a dropped account. That holds only if the read counts as fresh.

**Cost.** A new shard program, which needs cluster version 8. A page has no continuation, since that would wait for the undecided transaction, so the next key is part of its output.
