# R162: A named lock's holder waits for itself in CREATE TEMPORARY TABLE

Verdict: fixed. Test: `NamedLockIT.temporaryTableDoesNotWaitForTheFenceOfItsOwnTransaction`

Found by a model tester of clients. After `GET_LOCK`, `BEGIN` and a write, `CREATE TEMPORARY TABLE` waited 30 s and got 1205. The fix of [K12](K12-named-lock-does-not-fence-ddl.md) caused it; no release has it.

**Cause.** That statement does not commit the open transaction, which holds the fence key that the DDL's own transaction then locks.

**Fix.** DDL beside an open transaction is not fenced. It changes only tables that no other connection sees.

**Cost.** None is known.
