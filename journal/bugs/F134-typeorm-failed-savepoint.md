# F134: After a caught 1213, nested TypeORM transactions commit alone

Verdict: open. It has no test.

Known issue: if a TypeORM application catches a 1213 that follows rows and continues with nested transactions, those can commit without the earlier writes. Never catch 1213 inside a transaction; retry all of it.

Found by a model tester of clients, on 9fd846e0. Two credits committed without their debit in 3 of 3 runs, and in no control.

**Cause, by reading.** The next `SAVEPOINT` fails, TypeORM answers with `ROLLBACK`, and that ends the refusal of writes. Letting `SAVEPOINT` succeed there might fix it.

No fix was tried.
