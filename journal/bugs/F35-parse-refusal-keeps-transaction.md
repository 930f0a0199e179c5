# F35: A write that is refused before it is parsed keeps its transaction open

Verdict: fixed. Test: `EarlyRefusalTest`

Found by a model tester of this round's fixes. With the query memory full, an `INSERT` got 9002 and its transaction stayed open. The client retried without
`ROLLBACK`, and each `BEGIN` committed the debit of the failed attempt. No release had the bug.

## Cause

[N3](N3-prepare-error-commits-half.md)'s fix took every error without a running statement for that of a command such as `PREPARE`, which keeps the transaction. [N50](N50-concurrent-inserts-fill-heap.md)'s fix refuses
a statement before it runs. The same mistake applied to later statements of a command, to refused long data, and to a cursor's memory and fetches.

## Fix

The protocol command decides: a rollback error in `COM_QUERY`, `COM_STMT_EXECUTE` or `COM_STMT_FETCH` ends the transaction. The unparsed statement may be a driver's
own metadata query, whose error is discarded, so the next statement gets 1213 too, unless it is `ROLLBACK`.

## Cost

A client that retries without `ROLLBACK` loses one attempt. A large `SHOW` or query of `information_schema` that gets no memory for parsing ends the transaction.
