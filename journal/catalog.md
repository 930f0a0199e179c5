# Catalog, DDL and online index builds

## Problem

Stateless routers cache plans, DDL must be atomic in every cut, and reads must continue while primaries are missing. There
is no coordinator to hold a schema lease.

## Where the catalog lives

| Option | Why not, or why |
|---|---|
| On one shard, with a schema lease as in F1 and TiDB | DDL waits out a lease, and losing that shard's primary stops every router once the lease ends |
| On every shard, with one catalog version in each request | A node can check it locally, but any DDL would fail every open transaction and every long snapshot |
| On every shard, with one version row per table (chosen) | The check is one point read on the node, and DDL disturbs only its own table. DDL needs every shard's primary |

These were reasoned, not measured. A DDL transaction edits a copy of the catalog and writes the difference between the two
sets of entries, so no statement has its own write logic to get wrong: version rows, build markers and discarded ranges
all follow from the difference. That costs time linear in the catalog, hence the limit of 4,096 tables.

A cut is raised to the catalog's position only after a guard fails. Raising every read to it would make all reads on a
router wait after any DDL.

## Long snapshots

A long snapshot was planned with the router's newest catalog, so any later DDL on a table, even an online index change, failed it with 1412.
Its cut still has the old definition and the old index entries, since dropped ranges are deleted only below the history. It now reads the
catalog at its cut when it starts, which is one point read if the router's is current. Reading it only after a failed guard was rejected: a dump
would then pair a new `SHOW CREATE TABLE` with old rows. Exports always had their cut's catalog.

## Index backfill

- Scanning and locking in one transaction was rejected. The scan joins the read set, so a write to any scanned row is a
  conflict, and one hot row would starve its batch. Listing keys and indexing them are separate transactions; the second
  only locks, so it queues behind writers and reads their newest version.
- A writer that was planned before the index existed cannot be missed. If it prepares after the DDL's PREPARE on its shard,
  its guard fails. If it prepared before, the key scan is a primary read and waits for it.
- The backfill guards a marker row per index, not the table version, so that other ALTER TABLE statements do not abort it.
- While a unique index is write-only, an entry can belong to another row with equal values. A writer must then delete the
  entry only if it points to its own row; otherwise deleting one of two duplicates loses the other's entry.
- Nothing resumes a build after its router dies: that would need an owner and a lease. The index stays write-only, which is
  safe, and the same statement replaces it.

Measured: an index on a CHAR(120) column of 500,000 rows took 17.3, 15.5 and 16.7 s on a local cluster of 4 shards with 40 ms
links, at a load average of up to 60 on 32 cores. That is about 130 ms per round of 1,024 rows on a shard; round trips alone
need 80 ms to a remote primary. More rounds in flight would be faster, and would take more from the writers. Other DDL took
130 to 230 ms.

## Tables without a primary key

They were refused at first. Hibernate's default `@GeneratedValue` and its element collections create such tables, so they now
get a hidden AUTO_INCREMENT key, as in InnoDB.

## AUTO_INCREMENT

One counter write per insert would add a cross-site commit to each. Routers reserve ranges instead. A fixed range of 1,000
would give the second router 1,001 for a TINYINT column, so ranges are bounded by the type and grow only under load. Adjacent
ranges merge, so a load through one router gets 1 to N without gaps, which sysbench relies on. The price, as in TiDB, is that an
explicit value can fall inside another router's range.

## A restarted router denied a database that existed

**Seen** once in CI: after a site returned, `SiteLossIT`'s writers made no progress for 120 s. The log showed only that a client thread had thrown.

**Wrong guesses:** a port taken by another test's cluster, a reused pid, a driver error in a handshake that was cut off, and a site cut held
back. 80 repetitions of the test on one cluster, with databases as young as 3.4 s, never failed. The first failure came in the fifth run on a
*new* cluster: error 1049, unknown database.

**Cause.** A router that has heard no report knows no primary, so it read the catalog from a replica, at the initial position. A replica accepts that
cut while its shard has no write older than 5 s. The empty catalog was a legal replica read, but the router presented it as the answer to a login,
and would have presented it to a write. The same held, for up to 5 s after any DDL, whenever the chosen primary did not answer within 2 s.

**Fix.** A replica's catalog is used only if it lets the request go on. A negative answer needs a primary: the router keeps trying for 5 s, and then
refuses with 9003. Never reading from replicas would be simpler, but a router that starts while no primary is reachable could then serve no read.

The same runs showed a second fault, in 4 of about 90 restarts: a starting router refused reads with 9001 as soon as one shard had reported and
another had not. It now calls a shard unreadable only after reports have arrived for 1 s. The test reports a client's error at once.

## A backfill blocked writers

A backfill transaction kept up to 256 row locks while it queued for each hot row in turn, and writers reached their lock timeout
([power-loss.md](power-loss.md)). A batch now waits 10 ms at most, and is then split in 16, down to single rows. The parts run in sequence since
[F143](bugs/F143-backfill-transaction-per-locked-row.md); the factor was chosen for concurrent parts. Halving would take eight
round trips to isolate one hot row, and each round of the backfill waits for its slowest part; 16 takes two. Skipping locked rows inside the
shard program would save those trips, but needs a second locking primitive on the node. These were reasoned, not measured.
