# Merging the router's reads, routing and commits

Two lines of work started at 8202c94: the bug fixes up to b02c3719, and the features. This records which design stayed where both changed the router, and what an audit of the features found.

## Decisions

| Problem | Kept | Why |
|---|---|---|
| A router's writes in a failover | Delayed acknowledgements (W3) | The other design let reads miss a write. Its field in reports and its counter are gone |
| Giving up clients | One `AvailabilityDetector`, with the 5 s of B5 | The first resolution kept both detectors. The one of 0.5 s then always fired first, and closed all connections 5.5 s into an outage, while B5's tests watched the other |
| Holders of a slow scan | The retries of N66 and F158, in every other site | One retry loop now serves scans, statements and further holders |
| Waiting for a primary | `PrimaryWaitQueue` | It backs off, and ends on an interrupt |
| Acknowledgements from followers | Removed | [N23](one-round-trip-writes.md#removed) |
| Paged locking scans in the simulator | No exemption | They now lock their ranges |

## Audit

| Fix | New path | Finding |
|---|---|---|
| N12, F159 | `ChangePoller`, capped replies | `isComplete` and the start floor pass through `ChangeBatch`. `CacheScenarioTest` and `RestoredShardScenarioTest` now run on that path |
| F65, F84 | Reads of named cuts | No epoch was checked. The router knows a cut's epoch on one shard only, so each page now carries it. `CutDirectory` treats a cut of an earlier epoch as ended, and `SnapshotRead` retries a holder that has not caught up |
| N52, F117 | Sessions of named cuts | They had no page meter |
| X-status-index | Reports during a move | Only the shard is checked. An unknown replica or primary is ignored, since it can be new. A `ChangeBatch` of the wrong length counts as unavailable |
| N23 | `commit_wait` | A statement without effect waits for its cut too. But a commit that raced with enabling the wait was never recorded; by reading |
| F160, N17 | Readers that follow a failover | [M601](bugs/M601-reader-continues-in-another-history.md) |
| F141, F158 | Holders in further sites | They use the fixed-cut path, which fails over on `TooOld` |

Two scenarios of forced recovery failed after the merge, with no change to the code under test. The simulator rebuilt a replica after an accepted loss only on a node with several replicas, unlike the node command.
