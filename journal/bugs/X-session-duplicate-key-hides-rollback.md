# X: A later 1062 in a JDBC batch hides a rollback

Verdict: fixed. Test: `DriverRollbackTest.duplicateKeyLaterInBatchDoesNotHideRollback`

A model tester of clients predicted it, and another showed it in a partition. Connector/J continued a batch after 9003 and threw only its last error, 1062. An
application that skips duplicates then committed order lines without their order. Cause, fix and cost are those of [N14](N14-batch-continues-after-rollback.md).
