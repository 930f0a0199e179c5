# Foreign keys, CHECK constraints and generated columns

None of six shop schemas loaded, mostly for these three features. Hibernate only logs a refused foreign key, so its cascading deletes left orphans.

## Foreign keys run where global indexes do

The router already computes a write over several shards in [attempts](global-indexes.md): it assumes that unread keys are absent, and the shards check that
while they apply the writes. Foreign keys add two assumptions: a parent exists, and a range of child entries is empty. So a child insert costs no extra round trip.
With only the old assumption, every child insert would have needed a second attempt. `TableWriter` remains the one implementation for INSERT, REPLACE, upserts, UPDATE and DELETE.

Why no cut has an orphan:

1. A child's writer holds a shared lock on the parent's entry until its commit resolves, and commits above the version that it locked.
2. A parent's writer reads the children only after it holds that entry exclusively. Sending both in one batch would be wrong at READ COMMITTED, which locks no ranges.
3. A new key raises the versions of both tables, so no write commits that was planned without it.
4. While a job validates a key, writers of both tables check it too, and record a violation that fails the job. The job locks each row's parent in the
   transaction that writes the row's index entry, so a later deletion of that parent finds the entry.

`ForeignKeyScenarioTest` audits cuts on replicas while six writers in three sites run under crashes, pauses and partitions. It also writes violations during a job.
That test first ran on the in-memory cluster of the `sql` module, where a parent's deletion and the job both succeeded: its locks block nobody, and it does not validate ranges.

| Option | Outcome |
|---|---|
| Make implicit indexes global | Not built. A parent's deletion would ask one shard, but every child insert would write to one more. Users can declare it |
| Lock a separate key, so that updates of a parent's other columns do not wait | Not built. In InnoDB, `SELECT ... FOR UPDATE` of a parent blocks new children, and applications rely on it |
| Children take no lock: write the index entry, then read the parent | Not built. It would take a hot parent's shard out of the commit, but costs a round trip, and needs a current read that does not make its shard a participant |
| Reference tables on every shard | Not built. It or the previous option is needed before one parent's children exceed what one shard can commit |

A cascade is computed again in each attempt, on the router's event loop. A range is therefore read to its end before any action runs, and a cascade is limited to 100,000 rows.

## Generated columns are always stored

Storing `VIRTUAL` values leaves reads, indexes and exports unchanged. A column that is added or redefined gets a new storage index, and older rows compute it when read.

## Wrong guesses that MySQL 8.4.2 corrected

- A row that IGNORE skips for a CHECK is not among `Records`, and gives the insert id after `VALUES` but not after `SELECT`.
- Creating a missing parent with an incompatible type is error 1215, not 3780.
- With a `CHAR(4)` child of a `VARCHAR(8)` parent in `utf8mb4_0900_ai_ci`, MySQL accepted the child, but then neither cascaded nor restricted, and left orphans. We do not copy that.

## Comparison with MySQL and with real schemas

A model tester ran random writes on three tables with random keys, which included cycles, diamonds, composite keys and case-insensitive text, and compared every table with MySQL after each.
The first 10,729 statements found [P701](bugs/P701-order-of-referential-actions.md). After its fix, 7,200 statements (158 refused) left six errors 1451 for 1062, and two DELETEs
of several tables, one with another count and one with other rows, in which MySQL read one table as a constant and the actions ran in another order.
That run gave `REPLACE ... SELECT` the option `SQL_BUFFER_RESULT`: without it, MySQL's scan sees the statement's own cascades.

On real processes, nine writers on three routers ran 36,000 statements in 130 s, beside 45 schema changes and five kills. None of 2,717 audits found an orphan. Links had no delay.

The 157 migrations of django-oscar 4.2.2 and Django's own applications passed, but created none of their 44 `CHECK` constraints ([P702](bugs/P702-frameworks-omit-checks.md)).
Now its 93 tables, with 133 foreign keys, have MySQL's definitions, except for parentheses in `CHECK`.
The 89 tables that TypeORM creates for Vendure 3.9.1 are identical to MySQL's. Neither shop's queries were run.

## Timings

These are from a busy development machine, with both servers on the same three cores: 4 shards in six nodes without link delay, and one MySQL with default durability.
They are indications only. The checkout has `BEGIN`, a stock update, three inserts with five foreign keys, and `COMMIT`, from one connection.

| Work | cellgate | MySQL |
|---|---|---|
| Checkout, p50 of three alternating runs of 200, from a cold start | 20.7, 13.2, 10.0 ms | 2.3, 2.3, 2.4 ms |
| The same, p99 | 72, 58, 29 ms | 6.7, 8.5, 21 ms |
| Insert 50,000 children of one parent, one run | 0.87 s | 0.63 s |
| Validate their foreign key, one run | 3.2 s | 0.42 s |
| Delete them by cascade, one run | 1.03 s | 0.42 s |

For a table without constraints, 19,200 single-row writes from 32 connections cost 960, 1,123 and 907 µs of server CPU each on 28e42ed3, and 1,045, 962 and 965 µs in alternating runs
with constraints and that day's other changes. The warmup was only as long as the run, so this shows no difference smaller than about 20%.
