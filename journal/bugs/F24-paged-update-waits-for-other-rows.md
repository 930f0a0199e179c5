# F24: At READ COMMITTED, an UPDATE of several pages waits for rows that do not match

Verdict: open. Test: `StatementCutIT.updateOfSeveralPagesPassesARowThatIsOnlyLocked`

Known issue: at `READ COMMITTED`, an UPDATE that scans over 4,096 keys of a shard waits for rows that others have locked and not written, and blocks a second write of a row that it has passed, so either can get 1205 or 1213 where InnoDB does not. Index its condition, or split it by key.

Found by a model tester of the fix of [N22](N22-read-committed-update-sees-half.md), which caused it. The UPDATE got 1205, and two transactions on disjoint rows deadlocked.

## Cause

Such a statement locks ranges, and that turned the semi-consistent read off. The holder of a passed row could make it match and commit while the statement runs, and the statement would then see only that transaction's other rows.

## Partial fix

The statement's range lock covers a passed row, so its holder cannot write it again before the statement ends. The row can thus have only its current value, or one that the holder has written already, which a rollback to
a savepoint can restore. The scan evaluates its condition on all of them, and passes the row if none matches. Its result then holds at every cut. Uncommitted inserts are passed in the same way.
The tests are `updateOfSeveralPagesPassesALockedRowThatDoesNotMatch`, `updateOfSeveralPagesWaitsForARowThatItsHolderCanMakeMatch` and `holderCannotChangeAPassedRowBeforeTheUpdateEnds`.

The first version also passed rows that were only locked, which caused [F66](F66-passed-row-deadlocks-its-holder.md).

On real processes, 101 such UPDATEs ran beside 630 transactions that changed pairs of rows, with inserts, deletes and savepoints. None saw half of one.

Rejected by reading: validating the passed rows when the cut moves gives most bulk UPDATEs 1213. Visiting them again at the end moves the cut again on all shards, and changes which rows a `LIMIT` takes.

Two more ways to pass a row that is only locked were compared by reading. Passing it once its holder is idle turns some waits into F66's deadlock.
Letting the holder write any value that does not match would avoid that, but the scan's filter can be evaluated only inside its own run, with its budget and warnings.

## Cost and limits

The holder waits for the statement if it writes a passed row again, and deadlocks with it if it also holds a row that matches. Unlike InnoDB, the statement still waits, which is safe:

- for a row that is locked and not written;
- for a row whose uncommitted value matches, or whose holder is committing;
- for the ranges of another statement of several pages, so two of them can deadlock across shards;
- for a holder of over 1,024 writes that has written some key twice, and after 16,384 values of locked rows in one page.

## An attempt that was built

[`pass-idle-holders.patch`](../alternatives/pass-idle-holders.patch) passes a row whose holder is idle. On real processes all three expected failures then passed, and F66's test got 1213.
A fix needs both: the statement must release its ranges and run again when it would deadlock with such a holder. Both deadlock detectors can only roll back a transaction, so that was not built.
