# C21: A unique index whose rebuild fails refuses new keys until an operator acts

Verdict: fixed. Test: `CatalogRepairTest.failedRebuildOfUniqueIndexIsRepeated`

Found by reading, and documented. After a forced recovery, one router rebuilt the indexes that had lost entries. If it died or the rebuild failed, a unique one refused
every new key with 1712 for good.

**Cause.** Only the router that repaired the catalog started the rebuild, once.

**Fix.** Every router repeats the rebuild of a damaged unique index after 60 s, and then at doubling intervals of up to 15 minutes. Backfills are idempotent, so they need no coordination.
Duplicates that the recovery brought back still need an operator to delete them.

The other half of this report breaks no promise and is unchanged: the index of a statement whose router died stays invisible until it is dropped or the statement is repeated. It rejects no
write, serves no query, and its client was never told that it exists.

**Cost.** A rebuild that takes over 60 s is also run by the other routers.
