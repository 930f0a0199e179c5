# N33: SHOW CUT ignores the read mode

Verdict: fixed. Test: `ShowCutIT.tokenCoversWriteThroughAnotherRouter`

Found by a model tester of reads. With `read_mode = 'strong'` or a small `max_staleness`, the token of `SHOW CUT` lacked acknowledged writes.

## Cause

It showed the site cut, which no replica had checked against the connection's settings.

## Fix

It reads one key of every shard with those settings, and shows that read's cut. For `strong` and `primary` the staleness bound is 0: in a failover a strong read
checks only the keys that it reads, which would not make the token cover other writes.

In a transaction that has begun to read or write, the cut joins the token only at the end. Otherwise the token could exceed the transaction's snapshot.

## Cost

One more request to each shard. On a cut-off router it is now refused, like a read.
