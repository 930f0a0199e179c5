# F134: After a caught 1213, nested TypeORM transactions commit alone

Verdict: fixed. Test: `SavepointAfterRollbackTest.nestedTransactionsFailAtTheirWrites`, `ConnectionMemoryTest.singleShortSavepointNeedsNoMemory`

Found by a model tester of clients, on 9fd846e0. Two credits committed without their debit in 3 of 3 runs, and in no control.

**Cause.** After a 1213 that follows rows, the next `SAVEPOINT` got 1213 too. At the first nested level TypeORM answers that with `ROLLBACK`, and runs each later nested transaction as a top-level one.

**Fix.** `SAVEPOINT` succeeds in a lost transaction, which stays lost. The nested write gets 1213, `ROLLBACK TO` [succeeds](F103-nested-transaction-leaves-refusal.md), and `COMMIT` gets 1213.
With TypeORM 0.3.31 on a cluster, two credits committed in 3 of 3 runs before, and in 0 of 3 after.

A sibling, found by reading: [9002 for memory](F70-refused-savepoint-splits-transaction.md) fails that `SAVEPOINT` too. So a transaction's only savepoint is not charged if its name has at most 32 characters.

Three tests expected 1213 from `SAVEPOINT`, and now expect it from the next statement.

**Cost.** The error arrives one statement later. A connection can hold 144 more bytes outside the budget. A second tester found that it widens [F153](F153-concurrent-nested-transaction.md).
An application that catches 1213 and continues can also end with 1305 from `RELEASE SAVEPOINT`, or pool its connection without `ROLLBACK` after an empty nested transaction (F38). Neither commits anything.
