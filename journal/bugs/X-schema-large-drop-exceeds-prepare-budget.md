# X-schema: DROP DATABASE with many tables gets 1197

Verdict: open. Expected to fail: `LargeDropScenarioTest.dropsDatabaseWithManyTables` (16 tables on 18 shards, with a scaled-down limit)

A model tester's lead, by reading. It is real: a DDL statement is one cross-shard transaction, and deletes five keys per table on every shard.
On b66c7a11 with 64 shards, six nodes and heaps of 256 MiB, `DROP DATABASE` got 1197 with 1,100, 1,000 and 900 tables, and changed nothing. It succeeded with 800, after
three `DROP TABLE` statements of 100 tables each. That scales to about 1,700 tables on 256 shards at the default heap.

So every database can be dropped, in parts, as the error says. The limit on a cross-shard transaction is documented, and `sql-schema.md` now names this case.

By reading, a long `DROP TABLE` or `RENAME TABLE` list meets the same limit. The catalog repair writes to each shard only what that shard lacks, and the tables whose indexes it resets. It would need
as many lost changes on the recovered shards as the limit above times the primaries per node. [K91](K91-catalog-repair-exceeds-prepare-budget.md) shows that.

Not done: a `DROP DATABASE` in several transactions, which would no longer be atomic.

**Attempt.** [`skip-absent-catalog-keys.patch`](../alternatives/skip-absent-catalog-keys.patch) deletes only keys that exist. In the scenario, tables without `AUTO_INCREMENT` were refused from 9 on, and without it already with 4, the fewest tried; the test's 16 still get 1197.
It was not kept: it only moves the limit, and by reading, a counter or fence that is first written during the DDL would outlive its table. It does not affect the repair's writes.
