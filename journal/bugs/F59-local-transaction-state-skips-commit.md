# F59: With useLocalTransactionState=true, Connector/J skips COMMIT and ROLLBACK

Verdict: open. Test: `DiscardedRollbackTest.commitFailsAfterErrorInClosedStreamWithLocalTransactionState`

Known issue: with Connector/J's `useLocalTransactionState=true`, `commit()` and `rollback()` send nothing after an error that follows rows, so a write can be lost or applied twice. Leave that option off, which is the default.

Found by a model tester of clients. After a primary moved during a streamed `SELECT` whose statement was closed early, `commit()` returned and the order was not stored.
After 1205 in a locking read of several pages, a retry loop debited twice, as it does with MySQL 8.4.

**Cause.** The driver's `NativeProtocol.checkErrorMessage` sets its copy of the status flags to 0 before each result, and only that result's last OK or EOF packet sets them again. An error packet has no flags.
With this option, `ConnectionImpl.commit` returns at once unless the copy has `SERVER_STATUS_IN_TRANS`.

**Attempts.**

| Idea | Result |
|---|---|
| Close the connection in place of the error | Run with the test above: the driver discards that exception too, and `commit()` returns without using the socket |
| Set the flag in the EOF packet after the columns | By the driver's source, `TextResultsetReader` skips that packet |
| End the rows with the flag, and send the error as a second result | By the source, the flags are cleared again before it. Other drivers would take the truncated rows for complete |
| Keep the transaction open | The driver would still send no `COMMIT` |
| Store the whole result first, as for a cursor, so that no error follows rows | Not built. By the bytecode it would work, since `sendCommand` restores the flags after an error. But the router cannot detect the option, so every Connector/J read in a read-write transaction would stop streaming, and could get 1114 |
| Refuse the option at login | The driver does not send it |
