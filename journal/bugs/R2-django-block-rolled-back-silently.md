# R2: Django's `atomic` returns normally after a rollback

Verdict: fixed. Test: `SavepointAfterRollbackTest.commitReportsRollbackInNestedBlockOfDjango`

Found by a model tester of applications. After a failover or drain, a nested block's error was caught, `atomic` raised nothing, and the order did not exist.

**Cause.** With autocommit off, `ROLLBACK TO` answered 1305 after the rollback. Django discards any error of that statement or of the `RELEASE SAVEPOINT` behind it, and then sends `ROLLBACK` in place of `COMMIT`. So it never met the refusal of `COMMIT`.

**Fix.** With autocommit off, both statements succeed for as long as the transaction cannot commit: whether or not its error was reported, and also in the remainder that a later statement has opened. `COMMIT` then gets 1213. In the tester's script, 0 of 2,333 confirmed orders were missing, and 15 others raised.

**Cost.** With autocommit off, a client that continues after `ROLLBACK TO` gets 1213 at each statement until it ends the transaction. A connection that breaks in a nested block still makes Django roll back silently, as with MySQL.
