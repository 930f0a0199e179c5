# An export leaves a slow holder

## Problem

A cut has a holder in each site, but a shard was read from the first one until that failed. On 48 nodes, an export that could have taken 27 s took 129. Its last tenth of the shards took 35 s, and all of them were on one slow host.

## Options

| Option | Verdict |
|---|---|
| Send an overdue page to a second holder too | Rejected on paper. A host that is three times too slow has no overdue page, and each hedge reads a page twice |
| Each shard compares its own holders | It must try them first, and 43 shards learn the same about one node |
| **One estimate for each node, from the pages of all shards** | Chosen |

`PageTimes` smooths the time from request to page. That includes the wait in the node's background queue, so a host that yields to its foreground requests counts as slow too.
A shard moves to its fastest holder if its own takes over twice as long, plus 50 ms for the round trip between sites. An estimate expires after 10 s, and that node then counts as the median.
A replica that has refused a page, such as a primary, is left out for as long. `--site` still keeps the reads in its site. Backups read through the same class.


## Measured

Six nodes, 12 shards and 3,000,000 rows on eight shared cores of a busy machine, at `--rate unlimited`. The nodes were the same, and the two builds of the command alternated.

| Seconds for the export | Before | After |
|---|---|---|
| Healthy | 9.7 | 9.6 |
| `fault slow-disk --delay 30ms` on one node | 53, 48 | 16, 17 |

The slow node still writes its checkpoints, and serves at least one page of each of its shards.

## Not done

The first file of an export of 256 shards was to appear within 3 s. It still waits for each node's 128 checkpoints, which are written one at a time with 26 fsyncs each. The CPU cost per exported byte is unchanged.
