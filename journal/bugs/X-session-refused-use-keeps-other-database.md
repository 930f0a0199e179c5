# X: A refused USE leaves a pooled connection in another database

Verdict: fixed. Test: `RefusedConnectionSetupTest.useOfCachedDatabaseSucceedsWithoutReplicas`

A model tester's lead: HikariCP restores a returned connection's database, and keeps the connection if that fails with no connection error. The test reproduces the refusal of `setCatalog`, without the pool.

**Cause.** After a write, `USE` reads the catalog at the connection's token, which fails when replicas are stale or overloaded.

**Fix.** If that read fails, a database of the cached catalog is accepted.

**Cost.** During such a fault, `USE` can accept a database that was just dropped. Each statement on its tables is still checked.
