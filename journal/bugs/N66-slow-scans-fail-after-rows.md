# N66: Slow scans get 9001 after rows (also F21)

Verdict: partly fixed. Test: `SlowScanScenarioTest`; `scanThatStartsInTheLastSecondOfItsReplicasProofOutlivesAOneWayPartition` is expected to fail

Found by model testers of backups, of reads and (F21) of the core. The case of many concurrent scans is B8, which has its own file.

| Trigger | Cause | Fix |
|---|---|---|
| Idle transactions use up the quota | A session did not know that a statement had ended, so it retained and renewed its cut | `endStatement` releases it |
| A retention is refused once | The router ignored that | It repeats the request while a replica can have the cut |
| A strong scan begins in another shard's failover | Each page carried an uncertainty limit, which a retained snapshot cannot check | The first page checks the whole shard, and later ones carry no limit |
| A scan starts at a cut of 6 to 7 s (F21) | It was retained 1 s later, when the history had ended | A cut over 5 s old is retained at once |

Repeating the incomplete round instead would delay each strong scan by the failover, and fail beside a shard without quorum.

## Open: a one-way partition

The simulator ran 18 one-way partitions with seven start times each. A scan failed after its first page only if its own site could not reach the other two, or they not it, and it began about 3.3 to 4.7 s into the partition.
The local replica serves the first page, and its freshness proof expires during the 1 s before the retention. Later scans are refused before any row.

| Attempt | Result |
|---|---|
| Retain at once from a cut age of 3.5 s | It failed where the site still receives entries: the cut is then new, and only the proof is old |
| Ask the page's replica although the router ranks it unusable ([patch](../alternatives/retain-on-stale-replica.patch)) | It failed, since the node refuses too |
| Let a node retain without a proof | Not built. That check also keeps a suspended or restored machine from answering, and the failure is only a refusal in a site that is cut off |

## Cost

A strong scan of several pages after an incomplete round waits for its shard's undecided transactions, whichever rows they hold. A scan that starts within one round trip of the end of the history can still
be refused after its first page.
