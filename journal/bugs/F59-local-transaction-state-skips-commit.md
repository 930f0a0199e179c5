# F59: With useLocalTransactionState=true, Connector/J skips COMMIT and ROLLBACK

Verdict: breaks no promise. Test: `ClientDefectIT.localTransactionStateHidesDisconnectInClosedStream`, `ClientDefectIT.localTransactionStateSkipsRollbackAfterErrorInSecondStatement`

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
| Store the whole result first, as for a cursor, so that no error follows rows | Built, see below. It fixes both reported cases |
| Refuse the option at login | The driver does not send it |

**Partial fix.** If the client calls itself MySQL Connector/J and its transaction has written, `StoredResult` holds the rows in a `Cursor`. It sends the first packet only after the statement has succeeded,
the file is written and the memory for the output is reserved. An error thus replaces the first packet, and the driver's `sendCommand` restores its flags.
Nine cases of `StoredResultTest` fail without this, and `StoredResultBudgetTest` covers the limits. On real processes, the retry loop after 1205 debited twice with b7c6b2fb and once now, with text and binary rows.
The moved primary was checked only as an injected error.

Results before the first write still stream, because there a skipped `COMMIT` or `ROLLBACK` loses or repeats no write, and applications scan whole tables with autocommit off.

**What remains.**

| Case | Why |
|---|---|
| The connection ends during a streamed result that the application closes early | The driver discards the exception, and `commit()` uses no socket. No server can change that. Tested |
| A later statement of a multi-statement command fails, as in a rewritten batch | The driver clears the flags before each result, and restores them only for the first. Dropping the earlier results would hide statements that took effect. Tested without a batch |
| `connectionAttributes=none` | The router cannot identify the driver |
| A read of the temporary file fails | That error still follows rows |
| An error follows rows before the first write | The transaction keeps its locks and snapshot until the next one ends |

**Cost.** Every Connector/J application pays, since the driver does not send the option. After a write, a scan of 20,000 rows of 1 kB on a local cluster of two shards gave its first row after 544 to 582 ms
instead of 53 to 64 ms with b7c6b2fb, and its last after 578 to 664 ms instead of 502 to 537 ms (six runs each, on a shared machine).
A result of 256 KiB or more uses a file, and can get 1114. One over about 16 KiB needs memory as a cursor does, and 9002 for it rolls back.
`KILL QUERY` and statement timeouts do not stop the sending of a stored result.
Two tests of `DiscardedRollbackTest` need an error after rows, and now connect with `connectionAttributes=none`.

Two cases of `DiscardedRollbackTest` now connect without attributes, so that their error still follows rows. A second model read that: their assertions are unchanged.

**Closed.** The tests run the first two remaining cases against cellgate and MySQL 8.4. With the option, both servers lose or repeat the write; without it, neither does.
They replace two expected failures of `StoredResultTest`. The partial fix stays, and the advice is in `docs/clients.md`.
