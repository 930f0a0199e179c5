# N16: FOR UPDATE OF takes its snapshot before the lock wait

Verdict: fixed. Test: `StatementCutIT.unlockedTableIsReadAfterTheLockWait`

Found by a model tester of transactions: two refund guards each read the refunds beside a locked payment, and together paid 160 of 100.

## Cause

A statement that locks one table and reads another takes the transaction's snapshot when its batch is sent. The locked row had not changed, so nothing moved the
snapshot above the commit of the previous holder.

## Fix

Each new key or range lock records the shard's release position in the transaction. A statement that takes the snapshot needs one at or above it. That covers a scan that
did not wait, since a commit passes its locks on before it is acknowledged, and `SKIP LOCKED` at `READ COMMITTED`.

Requiring the *current* release position on every run would be simpler, but two busy shards would then raise each other's cut until the statement gives up. Keeping it
only in the run would lose it when the run suspends.

## Cost

Such a statement can run twice on a shard. A later page can get 1213 if an unlocked row of an earlier page has changed.
