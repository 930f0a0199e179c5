# F135: A write that is not awaited commits after the ROLLBACK

Verdict: open. Test: `QueuedStatementsTest.readThenWriteAroundRollbackCommitsNothing`

Known issue: if an asynchronous application runs statements of one transaction concurrently, as with `Promise.all` in TypeORM or mysql2, and one gets 1213, a write that follows a read can arrive after `ROLLBACK` and commit alone, or twice with the retry. A concurrent update that InnoDB accepts is enough. Await each statement before you send the next.

Found by a model tester of clients, on 9fd846e0. It is the remainder of F107. A credit committed without its debit in 3 of 3 runs, and in none on MySQL, which gave no 1213.

**Cause, by reading.** After a rollback only writes are refused. The read succeeds, so its write is queued behind `ROLLBACK`. Refusing reads too would end that chain, and widen F38.

No fix was tried.
