# F57: One open transaction blocks all DDL, whose 1205 hides an implicit commit

Verdict: fixed. Test: `ImplicitCommitErrorTest`, `OpenDuplicateIT`

Found by a model tester of the core. A transaction wrote a duplicate during a unique index build and stayed open. `DROP USER` took 26 s, and `CREATE TABLE` got 1205 after it had
committed its own open transaction, which the manual's retry loops would have applied twice.

**Cause.** The build's last transaction took the lock that serializes all DDL, and then waited for the writer's lock on the violation key. And only errors of SQLSTATE class 40 became 9007.

**Fix.** That transaction does not wait: it fails, releases the DDL lock, and is repeated for up to 40 s. It reads the key first, so that overlapping writers of duplicates cannot starve its 1062.
Locking the key before the DDL lock was rejected, since it needs another shard program and another round trip to every shard.

After an implicit commit, every error that invites a retry becomes 9007. Errors of the statement itself, such as 1050, keep MySQL's code, because migration tools act on it, and 9004 stays 9004.

**Cost.** The build gives up after 40 s instead of about 60 s, also if overlapping writers of duplicates all roll back, and takes the DDL lock briefly for each attempt. An interrupted DDL statement that committed writes gets 9007 where MySQL gives 1317.
