# F24: At READ COMMITTED, an UPDATE of several pages waits for rows that do not match

Verdict: open. Test: `StatementCutIT.updateOfSeveralPagesPassesALockedRowThatDoesNotMatch`

Known issue: at `READ COMMITTED`, an UPDATE that scans over 4,096 keys of a shard waits for every locked row in its range, and can get 1205 or 1213 where InnoDB passes the row. Index its condition, or split it by key.

Found by a model tester of the fix of [N22](N22-read-committed-update-sees-half.md), which caused it. That fix stays, because the old bug showed half of a transaction.

The holder of a passed row can make it match and commit while the statement runs, and the statement would then see that transaction's other rows. Passing the row and validating it when the cut
moves was rejected by reading: on a busy table most bulk UPDATEs would get 1213 instead of a short wait. Left to try: visit the passed rows again at the end of the statement.
