# The catalog as part of the cut

## Problem

Only shards checked table versions. A statement that needed no shard was therefore answered from the router's cached catalog, up to
1 s old, even with a token: `WHERE state = 'void'` on an ENUM without that member has no key span, and found no row. The same held
for `LIMIT 0`, `PREPARE`, `USE`, and every error that was not on a list of "stale catalog" codes. Beside that, an unfinished unique index
decided the outcome of writes, and a backfill encoded keys with the definition from its start. The options below were reasoned, not measured.

## Outcomes that need no shard

| Option | Why not, or why |
|---|---|
| Send the program, with no spans, to one shard | Each kind of execution needs its own case, and errors and `PREPARE` have no program. It would also take the transaction's snapshot, which InnoDB does not do for `LIMIT 0`: a later locking read followed by a plain one would see older rows than in MySQL |
| Read the catalog before every statement | Doubles the cost of a point read |
| Notice afterwards that no request was sent, read the catalog, and run again (chosen) | One place covers every execution, present and future. Such a statement has written nothing, so it can run twice. A point read pays one boolean test |

The list of error codes became its complement: any error about the statement that no shard raised is checked. The read is as fresh as
the statement's rows would be, so a replica read still needs no primary, except to confirm that a name is unknown.

A wrong guess: that guards are enough inside a transaction. After `TRUNCATE` the name belongs to another table id, whose guard holds at a later
snapshot, and READ COMMITTED takes a later snapshot anyway. The router now remembers the version of each table name that a transaction has used.

## A duplicate during the build of a unique index

| Option | Why not, or why |
|---|---|
| Fail the write, as before | `REPLACE` deleted a row, and `INSERT IGNORE` skipped one, through an index that then failed |
| Store duplicates under keys with the primary key appended, and scan for them at the end | A write that commits between that scan and the completing PREPARE is missed, unless the scan locks the range |
| One key per shard and index, written by the duplicate's writer and locked by the completing transaction (chosen) | The lock orders the two. As in InnoDB, a duplicate fails the build even if it is deleted again. Two writers of duplicates wait for each other |

The first `verify` round for this accepted "the index came first" as an outcome, and so passed with the old bug put back: `REPLACE` removed the duplicate,
and the build succeeded. A second round now builds over an older duplicate, so that the index can never exist.

## ALTER TABLE beside a build

The backfill guarded a marker per index, on the belief that no ALTER TABLE changes how rows are encoded. That is true of rows, but an ENUM's key is its
member's index, and an unknown member became -1. Refusing ALTER TABLE during a build would block DDL for good after a router's crash. Each backfill
transaction now reads the definition from its own shard and guards its version, so the markers are gone.

## DDL lost in a forced recovery

A shard can lose DDL that the others keep, and a router can cache DDL that no shard has.

- Letting caches go back would break everything that is keyed by generation, and the next DDL would reuse the lost number for other content.
  A generation is now at least a recent position, so it is never reused, and a repair goes forward to a new one.
- Rolling the other shards back is impossible: dropped ranges are gone. The newest stored catalog wins.
- DDL commits only where a shard has the generation that the change was computed from, so catalogs differ only by being older.
- An index that a lagging shard does not have as readable lacks entries there. It gets a new id and is built again. Until then it enforces no
  uniqueness. Backfilling the lagging shard first would avoid that, but needs a catalog state that no router may plan with.
