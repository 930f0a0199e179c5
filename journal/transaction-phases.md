# A session's transaction as one state machine

**Problem.** Drivers discard errors and queue statements, so the rest of a rolled back transaction can arrive after its error. Each fix (N14, F85, F103, F107, F134, F135) added a flag.
`RollbackErrors` had six fields, `TransactionState` three more, and each class called the other. One fix caused another bug (F153), and no test covered the combinations.

## Design

`TransactionPhase` is the state, `TransactionEvent` the input, and `TransactionTransitions` has the pure functions over them. `TransactionErrors` chooses the error. `TransactionState` applies events,
and releases locks, snapshot and savepoints whenever the phase leaves `Active`. `StatementClass` classifies a command once, when it fails.

| Phase | Autocommit read | Autocommit write | `COMMIT` | `BEGIN` | `ROLLBACK` |
|---|---|---|---|---|---|
| `Failed`, `UNREPORTED` | 1213 | 1213 | 1213, ends it | 1213 once | Ends it |
| `REPORTED` | 1213 | 1213 | 1213, ends it | Ends it | Ends it |
| `RESUMED` | 1213 | 1213 | 1213, ends it | 1213 once | Ends it |
| `READ_ONLY` | Runs | 1213 | Ends it | Ends it | Ends it |
| `READ_ONLY_UNREPORTED` | 1213 once | 1213 | 1213, ends it | 1213 once | Ends it |
| `AFTER_COMMIT` | 9004 or 9007 | The same | The same | Ends it | Ends it |
| `NESTED_PENDING` | 1213 | 1213 | 1213 | Ends it | Keeps it |

`ROLLBACK` leads to `NESTED_PENDING` if a savepoint that followed the failure is unmatched. With autocommit off, a statement after `REPORTED` opens an `Active` transaction that cannot commit.

| Option | Why not |
|---|---|
| One failed state that refuses everything until `ROLLBACK`, as in PostgreSQL | MySQL's clients retry from `BEGIN`, send `SHOW WARNINGS` after an error, and react badly to a failed `SAVEPOINT` (F134) |
| Closing the connection at each rollback | A known rollback would become an unknown outcome |
| Ending `NESTED_PENDING` at a second `ROLLBACK` | One of several nested transactions can send it while another still writes |
| Matching savepoints by name | It needs budgeted memory, and a count refuses at least as much for clients that nest |

## What changed for clients

- F153 is fixed. A synchronous client that sends `SAVEPOINT` and then `ROLLBACK` after 1213 pays for it, with refusals until its next transaction.
- Writing the table showed that a write queued in a rolled back `READ ONLY` transaction committed, where it would have had 1792. It is now refused.
- Error 1213 of a `SHOW` or `SELECT GET_LOCK` rolls back, since drivers act on that code whatever its SQLSTATE is.
- In `AFTER_COMMIT`, no error has class 40.
- A long snapshot opens its transaction only once it has its cut. So if `retain_snapshot` fails at a first read without class 40, the transaction stays open.

## Tests

`TransactionTransitionsTest` checks all sequences of six events, with autocommit on or off at each. `TransactionSequenceTest` runs sequences of up to six of 23 commands and faults on a real session,
follows each with a write and two commits, and compares the stored rows with what the client meant to be one transaction. Both merge the sequences that reach one state. That is exact for the pure machine.
For the real session it assumes that the phase, autocommit, and whether a snapshot and a savepoint exist determine what follows.

[F38](bugs/F38-pooled-connection-refuses-writes.md) stays open, since its fix would contradict these tests.

On a local cluster of two shards, TypeORM 0.3.31 ran a debit that conflicts beside a nested transaction with the credit. With b02c3719 the credit committed alone in 3 of 3 runs, and now in none of 3.
The pool's next autocommit query got 1213, and its next transaction succeeded.

## Review

A second model read the change and found three faults:

- `UNREPORTED` did not record the access mode. After an error that followed rows, a read-only transaction became `REPORTED`, which refuses a pool's reads too. `READ_ONLY_UNREPORTED` now leads to `READ_ONLY`.
- In `READ_ONLY`, a `BEGIN` that failed outside class 40 left the reads that followed under autocommit.
- With `retain_snapshot`, a read-write transaction whose account had just lost its write rights became a long snapshot, and could leak its permit.

It then ran 20 forms of nested TypeORM transactions and 12 pipelined mysql2 sequences around a conflict, on a local cluster of two shards. None committed in part.

Two more rules that would narrow F38 were rejected. `SET SESSION TRANSACTION READ WRITE`, which pools send on return, is valid inside a read-only transaction, so it proves no end.
A refused statement does not end `NESTED_PENDING`, because a nested transaction can have queued several.
