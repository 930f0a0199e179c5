# N66: Slow scans get 9001 after rows (also F21)

Verdict: partly fixed. Test: `SlowScanScenarioTest`

Found by model testers of backups, of reads and (F21) of the core. The case of many concurrent scans is B8, which has its own file.

| Trigger | Cause | Fix |
|---|---|---|
| Idle transactions use up the quota | A session did not know that a statement had ended, so it retained and renewed its cut | `endStatement` releases it |
| A retention is refused once | The router ignored that | It repeats the request while a replica can have the cut |
| A strong scan begins in another shard's failover | Each page carried an uncertainty limit, which a retained snapshot cannot check | The first page checks the whole shard, and later ones carry no limit |
| A scan starts at a cut of 6 to 7 s (F21) | It was retained 1 s later, when the history had ended | A cut over 5 s old is retained at once |

Repeating the incomplete round instead would delay each strong scan by the failover, and fail beside a shard without quorum.

## Cost

A strong scan of several pages after an incomplete round waits for its shard's undecided transactions, whichever rows they hold. A scan that starts within one round trip of the end of the history can still
be refused after its first page.
