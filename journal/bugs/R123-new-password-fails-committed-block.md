# R123: A new password reports an error for a committed block

Verdict: fixed. Test: `AccountRulesTest.newPasswordSparesCommitAndTheStatementsThatFollowIt`

Found by a model tester of sessions. After `ALTER USER` under load, 8 of 16 workers got 1053 for the `SET autocommit = 1` in Django's commit call, although their rows were stored. It was a regression of R53's fix.

**Cause.** The password check closed the connection at any statement, without R20's rule.

**Fix.** Only a statement that starts work, or a ping, closes it. That also spared `SHOW PROCESSLIST` and `KILL`, which became R135.

**Cost.** A connection with the old password can still commit its open transaction.
