# Global indexes

**Problem.** A unique key had to contain the shard key, and a login by e-mail asked every shard. The options were compared by counting round trips and
code paths; none was timed.

## What is stored

| Option | Why not |
|---|---|
| Only the hidden table | Ranges, `ORDER BY`, joins and `SKIP LOCKED` would each need a second, cross-shard implementation. A hash of the first column serves none of them |
| **The ordinary local index, and a hidden table that only routes** | Chosen. One more local entry per row; the planner's access paths are unchanged |

A lookup reads the entries, and then runs the usual program on the shards that they name. An entry has the hash of the row's shard key, not a shard number,
so it does not depend on the shard count. Rows whose first value is NULL have no entry, or they would all meet on one shard.

The first plan was to take only gap locks on entries, as a local scan does. That is wrong here: between the two batches another transaction can move the
value to a row on another shard, and the statement would find no row although one always existed. Entries are locked in the statement's mode.

## Who computes a write

| Option | Why not |
|---|---|
| The row's shard writes, and returns before images; the router fixes the entries | `IGNORE`, `REPLACE` and upserts decide row by row on entries of other shards, after the shard has already written |
| The router fetches each key when it needs it | One round trip per key |
| **The router runs the node's code, assumes unknown keys absent, and sends the locks with the writes** | Chosen |

If every assumption holds, which is the common insert, that is one batch, or one direct cross-shard commit. Otherwise the writes are undone, the locks stay, and
the next attempt knows those values. All duplicates of a page are found in the same batch. `TableWriter` and `InsertPage` run unchanged on both sides, so the comparison with MySQL
covers both. Changing a shard key needed nothing more. The price is that an attempt can lock keys that InnoDB would not have reached.

## Builds

A backfill transaction writes its rows' global entries too. With 256 rows it can span as many shards, so only 8 shards backfill at once.
A lease for the builder was not needed: a second builder is harmless, so any router takes over once the checkpoints stop. The other clauses of an `ALTER TABLE` are not stored,
so such a statement is undone instead. A forced recovery can lose a row and keep its entry, so it rebuilds every global index.

With its router killed 1.5 s into a unique index of 150,000 rows on 4 shards, another router had finished the build 33 s later, and every row had its entry.
`benchmarks/unique_lookup.py` compares the CPU of a unique lookup with that of a point read.
