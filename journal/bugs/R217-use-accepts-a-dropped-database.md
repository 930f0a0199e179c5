# R217: USE accepts a dropped database while DDL is in doubt

Verdict: fixed. Test: `RefusedConnectionSetupTest`

Found by a model tester of transactions. In a repetition on real processes, `fault lag` delayed a router's RESOLVE. That router and one of two shards were stopped when its `DROP DATABASE` returned.
`USE` of that database succeeded on another router 8 s later, while `SHOW DATABASES` got 9001. Without the delay it got 1049, and so it did once the processes resumed.

**Cause.** `USE` and a login accept any database of the cached catalog, [on purpose](X-session-refused-use-keeps-other-database.md). DDL in doubt keeps that cache from being refreshed.
The connection is then like one that selected the database before the `DROP`: shards check each statement on its tables.

**Attempt.** With [`use-reads-the-catalog.patch`](../alternatives/use-reads-the-catalog.patch), `USE` needs a successful read of the catalog. The dropped database then got 9001 on real processes.
So did every other database, after 4 s, and a login that named one got 1053. That is the outage of [F100](F100-ddl-in-doubt-locks-out-accounts.md) on healthy shards.
It also fails `useOfCachedDatabaseSucceedsWithoutReplicas`, which keeps a pool from lending a connection with the wrong database. It was not kept.

**Fix.** If the last read of the catalog is over 5 s old, or the client's token is ahead and the read fails, `USE` and a login read that database's key alone, with the existing program `FIND_ENTRIES`. DDL in doubt on other objects does not block it.
If that read fails too, the statement fails. A connection that has another database is closed then, since a pool would discard the error and lend it. The test of that case expects this 1053 instead of 9001.
An administrator's login still succeeds, so that a router that is cut off can be inspected. The fix has run in the router's tests, not on real processes.

**A fault of that fix.** It first read the key from one random shard. If that shard was stalled, the login waited until its timeout of 10 s, although the other shards were healthy.
`AccountFreshnessTest.ddlInDoubtBlocksOnlyChangedAccounts` failed that way in one of three full runs. The check now asks three shards, and takes the first answer. `databaseCheckOfLoginNeedsNoParticularShard` fails without that.

**A second fault.** `RouterLimitsIT` once got 1049 for a new database from a router that had just started. By reading, the key was read at a site cut that preceded the creation, although the cached catalog had the database. An absence now counts only at a cut that is no older than that catalog. No test forces that order yet.
