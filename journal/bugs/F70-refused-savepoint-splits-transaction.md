# F70: A SAVEPOINT that is refused for memory ends its transaction

Verdict: fixed. Test: `ConnectionMemoryTest.savepointWithoutMemoryKeepsItsTransaction`

Found by a model tester of the routers' new budgets; no release had it. Charging savepoints to the budget gave `SAVEPOINT` error 9002, whose class 40 rolls back. Frameworks discard that error, and with
autocommit on the later writes then committed one by one.

**Fix.** That refusal has SQLSTATE HY000 and keeps the transaction, like the limit of 1,024 savepoints.

**Cost.** None.
